"""The continuous backup of real clusters, in a folder and in a real S3 store."""

import json
import os
import re
import shutil
import signal
import subprocess
import tempfile
import unittest
from datetime import UTC, datetime
from pathlib import Path
from time import monotonic
from unittest import mock

from local_cluster import METALOG, files_with
from operator_case import OperatorCase, metric
from seaweed import HAS_S3, SECRET_KEY, WEED, Seaweed, free_ports
from watching import PATIENCE_S, eventually


class ContinuousCase(OperatorCase):
    def setUp(self) -> None:
        self.scratch = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="metalog-")))

    def await_backup(self) -> str:
        """Returns a time by which the backup has all that is acknowledged now."""
        began = monotonic()

        def has_caught_up() -> bool:
            passed_ms = (monotonic() - began) * 1000
            backup = self.status()["backup"]
            return backup is not None and not backup["catching_up"] and backup["lag_ms"] + 500 < passed_ms

        eventually("the backup has caught up", has_caught_up)
        return datetime.now(UTC).isoformat()

    def records(self, *flags: str) -> list[dict[str, object]]:
        return [json.loads(line) for line in self.do("read", "--json", *flags).splitlines()]

    def lose_cluster_and_restore(self, *arguments: str) -> str:
        self.do("down")
        for folder in list(self.cluster.dir.glob("**/loop-*")):
            shutil.rmtree(folder)
        said = self.do("restore", *arguments, "--take-over")
        self.assertEqual(list(self.cluster.dir.glob("**/metalog-download")), [])
        self.do("up")
        return said


class InAFolder(ContinuousCase):
    def test_the_command_follows_the_log_and_sweeps(self) -> None:
        self.start_cluster()
        folder = self.scratch / "backup"
        self.do("append", "ann", "1 Park Row")
        self.do("append", "bob", "2 Mill Lane")
        command = [METALOG, "backup", folder, "--follow", "--sweep", "1s", "--dir", self.cluster.dir]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as follower:
            try:
                assert follower.stdout is not None
                self.assertIn("is up to date", follower.stdout.readline())
                self.assertIn("The backup is sound", self.do("restore", str(folder), "--check"))
                self.assertTrue(files_with(folder, b"Park Row"))
                self.do("erase", "ann")
                eventually("it is swept", lambda: not files_with(folder, b"Park Row"))
            finally:
                follower.kill()
        self.assertIn("holds a continuous backup", self.refusal("backup", str(folder)))
        self.assertIn("no whole point that is so early", self.refusal("restore", str(folder), "--at", "1h"))
        self.lose_cluster_and_restore(str(folder), "--upto", "2")
        self.assertIn("trimmed", self.refusal("read", "ann", "--after", "0"))
        self.assertIn("Mill Lane", self.do("read", "bob"))

    def test_a_build_without_the_plugin_says_so(self) -> None:
        (self.scratch / "bin").mkdir()
        command = [shutil.copy(METALOG, self.scratch / "bin"), "restore", "s3://bucket/log", "--check"]
        keys = {
            "AWS_ACCESS_KEY_ID": "none",
            "AWS_SECRET_ACCESS_KEY": "none",
            "AWS_EC2_METADATA_DISABLED": "true",
        }
        command += ["--s3-endpoint", "http://127.0.0.1:1"]
        result = subprocess.run(command, capture_output=True, text=True, env=os.environ | keys, check=False)
        self.assertIn("this build of metalog lacks S3", result.stderr)


