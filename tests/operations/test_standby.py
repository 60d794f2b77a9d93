"""A standby of a real cluster, and its promotion."""

import json
import os
import signal
import subprocess
import tempfile
from pathlib import Path

from local_cluster import METALOG, files_with
from operator_case import OperatorCase
from watching import PATIENCE_S, eventually

SMALL = ["--set=storage.segment=1MiB", "--set=sequencer.file=1MiB", "--engines=1"]


class Standby(OperatorCase):
    def setUp(self) -> None:
        self.scratch = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="metalog-")))
        self.place = str(self.scratch / "backup")
        self.start_cluster("--engines=1", f"--set=backup.url={self.place}")
        eventually("there is a point", lambda: self.attempt("restore", self.place, "--check").returncode == 0)

    def at(self, site: Path, *arguments: str) -> subprocess.CompletedProcess[str]:
        command = [METALOG, *arguments, "--dir", site]
        return subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE_S, check=False)

    def do_at(self, site: Path, *arguments: str) -> str:
        result = self.at(site, *arguments)
        self.assertEqual(result.returncode, 0, result)
        return result.stdout

    def stand_by(self, site: Path, *flags: str) -> subprocess.Popen[str]:
        command = [METALOG, "standby", self.place, "--dir", site, *flags]
        standby = self.enterContext(subprocess.Popen(command, stdout=subprocess.PIPE, text=True))
        self.addCleanup(self.at, site, "down")
        self.addCleanup(standby.kill)

        def is_ready() -> bool:
            self.assertIsNone(standby.poll())
            return self.at(site, "promote", self.place, "--check").returncode == 0

        eventually("the standby is up to date", is_ready)
        return standby

    def await_a_record_at(self, site: Path) -> None:
        self.do("append", "ann", "1 Park Row", "--hold")
        eventually("it has the record", lambda: files_with(site, b"Park Row"))

    def promote(self, site: Path, standby: subprocess.Popen[str], *flags: str) -> str:
        said = self.do_at(site, "promote", self.place, f"--timeout={PATIENCE_S:.0f}", *flags)
        self.assertEqual(standby.wait(PATIENCE_S), 0)
        self.do_at(site, "up")
        return said

    def test_a_handover_and_the_way_back_lose_nothing(self) -> None:
        other = self.scratch / "other"
        self.assertIn("has a cluster's data", self.refusal("standby", self.place))
        killed = self.stand_by(other, *SMALL, "--storage=4", f"--set=backup.url={self.place}")
        killed.kill()
        killed.wait(PATIENCE_S)
        self.assertIn("isn't running", self.at(other, "promote", self.place).stderr)
        refused = subprocess.run(
            [METALOG, "node", "--config", other / "cluster.toml", "--name", "storage0"],
            capture_output=True,
            text=True,
            timeout=PATIENCE_S,
            check=False,
        )
        self.assertIn("is a standby's", refused.stderr)
        standby = self.stand_by(other)
        with self.load():
            self.await_appends()
        self.await_a_record_at(other)
        self.do("erase", "ann")
        eventually("it has purged it", lambda: not files_with(other, b"Park Row"))
        last = self.do("append", "orders", "last").strip()
        records = self.do("read", "--json")

        self.assertIn("nothing is lost", self.promote(other, standby))
        self.assertEqual(self.do_at(other, "read", "--json", "--upto", last), records)
        self.assertIn("hand over to its standby", self.refusal("append", "orders", "late", "--timeout=1"))
        self.assertRegex(self.attempt("status").stdout, "(?s)^NOT SERVING.*hand over to its standby")
        self.assertIn("has a cluster's data", self.at(other, "standby", self.place).stderr)
        there = self.do_at(other, "append", "orders", "there").strip()

        self.do("down")
        for folder in (*self.cluster.dir.glob("sequencer*"), *self.cluster.dir.glob("storage*")):
            folder.rename(self.scratch / folder.name)
        self.assertIn("nothing is lost", self.promote(self.cluster.dir, self.stand_by(self.cluster.dir)))
        self.assertEqual(self.do("read", "--json", "--upto", last), records)
        self.assertEqual(json.loads(self.do("read", "orders", "--json", "--after", last))["seq"], int(there))

    def test_only_an_operator_gives_the_backup_to_another_copy(self) -> None:
        def problem_at(site: Path) -> str:
            return (json.loads(self.do_at(site, "status", "--json"))["backup"] or {}).get("problem") or ""

        def backs_up(site: Path, data: str) -> None:
            last = self.do_at(site, "append", "orders", data).strip()
            eventually(
                "the backup has it",
                lambda: f"through record {last}," in self.attempt("restore", self.place, "--check").stdout,
            )

        drill = self.scratch / "drill"
        self.addCleanup(self.at, drill, "down")
        restore = ["restore", self.place, *SMALL, f"--set=backup.url={self.place}"]
        self.assertIn("add --take-over", self.at(drill, *restore).stderr)
        self.do_at(drill, *restore, "--take-over")
        self.do_at(drill, "up")
        backs_up(drill, "a test")
        eventually("the original says so", lambda: "--take-over" in problem_at(self.cluster.dir))

        eventually("it has stopped", lambda: not json.loads(self.do("status", "--json"))["serving"])
        self.assertNotEqual(self.attempt("append", "orders", "first", "--timeout=1").returncode, 0)
        self.do("backup", self.place, "--take-over")
        backs_up(self.cluster.dir, "second")
        eventually("the drill says so", lambda: "--take-over" in problem_at(drill))

    def test_a_lost_cluster_takes_force(self) -> None:
        other = self.scratch / "other"
        self.do("functions", "register", "order/", "http://127.0.0.1:1")
        standby = self.stand_by(other, *SMALL)
        self.await_a_record_at(other)
        for node in self.cluster.nodes():
            os.kill(node["pid"], signal.SIGKILL)
        command = [METALOG, "promote", self.place, f"--timeout={PATIENCE_S:.0f}", "--dir", other]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as interrupted:
            assert interrupted.stdout is not None
            self.assertTrue(any("is asked to stop" in line for line in interrupted.stdout))
            interrupted.kill()
        self.assertIn("stopped for a handover", self.at(other, "promote", self.place, "--check").stderr)
        self.assertIn("add --force", self.at(other, "promote", self.place, "--timeout=1").stderr)
        self.assertRegex(self.promote(other, standby, "--force"), r"through record \d+, as of 2")
        self.assertIn("Park Row", self.do_at(other, "read", "ann"))
        eventually("the pause shows", lambda: "A restore has paused 1 of" in self.do_at(other, "status"))
        self.do_at(other, "functions", "resume")
        eventually(
            "the pause has ended",
            lambda: (
                (json.loads(self.do_at(other, "status", "--json"))["workflows"] or {}).get("paused_functions")
                == []
            ),
        )

        self.at(self.cluster.dir, "up", "--timeout=1")
        eventually(
            "the old site has stopped",
            lambda: "hand over to its standby" in self.attempt("read", "ann", "--timeout=1").stderr,
        )
