"""A request of each client is held up on its way, while the log moves on."""

import os
import signal
import struct
import subprocess
import time
import unittest

import metalog
from gate import Gate
from local_cluster import METALOG, LocalCluster
from metalog import request
from test_conformance import COMMANDS, Driver
from watching import PATIENCE_S, eventually

READ, TRIM, ADMIN, RESUME, INCARNATION = 5, 7, 8, 14, 15


class Sdk:
    def __init__(self, kind):
        self.name, self._driver = kind, Driver(kind)
        self.close = self._driver.close

    def start(self, endpoint, timeout=PATIENCE_S, **call):
        """Returns a function that waits for the error's code and outcome, or else None."""
        options = {"endpoints": [endpoint], "silence_limit": PATIENCE_S}
        number = self._driver.start({"client": options, "timeout": timeout, **call})

        def failure():
            result = self._driver.result(number)
            return (
                (result["error"], result["outcome"])
                if isinstance(result, dict) and "error" in result
                else None
            )

        return failure


class CommandLine:
    """It stands for the C++ client too."""

    name = "cli"

    def start(self, endpoint, do, tag=None, data=None, timeout=PATIENCE_S, **options):
        words = [
            METALOG,
            do,
            *filter(None, [tag, data]),
            f"--endpoint={endpoint}",
            f"--timeout={timeout}",
        ]
        words += [f"--{name}" if value is True else f"--{name}={value}" for name, value in options.items()]
        process = subprocess.Popen(words, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)

        def failure():
            error = process.communicate()[1].strip()
            in_doubt = error.endswith("(it may or may not have taken effect)")
            return (error.split(": ")[1], "unknown" if in_doubt else "not_applied") if error else None

        return failure

    def close(self):
        pass


