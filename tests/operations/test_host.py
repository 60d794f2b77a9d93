"""`metalog host` on a machine that isn't ready, or whose surroundings misbehave."""

import os
import re
import signal
import socket
import subprocess
import tempfile
import unittest
from contextlib import suppress
from pathlib import Path

from local_cluster import METALOG, LocalCluster
from watching import PATIENCE_S, eventually

OWN_NETWORK = [
    *("unshare", "--map-root-user", "--net", "--mount", "sh", "-ec"),
    'ip link set lo up; ip addr add 10.9.0.1/32 dev lo; mount --bind "$0" /etc/hosts; exec "$@"',
]


class HostCase(unittest.TestCase):
    def setUp(self) -> None:
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.log = self.folder / "log"

    def start(self, *command: str | Path, log: int | None = None) -> subprocess.Popen[bytes]:
        with self.log.open("w") as output:
            host = subprocess.Popen(command, stderr=log or output)
        self.addCleanup(host.wait)
        self.addCleanup(host.terminate)
        return host

    def await_line(self, pattern: str, times: int = 1) -> None:
        eventually(f"the log has {pattern}", lambda: len(re.findall(pattern, self.log.read_text())) >= times)


class OnLoopback(HostCase):
    def setUp(self) -> None:
        super().setUp()
        self.cluster = LocalCluster("--shards", "2", "--set", "storage.segment=1MiB")
        self.addCleanup(self.cluster.close)
        self.nodes = {node["name"]: node for node in self.cluster.nodes()}
        self.cluster.run("down")
        self.command = [METALOG, "host", "--config", str(self.cluster.dir / "cluster.toml")]

    def pids(self) -> list[int]:
        return [node["pid"] for node in self.cluster.nodes()]

    def await_append(self) -> None:
        self.cluster.run("append", "t", "x", "--timeout", str(PATIENCE_S))

    def test_a_node_starts_once_its_port_is_free_and_sighup_ends_nothing(self) -> None:
        with socket.create_server(("127.0.0.1", int(self.nodes["storage0"]["address"].split(":")[1]))):
            host = self.start(*self.command)
            self.await_line("storage0 exited with status 1, and starts again")
        self.await_line("running as", len(self.nodes))
        pids = self.pids()
        for pid in [host.pid, *pids]:
            os.kill(pid, signal.SIGHUP)
        self.await_line("ignoring SIGHUP", len(pids) + 1)
        self.await_append()
        self.assertEqual(self.pids(), pids)

    def test_a_node_that_another_process_stops_starts_again(self) -> None:
        host = self.start(*self.command)
        self.await_line("running as", len(self.nodes))
        os.kill(int(re.findall(r"engine0 is process (\d+)", self.log.read_text())[-1]), signal.SIGTERM)
        self.await_line("engine0 was stopped by another process, and starts again")
        self.await_line("running as", len(self.nodes) + 1)
        host.terminate()
        self.assertEqual(host.wait(PATIENCE_S), 0)

    def test_it_fails_if_no_node_can_start(self) -> None:
        host = self.start(*self.command, "--secret-file", self.folder / "missing")
        self.assertEqual(host.wait(PATIENCE_S), 1)
        self.assertRegex(self.log.read_text(), "(?s)missing.*none of this host's nodes can start")

    def test_nodes_serve_and_stop_while_no_one_reads_their_log(self) -> None:
        reader, writer = os.pipe()
        self.addCleanup(os.close, reader)
        self.addCleanup(os.close, writer)
        os.set_blocking(writer, False)
        with suppress(BlockingIOError):
            while True:
                os.write(writer, b"\n")
        os.set_blocking(writer, True)
        host = self.start(*self.command, log=writer)
        self.await_append()
        host.terminate()
        self.assertEqual(host.wait(PATIENCE_S), 0)


class InANetworkOfItsOwn(HostCase):
    def setUp(self) -> None:
        super().setUp()
        names = self.folder / "names"
        names.write_text("10.9.0.1 one.test\n")
        self.isolated = [*OWN_NETWORK, str(names)]
        if subprocess.run([*self.isolated, "true"], capture_output=True, check=False).returncode != 0:
            self.skipTest("it needs a network namespace")

    def start_host(self, hosts: str) -> subprocess.Popen[bytes]:
        config = str(self.folder / "cluster.toml")
        flags = ["--out", config, "--data-dir", str(self.folder), "--set", "storage.segment=1MiB"]
        subprocess.run(
            [METALOG, "config", "-", *flags], input=hosts.encode(), capture_output=True, check=True
        )
        return self.start(*self.isolated, METALOG, "host", "--config", config)

    def test_nodes_that_ran_here_before_start_once_their_address_comes(self) -> None:
        (self.folder / "storage1").mkdir()
        host = self.start_host("10.9.0.1\n10.9.0.2\n10.9.0.3\n")
        self.await_line("storage1 has a folder here, and waits until 10.9.0.2 is this machine")
        self.await_line("running as", 3)
        inside = ["nsenter", "--preserve-credentials", "--user", "--net", "--target", str(host.pid)]
        subprocess.run([*inside, "ip", "addr", "add", "10.9.0.2/32", "dev", "lo"], check=True)
        self.await_line("running as", 6)

    def test_two_names_of_this_machine_found_no_cluster_as_two_domains(self) -> None:
        host = self.start_host("one.test\n10.9.0.1\n10.9.0.2\n")
        self.assertEqual(host.wait(PATIENCE_S), 1)
        self.assertIn("one.test and 10.9.0.1 are both 10.9.0.1, this machine", self.log.read_text())
