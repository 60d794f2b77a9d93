"""One system, started afresh for one run of workflows.py or objects.py."""

import json
import os
import shlex
import signal
import socket
import subprocess
import sys
import tempfile
import urllib.request
from collections.abc import Callable
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

from systems import HOST, PEERS, eventually, free_ports, output

NODE = PEERS / "node/bin/node"
ONE_COPY = "--f 0 --sequencers 1 --storage 1 --engines 1 --shards 4"
RESTATE_CONFIG = """
base-dir = "{folder}"
listen-mode = "tcp"
bind-ip = "{host}"
advertised-host = "{host}"
bind-port = {ports[0]}
disable-telemetry = true
log-filter = "warn"
default-num-partitions = {partitions}
admin.bind-port = {ports[1]}
ingress.bind-port = {ports[2]}
"""


class Trial(ExitStack):
    """Its processes inherit the CPUs that this one has when it starts them."""

    def __init__(self, checkout: Path, data: Path) -> None:
        super().__init__()
        self.checkout = checkout
        self.folder = Path(self.enter_context(tempfile.TemporaryDirectory(dir=data)))
        self.function_port, *self.ports = free_ports(4)

    def spawn(self, *command: object, heard: bool = False, **variables: str) -> "subprocess.Popen[str]":
        variables |= {"CHECKOUT": str(self.checkout), "PYTHONPATH": str(self.checkout / "clients/python/src")}
        words, environment = [str(word) for word in command], os.environ | variables
        with (self.folder / "output.log").open("a") as log:
            stdout, stderr = (subprocess.PIPE, None) if heard else (log.fileno(), log.fileno())
            process = subprocess.Popen(
                words, env=environment, stdout=stdout, stderr=stderr, text=True, process_group=0
            )
        self.enter_context(process)
        self.callback(kill_group, process.pid)
        return process

    def serve(self, program: list[Path], system: str, processes: int, **variables: str) -> int:
        """Starts the functions, and gives their first process."""
        functions = self.spawn(
            *program, "serve", system, self.function_port, processes, heard=False, **variables
        )
        eventually(lambda: socket.create_connection((HOST, self.function_port))).close()
        return functions.pid

    def start_metalog(self, *flags: str) -> list[dict[str, Any]]:
        """Gives the nodes."""
        command = self.checkout / "build/bin/metalog"
        self.callback(output, command, "down", "--dir", self.folder)
        output(command, "up", "--dir", self.folder, *flags)
        return list(json.loads(output(command, "status", "--json", "--dir", self.folder))["nodes"])

    def start_restate(self, partitions: int) -> int:
        config = self.folder / "restate.toml"
        config.write_text(
            RESTATE_CONFIG.format(folder=self.folder, host=HOST, ports=self.ports, partitions=partitions)
        )
        (binary,) = PEERS.glob("restate/node_modules/@restatedev/restate-server-*/bin/restate-server")
        return self.spawn(binary, "--no-logo", "--config-file", config, DO_NOT_TRACK="1").pid

    def serve_restate(self, processes: int) -> tuple[str, int]:
        """Gives the callers' address, and the functions' first process."""
        program = [NODE, Path(__file__).with_name("five_steps.js")]
        functions = self.serve(program, "restate", processes, RESTATE_LOGGING="WARN")
        eventually(lambda: post(self.ports[1], "deployments", {"uri": f"http://{HOST}:{self.function_port}"}))
        for key in range(100):  # Until each partition has a leader.
            eventually(lambda key=key: post(self.ports[2], f"order/first-{key}/run", 0))  # type: ignore[misc]
        return f"{HOST}:{self.ports[2]}", functions


def fetch(request: str | urllib.request.Request) -> bytes:
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=30) as response:
        return bytes(response.read())


def post(port: int, path: str, body: object) -> Any:
    headers = {"Content-Type": "application/json"}
    return json.loads(
        fetch(urllib.request.Request(f"http://{HOST}:{port}/{path}", json.dumps(body).encode(), headers))
    )


def kill_group(pid: int) -> None:
    with suppress(ProcessLookupError):
        os.killpg(pid, signal.SIGKILL)


def children_of(pid: int) -> list[int]:
    return [int(it) for it in Path(f"/proc/{pid}/task/{pid}/children").read_text().split()]


def cpu_seconds(pid: int) -> float:
    """With its children's."""
    user, system = Path(f"/proc/{pid}/stat").read_text().rsplit(") ", 1)[1].split()[11:13]
    return (int(user) + int(system)) / os.sysconf("SC_CLK_TCK") + sum(map(cpu_seconds, children_of(pid)))


def run(main: Callable[[], None]) -> None:
    if len(socket.if_nameindex()) > 1 and "--help" not in sys.argv:
        # Restate asks GitHub for its latest release when it starts, and has no setting against that.
        sys.exit("run this through tests/support/in-own-network, so that it has only loopback")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))  # So that the servers are stopped.
    try:
        main()
    except subprocess.CalledProcessError as error:
        sys.exit(f"{shlex.join(error.cmd)} failed:\n{error.stderr}")
