"""The secret is changed as docs/security.md says, while clients work over TLS."""

import os
import re
import subprocess
import threading
import unittest
from contextlib import ExitStack

from local_cluster import METALOG
from secure_cluster import SecureCluster, metalog
from watching import PATIENCE_S, eventually, metrics


class Secret(unittest.TestCase):
    def setUp(self):
        self.cluster = SecureCluster("--engines", "2", "--shards", "4")
        self.addCleanup(self.cluster.close)
        self.nodes = self.cluster.nodes()
        self.endpoints = ",".join("tls://" + node["address"] for node in self.cluster.nodes("engine"))
        self.calls = 0
        self.failures = []

    def credentials(self, name):
        token = self.cluster.token("--all")
        return ["--endpoint", self.endpoints, "--ca", self.cluster.authority(name), "--token", token]

    def attempt(self, *arguments, **variables):
        return subprocess.run(
            [METALOG, *arguments], capture_output=True, text=True, env=os.environ | variables, check=False
        )

    def change_secret(self, flag):
        advice = metalog("secret", self.cluster.secret, flag)
        fingerprint = int(re.findall(r"fingerprint (\d+)", advice)[0])
        for node in self.nodes:
            eventually(
                f"{node['name']} has taken {flag}",
                lambda url=node["http"]: metrics([url])["secrets_fingerprint"] == fingerprint,
            )
        return fingerprint

    def take_step(self, flag):
        self.change_secret(flag)
        self.await_calls()

    def await_calls(self):
        goal = self.calls + 10
        eventually("more calls have ended", lambda: self.calls >= goal)

    def start_load(self, name):
        """One client stays connected, and others come and go. Closing the result stops them."""
        flags = self.credentials(name + ".pem")
        stop = threading.Event()

        def come_and_go():
            while not stop.is_set():
                result = self.attempt("append", name, "data", *flags)
                self.failures += [result.stderr] if result.returncode else []
                self.calls += 1

        load = ExitStack()
        self.addCleanup(load.close)
        history = self.cluster.dir / f"{name}.history"
        command = [METALOG, "record", history, "--seconds", "1e6", "--rate", "300", "--seed", "1", *flags]
        recorder = subprocess.Popen(command, stdout=subprocess.DEVNULL)
        load.callback(lambda: self.assertEqual(recorder.wait(PATIENCE_S), 0))
        load.callback(recorder.terminate)
        thread = threading.Thread(target=come_and_go)
        thread.start()
        load.callback(thread.join)
        load.callback(stop.set)
        self.await_calls()
        return load, flags

    def test_it_changes_under_load_and_revokes_the_old_tokens(self):
        old_load, old_flags = self.start_load("old")
        follow = [METALOG, "read", "awaited", "--follow", *old_flags]
        follower = subprocess.Popen(follow, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        self.addCleanup(follower.kill)
        self.take_step("--add")
        new_load, new_flags = self.start_load("new")
        old_load.close()
        self.take_step("--promote")
        self.take_step("--retire")
        self.assertEqual(self.attempt("append", "awaited", "too late", *new_flags).returncode, 0)
        new_load.close()

        self.assertEqual(self.failures, [])
        metalog("check", "--partial", "--no-past", *self.cluster.dir.glob("*.history"))
        output, complaint = follower.communicate(timeout=PATIENCE_S)
        self.assertEqual(output, "")
        self.assertIn("revoked", complaint)
        self.assertIn("revoked", self.attempt("tail", *new_flags[:-1], old_flags[-1]).stderr)
        self.assertEqual([node["pid"] for node in self.cluster.nodes()], [node["pid"] for node in self.nodes])
        self.cluster.run("down")
        self.cluster.run("up")
        self.assertEqual(self.attempt("tail", *new_flags).returncode, 0)

    def test_a_running_backup_follows_the_change(self):
        flags = self.credentials("ca.pem")
        for _ in range(100):  # It would take minutes at this rate.
            metalog("append", "large", "d" * 100_000, *flags)
        folder = self.cluster.dir / "backup"
        command = [METALOG, "backup", folder, "--dir", self.cluster.dir, "--rate", "64KiB"]
        backup = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
        self.addCleanup(backup.communicate)
        self.addCleanup(backup.kill)

        def copied_bytes():
            return sum(piece.stat().st_size for piece in folder.glob("*.metalog-piece"))

        eventually("the backup has begun", lambda: copied_bytes() > 0)
        for flag in ("--add", "--promote", "--retire"):
            fingerprint = self.change_secret(flag)
            lines = (line for line in backup.stderr if "took up" in line)
            self.assertIn(f"fingerprint {fingerprint}", next(lines, "the backup ended"))
        goal = copied_bytes() + 300_000
        eventually("the backup has gone on", lambda: copied_bytes() > goal)

    def test_a_step_out_of_turn_changes_nothing_and_a_step_keeps_the_files_rights(self):
        self.cluster.secret.chmod(0o640)
        before = self.cluster.secret.read_bytes()
        self.assertIn("is --add", self.attempt("secret", self.cluster.secret, "--retire").stderr)
        self.assertEqual(self.cluster.secret.read_bytes(), before)
        metalog("secret", self.cluster.secret, "--add")
        self.assertIn("is --promote", self.attempt("secret", self.cluster.secret, "--add").stderr)
        self.assertEqual(self.cluster.secret.stat().st_mode & 0o777, 0o640)

    def test_flags_beat_their_variables(self):
        _, endpoints, _, authority, _, wide = self.credentials("ca.pem")
        variables = {"METALOG_ENDPOINT": endpoints, "METALOG_CA": authority, "METALOG_TOKEN": wide}
        self.assertEqual(self.attempt("append", "a", "data", **variables).returncode, 0)
        for flags, complaint in (
            (["--token", self.cluster.token("--read", "a")], "may not append"),
            (["--token", ""], "needs a token"),
            (["--ca", str(self.cluster.dir / "missing.pem")], "missing.pem"),
            (["--ca", ""], "CA file"),
            (["--endpoint", "no-port"], "no-port"),
        ):
            with self.subTest(flags):
                self.assertIn(complaint, self.attempt("append", "a", "data", *flags, **variables).stderr)
        self.assertEqual(self.attempt("tail", **variables).stdout, "1\n")
