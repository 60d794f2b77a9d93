"""A restore gives numbers out again. Every kind of client that has seen the old ones must be told."""

import json
import shutil
import signal
import subprocess
import unittest
import urllib.error
import urllib.request

from local_cluster import METALOG, LocalCluster
from test_conformance import COMMANDS, Driver
from watching import PATIENCE_S, fetch, pause


class Restore(unittest.TestCase):
    def setUp(self):
        self.cluster = LocalCluster(
            "--shards", "2", "--set", "storage.segment=1MiB", "--set", "sequencer.file=1MiB"
        )
        self.addCleanup(self.cluster.close)
        self.engine = self.cluster.nodes("engine")[0]
        self.folders = [
            node["dir"] for node in self.cluster.nodes() if node["role"] in ("sequencer", "storage")
        ]
        self.append("kept", 3)
        self.cluster.run("down")
        for folder in self.folders:
            shutil.copytree(folder, f"{folder}.backup")
        self.cluster.run("up")
        self.append("lost", 3)

    def append(self, data, count):
        for _ in range(count):
            self.cluster.run("append", "parcel", data)

    def restart(self):
        self.cluster.run("down")
        self.cluster.run("up")

    def restore(self, new_records=3):
        self.cluster.run("down")
        for folder in self.folders:
            shutil.rmtree(folder)
            shutil.copytree(f"{folder}.backup", folder)
        self.cluster.run("up")
        self.append("new", new_records)

    def test_the_sdks_fail_after_a_restore_and_not_after_a_restart(self):
        drivers = [Driver(kind) for kind in COMMANDS]
        for driver in drivers:
            self.addCleanup(driver.close)

        def call(driver, **what):
            options = {"endpoints": [self.engine["address"]]}
            return driver.result(driver.start({"tag": "parcel", "client": options, **what}))

        for _ in range(2):
            self.assertEqual([call(driver, do="latest")["seq"] for driver in drivers], [6] * len(drivers))
            self.restart()
        self.restore()
        for driver in drivers:
            self.assertEqual(call(driver, do="append", data="stale", if_last=6).get("error"), "restored")
            refusal = call(driver, do="latest")
            self.assertEqual((refusal.get("error"), refusal.get("retry")), ("restored", False))
        self.assertEqual(self.cluster.run("tail"), "6\n")

    def test_every_number_in_an_answer_counts_as_seen(self):
        drivers = [Driver(kind) for kind in COMMANDS]
        for driver in drivers:
            self.addCleanup(driver.close)

        def call(driver, **what):
            return driver.result(driver.start({"client": {"endpoints": [self.engine["address"]]}, **what}))

        def mark_of(target, body=None):
            opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
            with opener.open(f"{self.engine['http']}/v1/{target}", body) as response:
                return int(response.headers["Metalog-Mark"].partition("-")[2]), json.load(response)

        self.restore(new_records=0)
        self.assertEqual([call(driver, do="tail") for driver in drivers], [3] * len(drivers))
        for _ in range(16):  # Each of the HTTP server's threads has a mark of its own.
            mark_of("tail")
        self.cluster.run("append", "kept", "lost", "--hold")
        self.assertEqual([call(driver, do="held", prefix="kept")[0]["first"] for driver in drivers], [4] * 3)
        page = {"cursor": None, "tags": []}
        while not page["tags"]:
            mark, page = mark_of("held?prefix=kept" + (f"&cursor={page['cursor']}" if page["cursor"] else ""))
        self.assertEqual(mark, 4)
        self.append("lost", 1)
        self.assertEqual(mark_of("erase?tag=parcel&upto=5", b"")[0], 5)
        self.restore()
        for driver in drivers:
            self.assertEqual(call(driver, do="release", tag="kept", before=5).get("error"), "restored")

    def test_workflows_go_on_with_the_same_client(self):
        """They keep no numbers between runs. The client's user may."""
        drivers = {kind: Driver(kind) for kind in COMMANDS}
        for driver in drivers.values():
            self.addCleanup(driver.close)

        def call(kind, **what):
            options = {"endpoints": [self.engine["address"]]}
            return drivers[kind].result(drivers[kind].start({"client": options, **what}))

        for kind in drivers:
            call(kind, do="latest")
        self.restore()
        for kind in drivers:
            errors = [
                call(kind, do="workflow", id=kind, script=[{"step": "a"}]).get("error") for _ in range(2)
            ]
            self.assertEqual(errors, ["restored", None])
            self.assertEqual(call(kind, do="latest").get("error"), "restored")

    def test_a_follower_that_was_paused_skips_nothing_silently(self):
        command = [METALOG, "read", "parcel", "--follow", "--dir", str(self.cluster.dir)]
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as follower:
            try:
                self.restart()
                self.append("lost", 1)
                self.assertEqual([follower.stdout.readline().split()[0] for _ in range(7)], list("1234567"))
                pause(follower.pid)
                self.restore()
                self.append("new", 5)
                follower.send_signal(signal.SIGCONT)
                output, errors = follower.communicate(timeout=PATIENCE_S)
            finally:
                follower.kill()
        self.assertEqual(output, "")
        self.assertIn("restored: the log was restored", errors)
        self.assertEqual(follower.returncode, 1)

    def test_an_http_caller_can_show_its_mark(self):
        url = self.engine["http"]
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(f"{url}/v1/tail") as response:
            mark = response.headers["Metalog-Mark"]
        self.restart()
        self.assertEqual(fetch(f"{url}/v1/tail?mark={mark}"), (200, '{"seq":6}'))
        self.restore()
        status, body = fetch(f"{url}/v1/records?tag=parcel&after=6&mark={mark}")
        self.assertEqual((status, json.loads(body)["error"]), (412, "restored"))
        self.append("new", 5)
        for call in ("erase?tag=parcel", "release?tag=parcel", "trim?before=7", "workflows/cancel?id=parcel"):
            with self.assertRaises(urllib.error.HTTPError, msg=call) as refused:
                opener.open(f"{url}/v1/{call}&upto=6&mark={mark}", b"")
            with refused.exception as error:
                self.assertEqual(error.code, 412, call)
        self.assertEqual(fetch(f"{url}/v1/records?tag=parcel")[0], 200)
        for malformed in ("7", "0-0", "7-", "-7", "7-7-7", "x", "7-99999999999999999999"):
            self.assertEqual(fetch(f"{url}/v1/tail?mark={malformed}")[0], 400, malformed)
