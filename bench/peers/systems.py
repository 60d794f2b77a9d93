"""The systems that are compared: each on loopback, with three copies and a sync before it answers."""

import json
import os
import socket
import subprocess
import time
from abc import ABC, abstractmethod
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parents[2]
PEERS = ROOT / ".tools/peers"
BIN = ROOT / "build/bin"
HOST = "127.0.0.1"
NODES = range(3)


def output(*command: object) -> str:
    return subprocess.check_output([str(word) for word in command], text=True, stderr=subprocess.PIPE)


def eventually(attempt: Callable[[], Any]) -> Any:
    """The first true result of an attempt."""
    deadline = time.monotonic() + 60
    problem: Exception | None = None
    while time.monotonic() < deadline:
        try:
            if result := attempt():
                return result
        except (OSError, KeyError, ValueError, subprocess.CalledProcessError) as error:
            problem = error
        time.sleep(0.2)
    raise TimeoutError("the servers didn't come up") from problem


def free_ports(count: int) -> list[int]:
    with ExitStack() as stack:
        listeners = [stack.enter_context(socket.create_server((HOST, 0))) for _ in range(count)]
        ports = [listener.getsockname()[1] for listener in listeners]
    return ports


class System(ABC):
    """Its servers inherit the CPUs of the thread that starts them."""

    name: str
    in_flight: tuple[int, ...]

    def __init__(self, folder: Path) -> None:
        self.folder = folder

    @abstractmethod
    def start(self) -> None: ...

    @abstractmethod
    def stop(self) -> None: ...

    @abstractmethod
    def generator(self, in_flight: int, cpus: int) -> list[object]:
        """The command that loads it, and prints JSON."""