@unittest.skipUnless(HAS_S3 and WEED.exists(), "S3 and its test server need micromamba")
class InS3(ContinuousCase):
    @classmethod
    def setUpClass(cls) -> None:
        cls.store = Seaweed()
        cls.addClassCleanup(cls.store.close)
        cls.enterClassContext(mock.patch.dict(os.environ, cls.store.environment(), clear=True))
        cls.store.make_bucket("plain")

    def test_a_lost_cluster_comes_back_from_before_a_mistaken_trim(self) -> None:
        url = "s3://plain/lost/cluster"
        self.start_cluster("--set", f"backup.url={url}")
        with self.load():
            victim = next(node for node in self.healthy_nodes().values() if node["role"] == "storage")
            self.stop(victim, signal.SIGKILL)
            self.await_appends()
            self.await_backup()
            self.do("up")
        first = self.do("append", "orders", "first").strip()
        for number in range(5):
            self.do("append", f"order/{number}", "paid")
        before_trim = self.await_backup()
        kept = self.records("--after", first)
        eventually(
            "the leader has the metric", lambda: metric(self.leader(), "backup_lag_seconds") is not None
        )
        self.do("trim", "--before", str(int(self.do("tail")) + 1))
        self.do("erase", "order/0", "--wait")

        said = self.lose_cluster_and_restore(url, "--at", before_trim)
        self.assertIn("Erasures since this point that stay in force: 1.", said)
        restored = self.records("--after", first)
        self.assertEqual(
            [(record["seq"], record["tag"]) for record in restored],
            [(record["seq"], record["tag"]) for record in kept],
        )
        self.assertEqual(restored[1:], kept[1:])
        self.assertEqual(restored[0]["id"], "$erased")
        self.await_backup()
        self.assertRegex(self.do("restore", url, "--check"), r"This is point 2\.")

    def test_large_objects_go_with_a_crc_that_the_store_checks(self) -> None:
        url = "s3://plain/large"
        self.start_cluster("--set", f"backup.url={url}")
        for number in range(3):  # Each takes two chunks of a put.
            command = [str(METALOG), "append", "--dir", str(self.cluster.dir), f"scan/{number}"]
            subprocess.run(command, input=os.urandom(2**19).hex(), text=True, capture_output=True, check=True)
        kept = self.records()
        self.await_backup()
        self.assertIn(
            "checksum", (self.store.dir / "log").read_text(), "it has refused the probe's wrong one"
        )
        self.assertNotIn(b"probes/", self.store.call("GET", "plain?list-type=2&prefix=large").stdout)
        self.lose_cluster_and_restore(url)
        self.assertTrue(self.records() == kept)

    def test_a_sweep_leaves_no_old_version(self) -> None:
        self.store.make_bucket("versions", versioned=True)
        self.start_cluster("--set", "backup.url=s3://versions", "--set", "backup.sweep=1s")
        self.do("append", "ann", "1 Park Row")
        self.await_backup()

        def is_in_some_version() -> bool:
            listing = self.store.call("GET", "versions?versions=").stdout.decode()
            versions = re.findall(r"<Version><Key>(.*?)</Key><VersionId>(.*?)</VersionId>", listing)
            self.assertTrue(versions)
            return any(
                b"Park Row" in self.store.call("GET", f"versions/{key}?versionId={version}").stdout
                for key, version in versions
            )

        self.assertTrue(is_in_some_version())
        self.do("erase", "ann", "--wait")
        eventually("the sweep has ended", lambda: self.status()["backup"]["unswept_erasures"] == 0)
        eventually("no version has it", lambda: not is_in_some_version())

    def test_each_mistake_is_named_and_no_secret_shows(self) -> None:
        def refusal(url: str, **environment: str) -> str:
            command = [METALOG, "restore", url, "--check"]
            result = subprocess.run(
                command,
                capture_output=True,
                text=True,
                env=os.environ | environment,
                timeout=PATIENCE_S,
                check=False,
            )
            self.assertGreater(result.returncode, 0, result)
            self.assertNotIn(SECRET_KEY, result.stdout + result.stderr)
            return result.stderr

        self.assertIn(
            "the secret key is wrong", refusal("s3://plain", AWS_SECRET_ACCESS_KEY=SECRET_KEY + "2")
        )
        self.assertIn("doesn't know this access key", refusal("s3://plain", AWS_ACCESS_KEY_ID="other"))
        self.assertIn("no such bucket", refusal("s3://missing"))
        self.assertIn("holds no continuous backup", refusal("s3://plain/empty"))
        self.assertIn(
            "with no path or password",
            refusal("s3://plain", AWS_ENDPOINT_URL=f"http://a:{SECRET_KEY}@127.0.0.1"),
        )
        self.assertIn("it must be s3://BUCKET", refusal(f"s3://a:{SECRET_KEY}@plain"))

    def test_the_cluster_serves_and_stops_while_the_store_is_away(self) -> None:
        self.start_cluster(
            "--set",
            "backup.url=s3://plain/away",
            "--set",
            f"backup.endpoint=http://127.0.0.1:{free_ports(1)[0]}",
        )
        self.do("append", "orders", "first")
        self.do("trim", "--before", "2")
        status = self.await_status(
            "it names the cause", lambda status: "refused" in (status["backup"]["problem"] or "")
        )
        self.assertIn("the backup is held up", status["problems"][0])
