"""A cluster of real `metalog node` processes, seen as an operator would see it."""

import argparse
import json
import os
import secrets
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable, Sequence
from contextlib import ExitStack
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any

import sandbox
from sandbox import Disk, Network, run

# Only tells a hang from a busy machine. Nothing is judged by how long it takes.
PATIENCE_S = 120
DURABLE_ROLES = ("sequencer", "storage")


class Failed(Exception):
    """The system under test did something wrong."""


def log(line: str) -> None:
    print(f"{time.time():.3f} {line}", flush=True)


def _spawn(command: Sequence[str | Path], output: Path) -> subprocess.Popen[bytes]:
    with output.open("ab") as file:
        return subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=file, stderr=file)


@dataclass(frozen=True)
class Client:
    """Runs client commands against one cluster."""

    binary: Path
    folder: Path  # For histories and logs.
    target: list[str]

    def run(self, *command: str) -> str:
        return run(self.binary, *command, *self.target)

    def start(self, command: list[str], output: Path) -> subprocess.Popen[bytes]:
        return _spawn([self.binary, *command, *self.target], output)


@dataclass(eq=False)
class Node:
    name: str
    role: str
    host: int
    address: str
    disk: Disk
    launcher: Sequence[str]
    binary: Path
    config: Path
    log_path: Path
    may_exit: bool = False
    _process: subprocess.Popen[bytes] | None = field(default=None, init=False)

    @property
    def data(self) -> Path:
        return self.disk.path / "data"

    @property
    def command(self) -> list[str | Path]:
        return [*self.launcher, self.binary, "node", "--config", self.config, "--name", self.name]

    def start(self) -> None:
        self.may_exit = False
        self._process = _spawn(self.command, self.log_path)

    def signal(self, number: int) -> None:
        if self._process is not None:
            self._process.send_signal(number)

    def freeze(self) -> None:
        """Returns once it has stopped."""
        self.signal(signal.SIGSTOP)
        if self._process is not None and self._process.poll() is None:
            os.waitid(os.P_PID, self._process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)

    def kill(self) -> None:
        self.require_no_crash()
        self.destroy()

    def destroy(self) -> None:
        if self._process is not None:
            self._process.kill()
            self._process.wait()
        self._process = None

    def terminate(self) -> None:
        assert self._process is not None
        self._process.terminate()
        try:
            if self._process.wait(PATIENCE_S) not in (0, -signal.SIGTERM):
                self.require_no_crash()
        except subprocess.TimeoutExpired:
            raise Failed(f"{self.name} ignores SIGTERM") from None
        self._process = None

    def require_no_crash(self) -> None:
        code = None if self._process is None else self._process.poll()
        if code is not None and (code < 0 or not self.may_exit):
            last_lines = "\n".join(self.log_path.read_text(errors="replace").splitlines()[-15:])
            raise Failed(f"{self.name} ended by itself, with {code}:\n{last_lines}")


