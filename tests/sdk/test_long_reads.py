"""A trim comes between two requests of a long read, in each client."""

import json
import subprocess
import tempfile
import unittest

import metalog
from gate import Gate
from local_cluster import METALOG, LocalCluster
from test_conformance import COMMANDS, Driver
from watching import PATIENCE_S, eventually, fetch

READ, SCAN, FOLLOW = 5, 24, 25
AFTER, HAS_UPTO, WAIT_MS = slice(13, 21), 21, slice(27, 31)
LARGE = bytes(1 << 20)  # The command line's pages end only by their size.


class LongReads(unittest.TestCase):
    def setUp(self):
        cluster = LocalCluster("--engines", "1", "--shards", "1", "--set", "retention.ids=0")
        self.addCleanup(cluster.close)
        [self.engine] = cluster.nodes("engine")
        self.log = self.enterContext(metalog.Client(self.engine["address"], timeout=PATIENCE_S))

    def start(self, kind, stops, do, **options):
        """Returns its gate, and a function that waits for its error's code or count of records."""
        gate = Gate(self.engine["address"], stops)
        self.addCleanup(gate.close)
        if kind == "cli":
            names = {"tag": "", "prefix": "--prefix=", "take": "--limit="}
            words = [names[name] + str(value) for name, value in options.items() if name in names]
            words += ["--backward"] * options.get("backward", False) + ["--follow"] * (do == "follow")
            command = [
                METALOG,
                "read",
                *words,
                "--json",
                f"--endpoint={gate.endpoint}",
                f"--timeout={PATIENCE_S}",
            ]
            output = self.enterContext(tempfile.TemporaryFile())
            process = self.enterContext(
                subprocess.Popen(command, stdout=output, stderr=subprocess.PIPE, text=True)
            )
            self.addCleanup(process.kill)

            def printed():
                error = process.communicate(timeout=PATIENCE_S)[1]
                output.seek(0)
                return error.split(": ")[1] if process.returncode else len(output.readlines())

            return gate, printed
        driver = Driver(kind)
        self.addCleanup(driver.close)
        client = {"endpoints": [gate.endpoint], "timeout": PATIENCE_S, "silence_limit": PATIENCE_S}
        number = driver.start({"do": do, "client": client, "page_size": 2, **options})

        def result():
            found = driver.result(number)
            return found["error"] if isinstance(found, dict) else len(found)

        return gate, result

    def fill(self, tag, count, data):
        for _ in range(count):
            self.log.append(tag, data)

    def test_a_tag_that_is_forgotten_between_two_pages_does_not_look_complete(self):
        def is_later_page(message):
            return (
                message[0] in (READ, FOLLOW)
                and (message[HAS_UPTO] or any(message[AFTER]))
                and b"history" in message
            )

        for kind in *COMMANDS, "cli":
            self.fill("history", 6, LARGE if kind == "cli" else b"")
            ways = ("records", {}), ("records", {"backward": True}), ("follow", {"take": 6})
            readers = [self.start(kind, is_later_page, do, tag="history", **options) for do, options in ways]
            for gate, _ in readers:
                gate.await_held()
            self.log.trim(self.log.tail() + 1, forget=True)
            for gate, result in readers:
                gate.open()
                self.assertEqual(result(), "trimmed", kind)

    def test_a_follower_that_has_caught_up_is_told_if_a_forgetting_passes_it(self):
        def waits(message):
            return message[0] in (READ, FOLLOW) and not message[HAS_UPTO] and any(message[WAIT_MS])

        # The empty log comes first, where a follower's position is 0.
        for known, missed, outcome in (0, 2, "trimmed"), (1, 2, "trimmed"), (1, 0, 2):
            tag = f"history-{known}-{missed}"
            self.fill(tag, known, b"")
            readers = [
                self.start(kind, waits, "follow", tag=tag, take=known + 1) for kind in (*COMMANDS, "cli")
            ]
            for gate, _ in readers:
                gate.await_held()
            self.fill(tag, missed, b"")
            self.log.trim(self.log.tail() + 1, forget=True)
            self.fill(tag, 1, b"")
            for gate, _ in readers:
                gate.open()
            self.assertEqual([result() for _, result in readers], [outcome] * len(readers))

    def test_nor_does_it_when_a_program_pages_by_hand(self):
        self.fill("history", 4, b"")
        self.log.trim(5, forget=True)
        for kind in COMMANDS:
            driver = Driver(kind)
            self.addCleanup(driver.close)
            client = {"endpoints": [self.engine["address"]], "timeout": PATIENCE_S}
            for page in {"after": 2, "upto": 4}, {"upto": 2, "backward": True}:
                calls = [
                    {"do": "read", "client": client, "tag": tag, **page} for tag in ("history", "unused")
                ]
                errors = [driver.result(driver.start(call)).get("error") for call in calls]
                self.assertEqual(errors, ["trimmed", "trimmed"], kind)

    def test_a_backward_read_may_end_with_an_empty_page(self):
        self.fill("other", 1, b"")
        self.fill("history", 4, b"")
        for kind in COMMANDS:
            self.assertEqual(
                self.start(kind, lambda _: False, "records", tag="history", backward=True)[1](), 4
            )

    def test_nor_does_a_forgotten_tag_look_complete_over_http(self):
        def read(tag, query):
            status, body = fetch(f"{self.engine['http']}/v1/records?tag={tag}&{query}")
            return json.loads(body).get("error", status)

        self.fill("other", 1, b"")
        self.log.append("held", b"", hold=True)
        self.fill("history", 4, b"")
        self.log.trim(7, forget=True)
        for query in "after=4&upto=6", "upto=4&backward=true", "after=4&wait=0.01", "after=4":
            self.assertEqual([read(tag, query) for tag in ("history", "unused")], ["trimmed"] * 2)
        self.assertEqual([read("history", query) for query in ("after=6", "upto=6")], [200] * 2)
        self.assertEqual(read("held", "after=2&upto=6"), 200)

    def test_a_quiet_tags_follower_gets_a_position_that_outlasts_a_forgetting(self):
        self.fill("quiet", 1, b"")
        self.fill("other", 3, b"")
        for kind in COMMANDS:
            driver = Driver(kind)
            self.addCleanup(driver.close)
            client = {"endpoints": [self.engine["address"]], "timeout": PATIENCE_S}
            page = driver.result(
                driver.start({"do": "first_followed_page", "client": client, "tag": "quiet", "after": 1})
            )
            self.assertEqual((page["records"], page["next"]), ([], 4), kind)
        self.log.trim(5, forget=True, wait=True)
        self.assertEqual(next(self.log.follow_pages("quiet", after=4)).records, [])
        self.assertRaises(metalog.Trimmed, next, self.log.follow_pages("quiet", after=1))

    def test_a_follower_of_a_prefix_learns_how_far_it_has_got(self):
        """So it can go on at any engine, after a trim of the records that it has passed over."""
        self.log.append("ship/1", b"")
        readers = [
            self.start(kind, lambda _: False, "follow", prefix="ship/", take=2) for kind in (*COMMANDS, "cli")
        ]

        def has_asked(gate, seq):
            scans = [message for message in gate.passed if message[0] == SCAN]
            self.assertTrue(all(int.from_bytes(scan[WAIT_MS], "little") <= 1000 for scan in scans))
            return any(int.from_bytes(scan[AFTER], "little") == seq for scan in scans)

        def await_scans_after(seq):
            eventually("they scan on", lambda: all(has_asked(gate, seq) for gate, _ in readers))

        await_scans_after(1)
        self.fill("visit", 3, b"")
        await_scans_after(4)
        self.log.trim(5)
        self.log.append("ship/2", b"")
        self.assertEqual([result() for _, result in readers], [2] * len(readers))

    def test_a_page_with_no_room_says_truly_whether_there_is_more(self):
        self.fill("used", 2, b"")
        for backward in False, True:
            pages = [self.log.read(tag, limit=0, backward=backward) for tag in ("used", "unused")]
            self.assertEqual(
                [(page.records, page.upto, page.more) for page in pages], [([], 2, True), ([], 2, False)]
            )
            self.assertEqual(pages[0].next, 2 if backward else 0)