class Metalog(System):
    name = "metalog"
    in_flight = (1, 64, 256, 1024, 2048, 4096, 8192, 16384)

    def __init__(self, folder: Path, shape: list[str]) -> None:
        super().__init__(folder)
        self.shape = shape

    def start(self) -> None:
        output(BIN / "metalog", "up", "--dir", self.folder, *self.shape)

    def stop(self) -> None:
        output(BIN / "metalog", "down", "--dir", self.folder)

    def generator(self, in_flight: int, cpus: int) -> list[object]:
        threads = max(1, min(cpus, in_flight // 256))
        return [BIN / "metalog", "bench", "--simple", "--json", "--dir", self.folder, "--threads", threads]


class Peer(System):
    def __init__(self, folder: Path) -> None:
        super().__init__(folder)
        self.servers: list[subprocess.Popen[bytes]] = []
        ports = free_ports(2 * len(NODES))
        self.client_ports, self.peer_ports = ports[: len(NODES)], ports[len(NODES) :]
        self.leader_port = self.client_ports[0]

    def spawn(self, *command: object) -> None:
        # Go's collector runs less often than by default, which makes NATS and etcd faster.
        environment = {**os.environ, "GOGC": "400"}
        with (self.folder / f"{len(self.servers)}.log").open("w") as log:
            words = [str(word) for word in command]
            self.servers.append(subprocess.Popen(words, env=environment, stdout=log, stderr=log))

    def stop(self) -> None:
        for server in self.servers:
            server.kill()
            server.wait()

    def generator(self, in_flight: int, cpus: int) -> list[object]:
        pids = ",".join(str(server.pid) for server in self.servers)
        threads = min(cpus, 4)
        return [
            BIN / "peer-load",
            self.name,
            "--port",
            self.leader_port,
            "--pids",
            pids,
            "--threads",
            threads,
        ]


class Redis(Peer):
    name = "redis"
    in_flight = (1, 16, 64, 128, 256, 1024, 4096)
    APPEND = """#!lua name=log
        redis.register_function('append', function(keys, args)
          local seen = redis.call('GET', keys[2])
          if seen then return tonumber(seen) end
          local seq = redis.call('INCR', keys[3])
          redis.call('SET', keys[2], seq)
          redis.call('XADD', keys[1], seq .. '-0', 'd', args[1])
          return seq
        end)"""

    def start(self) -> None:
        for node, port in enumerate(self.client_ports):
            data = self.folder / str(node)
            data.mkdir()
            (data / "redis.conf").write_text(f"""
                bind {HOST}
                port {port}
                dir "{data}"
                appendonly yes
                appendfsync always
                save ""
                auto-aof-rewrite-percentage 0
                repl-diskless-sync-delay 0
                {f"replicaof {HOST} {self.leader_port}" if node else ""}
                """)
            self.spawn(PEERS / "redis/bin/redis-server", data / "redis.conf")
        cli = (PEERS / "redis/bin/redis-cli", "-p", self.leader_port)
        eventually(lambda: output(*cli, "INFO", "replication").count("state=online") == len(NODES) - 1)
        output(*cli, "FUNCTION", "LOAD", self.APPEND)


class Nats(Peer):
    name = "nats"
    in_flight = (1, 8, 16, 32, 64, 256, 1024)

    def start(self) -> None:
        routes = ",".join(f'"nats://{HOST}:{port}"' for port in self.peer_ports)
        for node in NODES:
            config = self.folder / f"{node}.conf"
            config.write_text(f"""
                server_name: n{node}
                listen: "{HOST}:{self.client_ports[node]}"
                jetstream {{ store_dir: "{self.folder / str(node)}", sync_interval: "always" }}
                cluster {{ name: c, listen: "{HOST}:{self.peer_ports[node]}", routes: [{routes}] }}
                """)
            self.spawn(PEERS / "debian/usr/sbin/nats-server", "-c", config)
        stream = json.dumps(
            {"name": "LOG", "subjects": ["s.*"], "storage": "file", "num_replicas": len(NODES)}
        )
        eventually(lambda: self.request("$JS.API.STREAM.CREATE.LOG", stream)["config"])
        leader = eventually(lambda: self.request("$JS.API.STREAM.INFO.LOG")["cluster"]["leader"])
        self.leader_port = self.client_ports[int(leader[1:])]

    def request(self, subject: str, body: str = "") -> Any:
        with socket.create_connection((HOST, self.client_ports[0]), 2) as server, server.makefile() as lines:
            server.sendall(b'CONNECT {"verbose":false}\r\nSUB r 1\r\n')
            server.sendall(f"PUB {subject} r {len(body)}\r\n{body}\r\n".encode())
            for line in lines:
                if line.startswith("MSG"):
                    return json.loads(next(lines))
        raise ConnectionError("the server hung up")


class Etcd(Peer):
    name = "etcd"
    in_flight = (1, 16, 32, 64, 256, 1024, 4096)

    def start(self) -> None:
        clients = [f"http://{HOST}:{port}" for port in self.client_ports]
        peers = [f"http://{HOST}:{port}" for port in self.peer_ports]
        for node in NODES:
            flags = {
                "name": f"n{node}",
                "data-dir": self.folder / str(node),
                "listen-client-urls": clients[node],
                "advertise-client-urls": clients[node],
                "listen-peer-urls": peers[node],
                "initial-advertise-peer-urls": peers[node],
                "initial-cluster": ",".join(f"n{other}={peers[other]}" for other in NODES),
                "quota-backend-bytes": 3 << 30,
                "log-level": "error",
            }
            self.spawn(PEERS / "debian/usr/bin/etcd", *(f"--{key}={value}" for key, value in flags.items()))
        self.leader_port = eventually(lambda: self.leaders(clients))[0]

    def leaders(self, urls: list[str]) -> list[int]:
        etcdctl = (PEERS / "debian/usr/bin/etcdctl", "--endpoints", ",".join(urls))
        return [
            int(node["Endpoint"].rpartition(":")[2])
            for node in json.loads(output(*etcdctl, "endpoint", "status", "-w", "json"))
            if node["Status"]["leader"] == node["Status"]["header"]["member_id"]
        ]