class Cluster:
    def __init__(self, arguments: argparse.Namespace, folder: Path, sandboxed: bool, own_disks: bool) -> None:
        self.f: int = arguments.f
        self.sandboxed = sandboxed
        self.network = Network()
        self.nodes: list[Node] = []
        self._binary: Path = arguments.binary
        self._folder = folder
        self._config = folder / "cluster.toml"
        counts = {
            "sequencer": arguments.sequencers,
            "storage": arguments.storage,
            "engine": arguments.engines,
            "relay": arguments.relays,
        }
        with ExitStack() as held_ports:
            for role, count in counts.items():
                for index in range(count):
                    self._add_node(f"{role}{index}", role, sandboxed and own_disks, held_ports)
        self._write_config(arguments)
        self._credentials = self._make_credentials() if sandboxed else []
        endpoints = ",".join(map(self.endpoint, self.of_role("engine")))
        self.client = Client(self._binary, folder, ["--endpoint", endpoints, *self._credentials])

    def _add_node(self, name: str, role: str, own_disk: bool, held_ports: ExitStack) -> None:
        host = len(self.nodes) + 1
        launcher = self.network.on_host(host) if self.sandboxed else []
        if self.sandboxed:
            self.network.add_host(host)
            address = f"{self.network.address(host)}:7400"
        else:
            listener = held_ports.enter_context(socket.create_server(("127.0.0.1", 0)))
            address = f"127.0.0.1:{listener.getsockname()[1]}"
        disk = Disk(self._folder / name, own_disk and role in DURABLE_ROLES)
        self.nodes.append(
            Node(
                name,
                role,
                host,
                address,
                disk,
                launcher,
                self._binary,
                self._config,
                self._folder / f"{name}.log",
            )
        )

    def _write_config(self, arguments: argparse.Namespace) -> None:
        (self._folder / "secret").touch(mode=0o600)
        (self._folder / "secret").write_text(secrets.token_hex(32))
        tables: dict[str, dict[str, object]] = defaultdict(dict)
        tables["cluster"] = {"id": secrets.token_hex(8), "f": self.f, "shards": arguments.shards}
        if self.sandboxed:
            tables["cluster"]["secret_file"] = "secret"
        for setting in arguments.settings:
            path, _, value = setting.partition("=")
            table, _, key = path.partition(".")
            tables[table][key] = int(value) if value.isdigit() else value
        sections = [(f"[{name}]", keys) for name, keys in tables.items()]
        for node in self.nodes:
            keys: dict[str, object] = {"name": node.name, "role": node.role, "address": node.address}
            keys |= {"domain": node.name, "dir": str(node.data)}
            keys["loops"] = 1 if node.role == "sequencer" else arguments.loops
            sections.append(("[[node]]", keys))
        with self._config.open("w") as file:
            for heading, keys in sections:
                print(
                    heading,
                    *(f"{key} = {json.dumps(value)}" for key, value in keys.items()),
                    sep="\n",
                    file=file,
                )

    def add_function(self, prefix: str, url: str) -> None:
        with self._config.open("a") as file:
            print("[[function]]", f'prefix = "{prefix}"', f'url = "{url}"', sep="\n", file=file)
        for engine in self.of_role("engine"):
            engine.terminate()
            engine.start()
        self.wait_until_healthy()

    def run_commands_with(self, binary: Path) -> None:
        self._binary = binary
        self.client = replace(self.client, binary=binary)

    def endpoint(self, engine: Node) -> str:
        return f"tls://{engine.address}" if self.sandboxed else engine.address

    def _make_credentials(self) -> list[str]:
        secret = ["--secret-file", str(self._folder / "secret")]
        (self._folder / "ca.pem").write_text(run(self._binary, "ca", *secret))
        token = run(self._binary, "token", *secret, "--all").strip()
        return ["--ca", str(self._folder / "ca.pem"), "--token", token]

    @property
    def has_own_disks(self) -> bool:
        return all(node.disk.is_own for node in self.nodes if node.role in DURABLE_ROLES)

    def of_role(self, role: str) -> list[Node]:
        return [node for node in self.nodes if node.role == role]

    def named(self, name: str) -> Node:
        return next(node for node in self.nodes if node.name == name)

    def start_as_operator(self, command: list[str], output: Path) -> subprocess.Popen[bytes]:
        """For commands that need the configuration, and not a token."""
        return _spawn([self._binary, *command, "--config", self._config], output)

    def status(self) -> dict[str, Any]:
        status: dict[str, Any] = json.loads(self.client.run("status", "--json"))
        return status

    def leaders_status(self) -> dict[str, Any]:
        """Waits for a leader, since a stall may begin an election at any time."""
        while (status := self.status())["term"] is None:
            self.wait_until_healthy()
        return status

    def leader(self) -> Node:
        return self.named(next(node["name"] for node in self.leaders_status()["nodes"] if node.get("leader")))

    def require_no_crash(self) -> None:
        for node in self.nodes:
            node.require_no_crash()

    def _troubles(self) -> list[str]:
        try:
            status = self.status()
            for engine in self.of_role("engine"):
                run(self._binary, "tail", "--endpoint", self.endpoint(engine), *self._credentials)
        except RuntimeError as error:
            return [str(error)]
        nodes = [node for node in status["nodes"] if node["role"] in DURABLE_ROLES]
        return [
            *(
                json.dumps(node)
                for node in nodes
                if not node["up"] or node.get("learner") or node.get("disk_full")
            ),
            *(
                json.dumps(shard)
                for shard in status["shards"]
                if shard["under_replicated"] or shard.get("problem")
            ),
        ]

    def wait_until_healthy(self) -> float:
        """Returns the seconds that it took."""
        start = last_trouble = time.monotonic()
        while True:
            self.require_no_crash()
            troubles = self._troubles()
            now = time.monotonic()
            if troubles and now - start > PATIENCE_S:
                raise Failed("the cluster doesn't heal:\n" + "\n".join(troubles))
            if troubles:
                last_trouble = now
            # Good news just after a restart may be about the node's previous boot.
            elif now - last_trouble > 0.5:
                return last_trouble - start
            time.sleep(0.1)

    def note_cut_off(self, engines: list[Node], start_ns: int) -> None:
        with (self._folder / "cutoffs.history").open("a") as file:
            print("metalog-history 1", file=file)
            for engine in engines:
                print("cutoff", start_ns, time.time_ns(), self.endpoint(engine), file=file)

    def close(self) -> None:
        for node in self.nodes:
            node.destroy()
            node.disk.close()


def add_common_options(parser: argparse.ArgumentParser) -> None:
    built = Path(__file__).resolve().parents[2] / "build/bin/metalog"
    parser.add_argument("--binary", type=lambda path: Path(path).resolve(), default=built, help="the program")
    parser.add_argument("--work", type=Path, help="where to make the folder for data, logs and histories")


def add_cluster_options(parser: argparse.ArgumentParser, settings: Sequence[str] = ()) -> None:
    add_common_options(parser)
    counts = {"f": 1, "sequencers": 3, "storage": 4, "shards": 8, "engines": 3, "relays": 0, "loops": 1}
    for name, count in counts.items():
        parser.add_argument(f"--{name}", type=int, default=count, metavar="N", help="the cluster's shape")
    parser.add_argument(
        "--set", dest="settings", action="append", default=["retention.ids=3s", *settings], help="KEY=VALUE"
    )
    parser.add_argument("--no-sandbox", action="store_true", help="run on loopback, even as root")


def in_work_folder(arguments: argparse.Namespace, test: Callable[[Path], None]) -> int:
    """Returns the exit status. The folder is kept if the test fails."""
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    folder = Path(tempfile.mkdtemp(prefix="metalog-faults-", dir=arguments.work)).resolve()
    log(f"working in {folder}")
    try:
        test(folder)
    except Failed as failure:
        for cause in filter(None, [failure.__context__, failure]):
            print(f"FAILED: {cause}", file=sys.stderr)
        return 1
    shutil.rmtree(folder)
    log("passed")
    return 0


def open_cluster(
    arguments: argparse.Namespace, test: Callable[[Cluster], None], own_disks: bool = True
) -> int:
    sandboxed = not arguments.no_sandbox and sandbox.enter()

    def on_new_cluster(folder: Path) -> None:
        cluster = Cluster(arguments, folder, sandboxed, own_disks)
        try:
            for node in cluster.nodes:
                node.start()
            cluster.wait_until_healthy()
            test(cluster)
        finally:
            cluster.close()

    return in_work_folder(arguments, on_new_cluster)
