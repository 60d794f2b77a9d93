#!/usr/bin/env python3
"""Measures the same five-step workflow on Metalog and on Restate, by turns. See README.md."""

import argparse
import json
import os
import shlex
import signal
import socket
import subprocess
import sys
import tempfile
import urllib.request
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

from systems import HOST, PEERS, ROOT, eventually, free_ports, output

PROGRAMS = {
    "typescript": [PEERS / "node/bin/node", Path(__file__).with_name("five_steps.js")],
    "python": [Path(sys.executable), Path(__file__).with_name("five_steps.py")],
}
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
ONE_COPY = "--f 0 --sequencers 1 --storage 1 --engines 1 --shards 4"
HEADER = "system   workflows/s  ms p50/p99  CPU us: servers functions   callers  functions' MB"


class Trial(ExitStack):
    """One system, started afresh. All its processes share this one's CPUs."""

    def __init__(self, arguments: argparse.Namespace, checkout: Path) -> None:
        super().__init__()
        self.checkout = checkout
        self.program = PROGRAMS[arguments.sdk]
        self.arguments = arguments
        self.folder = Path(self.enter_context(tempfile.TemporaryDirectory(dir=arguments.data)))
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

    def serve(self, system: str, **variables: str) -> int:
        functions = self.spawn(
            *self.program,
            "serve",
            system,
            self.function_port,
            self.arguments.processes,
            heard=False,
            **variables,
        )
        eventually(lambda: socket.create_connection((HOST, self.function_port))).close()
        return functions.pid

    def metalog(self) -> tuple[str, list[int], int]:
        """Gives the callers' address, the servers' processes and that of the functions."""
        command = self.checkout / "build/bin/metalog"
        self.callback(output, command, "down", "--dir", self.folder)
        flags = [f"--function=order/=http://{HOST}:{self.function_port}/", *shlex.split(self.arguments.shape)]
        flags += ["--set", f"dispatcher.concurrency={self.arguments.in_flight}"]
        output(command, "up", "--dir", self.folder, *flags)
        nodes = json.loads(output(command, "status", "--json", "--dir", self.folder))["nodes"]
        address = next(node["address"] for node in nodes if node["role"] == "engine")
        return address, [node["pid"] for node in nodes], self.serve("metalog", METALOG_ENDPOINT=address)

    def restate(self) -> tuple[str, list[int], int]:
        config = self.folder / "restate.toml"
        config.write_text(
            RESTATE_CONFIG.format(
                folder=self.folder, host=HOST, ports=self.ports, partitions=self.arguments.partitions
            )
        )
        (binary,) = PEERS.glob("restate/node_modules/@restatedev/restate-server-*/bin/restate-server")
        server = self.spawn(binary, "--no-logo", "--config-file", config, DO_NOT_TRACK="1")
        functions = self.serve("restate", RESTATE_LOGGING="WARN")
        eventually(lambda: post(self.ports[1], "deployments", {"uri": f"http://{HOST}:{self.function_port}"}))
        for key in range(100):  # Until each partition has a leader.
            eventually(lambda key=key: post(self.ports[2], f"order/first-{key}/run", 0))  # type: ignore[misc]
        return f"{HOST}:{self.ports[2]}", [server.pid], functions

    def measure(self, system: str) -> str:
        address, servers, functions = self.restate() if system == "restate" else self.metalog()
        arguments = self.arguments
        load = self.spawn(
            *self.program,
            "load",
            "restate" if system == "restate" else "metalog",
            address,
            arguments.in_flight,
            arguments.warmup,
            arguments.seconds,
            heard=True,
            KEYS=str(arguments.keys),
            CHILDREN=str(arguments.children),
        )
        assert load.stdout
        groups = [servers, [functions], [load.pid]]
        load.stdout.readline()
        before = [sum(map(cpu_seconds, group)) for group in groups]
        report = json.loads(load.stdout.readline())
        used = [sum(map(cpu_seconds, group)) - start for group, start in zip(groups, before, strict=True)]
        costs = "".join(f"{seconds * 1e6 / report['workflows']:>10.0f}" for seconds in used)
        latency = f"{report['p50']:.0f}/{report['p99']:.0f}"
        peak_mb = peak_bytes(functions) / 1e6
        return f"{system:<8} {report['rate']:>11.0f} {latency:>11} {costs:>36} {peak_mb:>14.0f}"


def post(port: int, path: str, body: object) -> Any:
    request = urllib.request.Request(
        f"http://{HOST}:{port}/{path}", json.dumps(body).encode(), {"Content-Type": "application/json"}
    )
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=30) as response:
        return json.load(response)


def kill_group(pid: int) -> None:
    with suppress(ProcessLookupError):
        os.killpg(pid, signal.SIGKILL)


def children_of(pid: int) -> list[int]:
    return [int(it) for it in Path(f"/proc/{pid}/task/{pid}/children").read_text().split()]


def peak_bytes(pid: int) -> int:
    """Or a child's, if that is more."""
    own = int(Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0]) << 10
    return max([own, *map(peak_bytes, children_of(pid))])


def cpu_seconds(pid: int) -> float:
    """With its children's."""
    user, system = Path(f"/proc/{pid}/stat").read_text().rsplit(") ", 1)[1].split()[11:13]
    return (int(user) + int(system)) / os.sysconf("SC_CLK_TCK") + sum(map(cpu_seconds, children_of(pid)))


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--only", action="append", choices=["metalog", "restate"], help="may be repeated")
    parser.add_argument(
        "--earlier", type=Path, help="another built checkout of Metalog, which takes turns too"
    )
    parser.add_argument(
        "--sdk", choices=PROGRAMS, default="typescript", help="Python is only for Metalog's workflows"
    )
    parser.add_argument("--children", type=int, default=0, help="run one workflow with so many instead")
    parser.add_argument("--repeats", type=int, default=3, help="of each system")
    parser.add_argument("--in-flight", type=int, default=512, help="workflows at once")
    parser.add_argument("--keys", type=int, default=0, help="add to so many shared counters instead")
    parser.add_argument("--warmup", type=float, default=5, help="seconds")
    parser.add_argument("--seconds", type=float, default=15, help="of each run")
    parser.add_argument("--processes", type=int, default=3, help="that serve the function")
    parser.add_argument("--shape", default=ONE_COPY, help="for `metalog up`")
    parser.add_argument("--partitions", type=int, default=4, help="Restate's")
    parser.add_argument("--data", type=Path, default=Path("/var/tmp"), help="a folder on the disk to use")
    arguments = parser.parse_args()
    if len(socket.if_nameindex()) > 1:
        # Restate asks GitHub for its latest release when it starts, and has no setting against that.
        sys.exit("run this through tests/support/in-own-network, so that it has only loopback")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))  # So that the servers are stopped.
    print(HEADER.replace("workflows", "  updates") if arguments.keys else HEADER)
    has_peer = arguments.sdk == "typescript" and not arguments.children
    systems = arguments.only or ["metalog"] + ["restate"] * has_peer
    for system in (systems + ["earlier"] * bool(arguments.earlier)) * arguments.repeats:
        with Trial(arguments, arguments.earlier.resolve() if system == "earlier" else ROOT) as trial:
            print(trial.measure(system), flush=True)


if __name__ == "__main__":
    try:
        main()
    except subprocess.CalledProcessError as error:
        sys.exit(f"{shlex.join(error.cmd)} failed:\n{error.stderr}")
