"""`metalog backup` and `metalog restore`, on real clusters."""

import fcntl
import json
import os
import shutil
import signal
import subprocess
import tempfile
import unittest
from base64 import b64decode
from pathlib import Path
from typing import Any

from local_cluster import METALOG, files_with
from operator_case import OperatorCase
from secure_cluster import SecureCluster
from watching import PATIENCE_S, eventually, pause

SMALL = ["--set", "storage.segment=1MiB", "--set", "storage.recent=8MiB", "--set", "sequencer.file=1MiB"]


def metalog(*arguments: object, **environment: str) -> subprocess.CompletedProcess[str]:
    command = [METALOG, *map(str, arguments)]
    return subprocess.run(
        command, capture_output=True, text=True, timeout=PATIENCE_S, check=False, env=os.environ | environment
    )


class Backup(OperatorCase):
    def setUp(self) -> None:
        self.scratch = Path(tempfile.mkdtemp(prefix="metalog-"))
        self.addCleanup(shutil.rmtree, self.scratch)
        self.folder = self.scratch / "backup"
        self.other = self.scratch / "other"
        self.addCleanup(metalog, "down", "--dir", self.other)

    def succeed(self, *arguments: object, **environment: str) -> str:
        result = metalog(*arguments, **environment)
        self.assertEqual(result.returncode, 0, result)
        return result.stdout

    def refuse(self, reason: str, *arguments: object, **environment: str) -> None:
        result = metalog(*arguments, **environment)
        self.assertEqual(result.returncode, 1, result)
        self.assertIn(reason, result.stderr)

    def back_up(self) -> int:
        """Returns the last record of the cut."""
        return int(self.do("backup", str(self.folder)).split("through record ")[1].split(".")[0])

    def records(self, cluster: Path, *flags: object) -> list[dict[str, Any]]:
        lines = self.succeed("read", "--json", "--dir", cluster, *flags).splitlines()
        return [json.loads(line) for line in lines]

    def test_one_taken_under_load_and_faults_restores_to_another_shape(self) -> None:
        self.start_cluster()
        with self.load():
            self.back_up()
            nodes = self.healthy_nodes()
            acknowledged = int(self.do("tail"))
            self.stop(nodes["storage0"], signal.SIGKILL)
            os.kill(self.cluster.nodes("sequencer")[0]["pid"], signal.SIGKILL)
            cut = self.back_up()
            self.do("up")
        self.assertGreaterEqual(cut, acknowledged)
        self.assertIn(f"through record {cut},", self.succeed("restore", self.folder, "--check"))
        self.succeed("restore", self.folder, "--dir", self.other, "--storage=4", "--storage-loops=2", *SMALL)
        self.succeed("up", "--dir", self.other)
        original = self.records(self.cluster.dir, "--upto", cut)
        self.assertEqual(len(original), cut)
        self.assertEqual(self.records(self.other), original)
        for tag in sorted({tag for record in original for tag in record["also"]})[:10]:
            self.assertEqual(
                self.records(self.other, tag), self.records(self.cluster.dir, tag, "--upto", cut)
            )

    def test_a_restore_in_place_keeps_the_old_data_and_tells_a_reader(self) -> None:
        self.start_cluster()
        self.do("append", "gone", "trimmed")
        self.do("append", "parcel", "kept", "--id", "first")
        self.do("trim", "--before", "2")
        self.back_up()
        self.do("append", "parcel", "lost")
        self.assertIn("metalog down", self.refusal("restore", str(self.folder)))
        follow = [METALOG, "read", "parcel", "--follow", "--dir", self.cluster.dir, "--timeout", "100"]
        with subprocess.Popen(follow, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as reader:
            try:
                assert reader.stdout
                self.assertIn("lost", reader.stdout.readline() + reader.stdout.readline())
                self.do("down")
                self.assertIn("storage0/replaced-1", self.do("restore", str(self.folder)))
                self.do("up")
                self.assertIn("restored", reader.communicate(timeout=PATIENCE_S)[1])
            finally:
                reader.kill()
        self.assertTrue((self.cluster.dir / "storage0/replaced-1/loop-0/anchor").exists())
        self.assertIn("trimmed", self.refusal("read", "gone"))
        self.assertIn("2", self.do("append", "parcel", "kept", "--id", "first"))
        self.do("append", "parcel", "new", "--if-last", "2")
        self.assertEqual(
            [b64decode(record["data"]) for record in self.records(self.cluster.dir, "parcel")],
            [b"kept", b"new"],
        )
        self.assertEqual(self.back_up(), 3)

    def test_an_erasure_is_not_called_purged_while_a_node_keeps_its_data_from_before_a_restore(self) -> None:
        self.start_cluster()
        self.do("append", "person", "1 High Street")
        self.back_up()
        for command in (["down"], ["restore", str(self.folder)], ["up"], ["erase", "person"]):
            self.do(*command)
        *others, last = self.cluster.dir.glob("storage*/replaced-1")
        for folder in others:
            shutil.rmtree(folder)
        eventually(
            "it says why", lambda: "replaced-" in self.refusal("erase", "person", "--wait", "--timeout=1")
        )
        self.assertTrue(files_with(last, b"1 High Street"))
        shutil.rmtree(last)
        self.do("erase", "person", "--wait")
        self.assertEqual(files_with(self.cluster.dir, b"1 High Street"), [])

    def test_a_restore_in_place_repeats_later_erasures_and_one_elsewhere_warns(self) -> None:
        self.start_cluster()
        self.do("append", "person", "1 High Street")
        self.back_up()
        self.do("erase", "person")
        self.do("down")
        for _ in range(2):
            said = self.do("restore", str(self.folder))
            self.assertIn("stay in force: 1.", said)
            self.assertNotIn("erase those tags again", said)
        self.do("up")
        self.assertIn("erased", self.refusal("read", "person"))
        self.assertIn(
            "erase those tags again", self.succeed("restore", self.folder, "--dir", self.other, *SMALL)
        )

    def test_held_records_that_the_log_has_freed_are_restored(self) -> None:
        self.start_cluster()
        self.do("append", "account", "+10", "--hold")
        self.do("append", "transfer", "+5", "--also", "account")
        self.do("bench", "--seconds", "0.5", "--functions", "50", "--warmup", "0")
        self.do("trim", "--before", str(int(self.do("tail")) + 1))
        # Replicas carry the records once the log has grown, or has been idle for long.
        eventually(
            "the held file is copied",
            lambda: (
                self.do("bench", "--seconds", "0.5", "--functions", "200", "--warmup", "0")
                and len(list(self.cluster.dir.glob("storage*/loop-0/held-*"))) == 3
            ),
        )
        self.back_up()
        self.succeed("restore", self.folder, "--dir", self.other, *SMALL)
        self.succeed("up", "--dir", self.other)
        self.assertEqual(len(self.records(self.other, "account")), 2)
        self.assertEqual(self.records(self.other, "account"), self.records(self.cluster.dir, "account"))
        self.assertIn("account", self.succeed("held", "--dir", self.other))

    def test_each_host_restores_its_own_nodes_and_needs_the_backups_id(self) -> None:
        self.start_cluster()
        self.do("append", "parcel", "kept")
        self.back_up()
        self.succeed("up", "--dir", self.other, "--shards", "4", "--storage", "4", *SMALL)
        self.succeed("down", "--dir", self.other)
        config = self.other / "cluster.toml"
        own, wanted = (
            next(line for line in file.read_text().splitlines() if line.startswith("id ="))
            for file in (config, self.cluster.dir / "cluster.toml")
        )
        self.refuse(wanted, "restore", self.folder, "--config", config)
        config.write_text(config.read_text().replace(own, wanted))
        restore = ["restore", self.folder, "--config", config, "--name"]
        begun = self.succeed(*restore, "sequencer0,storage0").split("--join ")[1].split()[0]
        mistyped = f"{int(begun, 16) ^ 0x100:016x}"
        self.refuse("wasn't begun with this backup", *restore, "storage1", "--join", mistyped)
        self.refuse("by another release", *restore, "storage1", "--join", mistyped)
        self.assertIn("16 hexadecimal digits", metalog(*restore, "storage1", "--join", begun[1:]).stderr)
        self.assertEqual(list(self.other.glob("storage1/re*")), [])
        for names in ("sequencer1,storage1", "sequencer2,storage2", "storage3"):
            self.succeed(*restore, names, "--join", begun)
        self.succeed("up", "--dir", self.other)
        self.assertIn(f"Last restore: {begun}.", self.succeed("status", "--dir", self.other))
        self.assertEqual(self.records(self.other), self.records(self.cluster.dir))
        self.refuse("is running", "restore", self.folder, "--config", config)

    def test_a_damaged_or_unfinished_one_is_refused_and_changes_nothing(self) -> None:
        self.start_cluster()
        for _ in range(4):
            self.do("append", "parcel", "x" * 100_000)
        command = [METALOG, "backup", self.folder, "--dir", self.cluster.dir, "--rate", "64KiB"]
        with subprocess.Popen(command) as slow:
            try:
                eventually("it has begun", lambda: list(self.folder.glob("*piece")))
                self.assertIn("in use", self.refusal("backup", str(self.folder)))
            finally:
                slow.kill()
        self.refuse("no finished backup", "restore", self.folder, "--dir", self.other)
        self.back_up()
        (piece,) = self.folder.glob("*piece")
        piece.write_bytes(piece.read_bytes().replace(b"xx", b"xy", 1))
        self.refuse("damaged", "restore", self.folder, "--check")
        self.refuse("damaged", "restore", self.folder, "--dir", self.other, *SMALL)
        self.assertFalse((self.other / "cluster.toml").exists())
        self.do("append", "parcel", "later")
        self.do("down")
        self.assertIn("damaged", self.refusal("restore", str(self.folder)))
        self.do("up")
        self.assertEqual(self.back_up(), 5)

        # A stopped cluster with another ID takes the backup's.
        self.succeed("up", "--dir", self.other, *SMALL)
        self.succeed("down", "--dir", self.other)
        (self.other / "storage0/restoring").mkdir()
        self.refuse("is unfinished", "node", "--config", self.other / "cluster.toml", "--name", "storage0")
        self.succeed("restore", self.folder, "--dir", self.other)
        self.succeed("up", "--dir", self.other)
        self.assertEqual(self.records(self.other), self.records(self.cluster.dir))

    def test_another_hosts_lock_keeps_a_backup_out_but_no_restore(self) -> None:
        self.start_cluster()
        self.back_up()
        with (self.folder / "metalog.lock").open("w") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            self.assertIn("in use", self.refusal("backup", str(self.folder)))
            self.succeed("restore", self.folder, "--check")

    def test_a_reader_that_a_newer_backup_overtakes_does_not_call_the_folder_damaged(self) -> None:
        self.start_cluster()
        self.do("append", "person", "address")
        self.back_up()
        (piece,) = self.folder.glob("*piece")
        self.do("erase", "person")
        # A lease on the piece makes whoever opens it wait.
        previous = signal.signal(signal.SIGIO, signal.SIG_IGN)
        self.addCleanup(signal.signal, signal.SIGIO, previous)
        with piece.open("r+") as leased:
            fcntl.fcntl(leased, fcntl.F_SETLEASE, fcntl.F_WRLCK)
            reader = subprocess.Popen(
                [METALOG, "restore", self.folder, "--check"], stderr=subprocess.PIPE, text=True
            )
            self.addCleanup(reader.kill)
            eventually("it reads", lambda: fcntl.fcntl(leased, fcntl.F_GETLEASE) != fcntl.F_WRLCK)
            pause(reader.pid)
        self.back_up()
        reader.send_signal(signal.SIGCONT)
        self.assertIn("a newer backup has replaced", reader.communicate(timeout=PATIENCE_S)[1])

    @unittest.skipUnless(os.geteuid() == 0, "it changes owners")
    def test_a_restore_by_root_leaves_the_data_to_the_owner_of_the_nodes_folders(self) -> None:
        self.start_cluster()
        self.do("append", "parcel", "kept")
        self.back_up()
        self.do("down")
        shutil.rmtree(self.cluster.dir / "storage0")
        subprocess.run(["chown", "-R", "4321:8765", self.cluster.dir], check=True)
        self.succeed("restore", self.folder, "--config", self.cluster.dir / "cluster.toml")
        self.assertTrue((self.cluster.dir / "storage0/loop-0/anchor").exists())
        owners = {(each.lstat().st_uid, each.lstat().st_gid) for each in self.cluster.dir.rglob("*")}
        self.assertEqual(owners, {(4321, 8765)})

    def test_a_restore_of_another_clusters_backup_keeps_the_configuration_private(self) -> None:
        self.start_cluster()
        self.do("append", "parcel", "scanned")
        self.back_up()
        self.succeed("up", "--dir", self.other, *SMALL)
        self.succeed("down", "--dir", self.other)
        (self.other / "cluster.toml").chmod(0o600)
        self.succeed("restore", self.folder, "--dir", self.other)
        self.assertEqual(
            [file.stat().st_mode & 0o777 for file in self.other.glob("cluster.toml*")], [0o600] * 2
        )

    def test_it_needs_the_secret_of_a_cluster_that_has_one(self) -> None:
        cluster = SecureCluster("--shards", "2", *SMALL)
        self.addCleanup(cluster.close)
        token = cluster.token("--all")
        cluster.run("append", "parcel", "private", "--token", token)
        endpoint = "tls://" + cluster.nodes("engine")[0]["address"]
        self.refuse("--secret-file", "backup", self.folder, METALOG_ENDPOINT=endpoint, METALOG_TOKEN=token)
        wrong = self.scratch / "wrong.secret"
        self.succeed("secret", wrong)
        self.refuse("secret", "backup", self.folder, "--endpoint", endpoint, "--secret-file", wrong)
        self.assertFalse(self.folder.exists())
        for flags in (["--endpoint", endpoint, "--secret-file", cluster.secret], ["--dir", cluster.dir]):
            self.assertIn("through record 1.", self.succeed("backup", self.folder, *flags))