class LateCalls(unittest.TestCase):
    def setUp(self):
        self.cluster = LocalCluster("--engines", "1", "--shards", "1")
        self.addCleanup(self.cluster.close)
        self.engine = self.cluster.nodes("engine")[0]["address"]
        self.log = self.enterContext(metalog.Client(self.engine, timeout=PATIENCE_S))

    def for_each_client(self, check, stops):
        for caller in [*map(Sdk, COMMANDS), CommandLine()]:
            self.addCleanup(caller.close)
            gate = Gate(self.engine, stops)
            self.addCleanup(gate.close)
            with self.subTest(caller.name):
                check(caller, gate, caller.name)

    def is_held(self, tag):
        return any(held.tag == tag for held in self.log.held(tag))

    def test_a_releasing_append_whose_call_has_failed_ends_no_later_hold(self):
        def check(caller, gate, tag):
            self.log.append(tag, b"", hold=True)
            timeout = 0.5
            while not gate.held():  # On a slow machine, the call may end before it has sent its record.
                call = caller.start(
                    gate.endpoint, do="append", tag=tag, data="last", release=True, timeout=timeout
                )
                self.assertEqual(call()[0], "unavailable")
                timeout *= 2
            later = self.log.append(tag, b"", hold=True).seq
            gate.open()
            gate.await_answers()
            self.log.trim(self.log.tail() + 1)
            self.assertIn(later, [record.seq for record in self.log.records(tag)])

        self.for_each_client(check, lambda message: b"last" in message)

    def test_a_releasing_append_that_a_hold_overtakes_goes_on(self):
        def check(caller, gate, tag):
            call = caller.start(gate.endpoint, do="append", tag=tag, data="last", release=True)
            gate.await_held()
            self.log.append(tag, b"", hold=True)
            gate.open()
            self.assertIsNone(call())
            self.assertEqual((self.log.latest(tag).data, self.is_held(tag)), (b"last", False))

        self.for_each_client(check, lambda message: b"last" in message)

    def test_an_erase_or_a_release_with_upto_spares_what_is_later(self):
        def check(caller, gate, tag):
            old, new = (self.log.append(tag, b"address", hold=True).seq for _ in range(2))
            for verb in "erase", "release":
                self.assertIsNone(caller.start(gate.endpoint, do=verb, tag=tag, upto=old)())
            self.assertEqual([self.log.by_seq(seq).data for seq in (old, new)], [b"", b"address"])
            self.assertTrue(self.is_held(tag))

        self.for_each_client(check, lambda _: False)

    def test_a_gather_is_dated_before_it_sends_anything_else(self):
        gate = Gate(self.engine)
        self.addCleanup(gate.close)
        with metalog.Client(gate.endpoint, timeout=PATIENCE_S) as client:
            client.gather([*(request.append("t", b"new") for _ in range(2000)), request.erase("t")])
        self.assertEqual({record.data for record in self.log.records()}, {b"new"})

    def test_a_repeat_that_a_trim_overtakes_makes_no_second_record(self):
        def check(caller, gate, tag):
            first = self.log.append(tag, "charge", id="once").seq
            call = caller.start(gate.endpoint, do="append", tag=tag, data="charge", id="once")
            gate.await_held()
            self.log.trim(first + 1)
            gate.open()
            self.assertEqual(call()[0], "trimmed")
            self.assertEqual(self.log.tail(), first)

        self.for_each_client(check, lambda message: b"charge" in message)

    def test_a_built_append_keeps_its_date_and_its_doubt(self):
        built = request.append("t", b"charge")
        first = self.log.call(built).seq
        self.log.trim(first + 1)
        self.log.append("other", b"")
        with self.assertRaises(metalog.Trimmed) as raised:
            self.log.call(built)
        self.assertEqual((raised.exception.outcome, self.log.tail()), ("unknown", first + 1))

    def test_an_append_with_a_given_date_keeps_it(self):
        since = self.log.call(request.date())
        self.log.trim(self.log.append("t", b"", id="step").seq + 1)
        self.log.tail()
        self.assertEqual((since, self.log.call(request.date())), (1, 2))
        with self.assertRaises(metalog.Trimmed):
            self.log.call(request.append_batch("t", [metalog.Entry(b"", "step")], since=since))

    def test_an_erase_has_one_timeout_for_its_two_requests(self):
        def check(caller, gate, tag):
            call = caller.start(gate.endpoint, do="erase", tag=tag, timeout=1000)
            gate.await_held()
            time.sleep(0.3)
            gate.open()
            self.assertIsNone(call())
            # An attempt says how long the engine may take, which is nearly all that the call has left.
            read, erasure = (next(it for it in gate.passed if it[0] == kind) for kind in (READ, ADMIN))
            self.assertLess(
                int.from_bytes(erasure[9:13], "little"), int.from_bytes(read[9:13], "little") - 200
            )

        self.for_each_client(check, lambda message: message[0] == READ)

    def test_a_wait_that_fails_does_not_deny_its_erasure(self):
        def check(caller, gate, tag):
            def stops(message):
                return message[0] == ADMIN and any(passed[0] == ADMIN for passed in gate.passed)

            gate.stops = stops
            self.log.append(tag, b"address")
            call = caller.start(gate.endpoint, do="erase", tag=tag, wait=True)
            gate.await_held()
            gate.refuse_held()
            self.assertEqual(call(), ("forbidden", "unknown"))

        os.kill(self.cluster.nodes("storage")[0]["pid"], signal.SIGKILL)  # So no purge ends.
        self.for_each_client(check, lambda _: False)

    def test_a_wait_that_fails_does_not_deny_its_trim(self):
        def check(caller, gate, tag):
            def is_trim(message):
                return message[0] in (TRIM, ADMIN)

            gate.stops = lambda message: is_trim(message) and any(map(is_trim, gate.passed))
            before = self.log.append(tag, b"").seq + 1
            call = caller.start(gate.endpoint, do="trim", before=before, forget=True, wait=True)
            gate.await_held()
            gate.refuse_held()
            self.assertEqual(call(), ("forbidden", "unknown"))

        self.for_each_client(check, lambda _: False)

    def test_a_key_that_was_cleared_is_not_denied_if_its_erasure_fails(self):
        def stops(message):
            return message[0] == ADMIN and any(passed[0] == ADMIN for passed in gate.passed)

        metalog.State(self.log, "stock/", lambda _, count: (count, None), initial=0).apply("leeds", 7)
        gate = Gate(self.engine, stops)
        self.addCleanup(gate.close)
        call = CommandLine().start(gate.endpoint, do="erase", tag="stock/leeds", key=True)
        gate.await_held()
        gate.refuse_held()
        self.assertEqual(call(), ("forbidden", "unknown"))

    def test_only_the_wait_of_an_erasure_fails_while_data_from_before_a_restore_is_kept(self):
        def check(caller, _, tag):
            wait = caller.start(self.engine, do="erase", tag=tag, upto=self.log.tail(), wait=True, timeout=2)
            self.assertEqual(wait(), ("unavailable", "unknown"))
            self.assertIsNone(caller.start(self.engine, do="erase", tag=tag, upto=self.log.tail())())

        self.log.append("other", b"")
        backup = str(self.cluster.dir / "backup")
        for words in ("backup", backup), ("down",), ("restore", backup), ("up",):
            self.cluster.run(*words)
        self.for_each_client(check, lambda _: False)

    def test_an_open_connection_is_not_believed_about_a_new_incarnation(self):
        """Its engine has judged only the mark that the connection began with."""

        def check(caller, gate, tag):
            seq = self.log.append(tag, b"").seq
            call = caller.start(gate.endpoint, do="erase", tag=tag)
            gate.await_held()
            gate.stops = lambda _: False
            gate.tell(struct.pack("<BQQQ", INCARNATION, 0, 7, seq + 10))
            eventually("it connects again", lambda: sum(it[0] == RESUME for it in gate.passed) == 2)
            resume = [it for it in gate.passed if it[0] == RESUME][-1]
            self.assertEqual(struct.unpack("<21xQ", resume), (seq,))
            self.assertIsNone(call())

        self.for_each_client(check, lambda message: message[0] == ADMIN)
