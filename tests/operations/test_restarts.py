import shutil
import signal
import socket
import subprocess
from pathlib import Path

from local_cluster import METALOG
from operator_case import OperatorCase
from watching import PATIENCE_S, eventually, fetch

_given_ports: set[int] = set()


def free_address() -> str:
    """The probe is closed again, so the kernel may offer its port twice."""
    while True:
        with socket.create_server(("127.0.0.1", 0)) as probe:
            if (port := probe.getsockname()[1]) not in _given_ports:
                _given_ports.add(port)
                return f"127.0.0.1:{port}"


class Restarts(OperatorCase):
    def setUp(self) -> None:
        self.start_cluster()

    def log_of(self, name: str) -> str:
        return (self.cluster.dir / "logs" / f"{name}.log").read_text()

    def test_a_rolling_restart_loses_nothing(self) -> None:
        with self.load():
            for name in self.healthy_nodes():
                status = self.await_status(
                    "it is safe to stop",
                    lambda status, name=name: (
                        not status["problems"] and status["nodes"][name]["safe_to_stop"]
                    ),
                )
                self.stop(status["nodes"][name])
                self.assertRegex(self.log_of(name), "handing over\n(.*\n)*.*stopped\n$")
                self.await_appends()
                self.assertIn("Started 1 of", self.do("up"))

    def test_a_stopping_leader_names_its_successor(self) -> None:
        with self.load():
            leader = self.leader()
            self.stop(leader)
            self.await_appends()
            status = self.await_status("another leads", lambda status: status["serving"])
            successor = next(name for name, node in status["nodes"].items() if node["leader"])
            self.assertIn(f"hands the lead to {successor}", self.log_of(leader["name"]))

    def test_nodes_that_lost_their_disks_are_refilled(self) -> None:
        with self.load():
            for name in ("storage0", "sequencer0", "storage1", "sequencer1", "storage2", "sequencer2"):
                node = self.healthy_nodes()[name]
                self.stop(node, signal.SIGKILL)
                shutil.rmtree(node["dir"])
                self.do("up")

    def test_an_engine_joins_through_any_node(self) -> None:
        self.do("append", "parcel", "sent")
        for seed in ("sequencer0", "storage1", "engine0"):
            address, http = free_address(), free_address()
            flags = ["--seed", self.healthy_nodes()[seed]["address"], "--listen", address, "--http", http]
            with subprocess.Popen([METALOG, "node", *flags], stderr=subprocess.DEVNULL) as engine:
                try:
                    eventually("it is healthy", lambda http=http: fetch(f"http://{http}/healthz")[0] == 200)
                    subprocess.check_output([METALOG, "append", "parcel", seed, "--endpoint", address])
                finally:
                    engine.terminate()
            self.assertEqual(engine.returncode, 0)
        written = [line.split("\t")[-1] for line in self.do("read", "parcel").splitlines()]
        self.assertEqual(written, ["sent", "sequencer0", "storage1", "engine0"])

    def test_a_host_restarts_a_node_after_its_binary_was_upgraded(self) -> None:
        self.do("down")
        binary = Path(shutil.copy(METALOG, self.cluster.dir))
        command = [binary, "host", "--config", self.cluster.dir / "cluster.toml"]
        with subprocess.Popen(command, stderr=subprocess.DEVNULL) as host:
            try:
                node = self.healthy_nodes()["storage0"]
                binary.unlink()
                shutil.copy(METALOG, binary)
                self.stop(node, signal.SIGKILL)
                self.assertNotEqual(self.healthy_nodes()["storage0"]["pid"], node["pid"])
            finally:
                host.terminate()
            self.assertEqual(host.wait(PATIENCE_S), 0)
