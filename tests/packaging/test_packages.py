"""The Debian packages, unpacked into a folder that stands for a machine's root."""

import configparser
import os
import re
import shlex
import shutil
import subprocess
import tempfile
import unittest
from pathlib import Path

from local_cluster import METALOG, ROOT, LocalCluster
from seaweed import HAS_S3

BUILD = Path(METALOG).parents[1]


def output(*command: object, **environment: str) -> str:
    words = [str(word) for word in command]
    result = subprocess.run(
        words, capture_output=True, text=True, env={**os.environ, **environment}, cwd="/", check=False
    )
    assert result.returncode == 0, result
    return result.stdout + result.stderr


class Packages(unittest.TestCase):
    @classmethod
    def setUpClass(cls) -> None:
        cls.folder = Path(cls.enterClassContext(tempfile.TemporaryDirectory(prefix="metalog-")))
        cls.root = cls.folder / "root"
        output("cpack", "--config", BUILD / "CPackConfig.cmake", "-B", cls.folder)
        for name in ("metalog", "libmetalog-dev"):
            (package,) = cls.folder.glob(f"{name}_*.deb")
            output("dpkg-deb", "--extract", package, cls.root)
            output("dpkg-deb", "--control", package, cls.folder / name)
        (cls.root / "etc/metalog").mkdir(parents=True)
        cls.binary = cls.root / "usr/bin/metalog"

    def unit(self, name: str) -> str:
        """A unit's text, with its paths moved below the root."""
        text = (self.root / "usr/lib/systemd/system" / name).read_text()
        return re.sub(r"/(usr/bin|etc)/", lambda path: f"{self.root}{path[0]}", text)

    def test_systemd_finds_no_fault_with_the_units(self) -> None:
        for name in ("metalog.service", "metalog@.service"):
            (self.folder / name).write_text(self.unit(name))
            self.assertNotIn("metalog", output("systemd-analyze", "verify", self.folder / name))

    def test_an_engine_may_make_the_socket_that_the_manual_names(self) -> None:
        for name in ("metalog.service", "metalog@.service"):
            self.assertIn("\nRuntimeDirectory=metalog\nRuntimeDirectoryPreserve=yes\n", self.unit(name))

    def test_only_an_operator_or_a_halt_keeps_a_node_down(self) -> None:
        for name in ("metalog.service", "metalog@.service"):
            settings = {"Restart=always", "RestartPreventExitStatus=3", "OOMPolicy=continue"}
            self.assertLessEqual(settings, set(self.unit(name).splitlines()))

    def test_the_server_depends_on_what_functions_and_schedules_need(self) -> None:
        self.assertRegex((self.folder / "metalog/control").read_text(), "Depends: .*ca-certificates, tzdata")

    @unittest.skipUnless(HAS_S3, "S3 needs micromamba")
    def test_the_server_carries_all_that_s3_needs(self) -> None:
        libraries = output("ldd", self.root / "usr/lib/metalog/libmetalog_s3.so")
        self.assertIn(f"{self.root}/usr/lib/metalog/libaws-c-s3", libraries)
        self.assertNotRegex(libraries, r"not found|\.tools")

    @unittest.skipUnless(os.geteuid() == 0, "only root can write the account files")
    def test_installing_makes_the_user(self) -> None:
        output(self.folder / "metalog/postinst", "configure", DPKG_ROOT=str(self.root))
        self.assertRegex((self.root / "etc/passwd").read_text(), "^metalog:.*nologin")

    def test_the_units_command_serves_with_tokens_and_stops_cleanly(self) -> None:
        cluster = LocalCluster()
        self.addCleanup(cluster.close)
        engine = cluster.nodes("engine")[0]["address"]
        cluster.run("down")
        shutil.copy(cluster.dir / "cluster.toml", self.root / "etc/metalog")
        secret = self.folder / "secret"
        output(self.binary, "secret", secret)
        token = output(self.binary, "token", "--secret-file", secret, "--all").strip()

        unit = configparser.ConfigParser(interpolation=None)
        unit.read_string(self.unit("metalog.service"))
        command = unit["Service"]["ExecStart"].replace("%d", str(self.folder)).replace("$METALOG_FLAGS", "")
        with subprocess.Popen(shlex.split(command), stderr=subprocess.DEVNULL, cwd="/") as host:
            try:
                append = (self.binary, "append", "parcel", "sent", "--endpoint", engine, "--timeout", 120)
                self.assertEqual(output(*append, METALOG_TOKEN=token), "1\n")
                self.assertRaisesRegex(AssertionError, "unauthenticated", output, *append)
            finally:
                host.terminate()
        self.assertEqual(host.returncode, 0)

    def test_a_project_of_its_own_builds_with_the_client(self) -> None:
        source = shutil.copytree(Path(__file__).with_name("consumer"), self.folder / "consumer")
        output(
            "cmake",
            "-G",
            "Ninja",
            "-S",
            source,
            "-B",
            source / "build",
            f"-DCMAKE_PREFIX_PATH={self.root}/usr",
        )
        output("cmake", "--build", source / "build")
        self.assertNotIn(str(ROOT), (source / "build/build.ninja").read_text())
        cluster = LocalCluster()
        self.addCleanup(cluster.close)
        self.assertEqual(output(source / "build/consumer", cluster.nodes("engine")[0]["address"]), "1\n")

    def test_the_alerts_are_sound_and_name_real_metrics(self) -> None:
        alerts = self.root / "usr/share/metalog/alerts.yml"
        output(ROOT / ".tools/prometheus/usr/bin/promtool", "check", "rules", alerts)
        # Only a cluster with a function has dispatchers. No workflow starts, so nothing is called.
        cluster = LocalCluster("--function", "unused/=http://127.0.0.1:9/", "--set", "backup.url=backup")
        self.addCleanup(cluster.close)
        served = "".join(
            output("curl", "-s", "--noproxy", "*", node["http"] + "/metrics") for node in cluster.nodes()
        )
        for name in re.findall(r"metalog_\w+", alerts.read_text()):
            self.assertIn(f"# TYPE {name} ", served)
