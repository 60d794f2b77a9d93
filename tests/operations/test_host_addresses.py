import re
import subprocess
import tempfile
import unittest
from pathlib import Path

from local_cluster import METALOG
from watching import eventually

# A network of the test's own, in which a process may listen on addresses that the machine doesn't have.
OWN_NETWORK = [
    *("unshare", "--map-root-user", "--net", "sh", "-ec"),
    "ip link set lo up; ip addr add 10.9.0.2/32 dev lo;"
    'echo 1 >/proc/sys/net/ipv4/ip_nonlocal_bind; exec "$@"',
    "sh",
]


class HostAddresses(unittest.TestCase):
    def test_a_host_starts_only_the_nodes_at_its_own_addresses(self) -> None:
        if subprocess.run([*OWN_NETWORK, "true"], capture_output=True, check=False).returncode != 0:
            self.skipTest("it needs a network namespace")
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        config, log = folder / "cluster.toml", folder / "log"
        flags = ["--out", str(config), "--data-dir", str(folder / "data"), "--set", "storage.segment=8MiB"]
        subprocess.check_output([METALOG, "config", "-", *flags], input=b"10.9.0.1\n10.9.0.2\n10.9.0.3\n")
        command = [*OWN_NETWORK, METALOG, "host", "--config", config]
        with log.open("w") as output, subprocess.Popen(command, stderr=output) as host:
            try:
                eventually("three nodes run", lambda: log.read_text().count("running as") >= 3)
            finally:
                host.terminate()
        started = re.findall(r"(\w+) is process", log.read_text())
        self.assertCountEqual(started, ["sequencer1", "storage1", "engine1"])
