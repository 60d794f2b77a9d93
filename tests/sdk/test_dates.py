"""A repeat of a trimmed record is refused, and a call whose date is too old gets another."""

import asyncio
import os
import signal
import struct
import time
import unittest
from concurrent.futures import ThreadPoolExecutor

import metalog
from gate import Gate
from local_cluster import LocalCluster
from test_conformance import COMMANDS
from test_late_calls import CommandLine, Sdk
from watching import PATIENCE_S, eventually, metrics, pause

REDATING_S = 9
READ, ERROR, DATED_APPEND = 5, 10, 16
TRIMMED = 5


def is_request(message):
    return message[0] in (READ, DATED_APPEND)


def is_charge(message):
    return b"charge" in message


def is_new(client, tag):
    try:
        return client.latest(tag) is None
    except metalog.Trimmed:
        return False


def too_old(append, trimmed_before):
    """The answer of a shard that no longer knows the trimmed IDs."""
    return struct.pack("<B8sB??QI", ERROR, append[1:9], TRIMMED, False, True, trimmed_before, 3) + b"old"


class WithAWindow(unittest.TestCase):
    window = "1h"

    def setUp(self):
        cluster = LocalCluster("--engines", "2", "--shards", "1", "--set", f"retention.ids={self.window}")
        self.addCleanup(cluster.close)
        self.engine, other = cluster.nodes("engine")
        self.log = self.enterContext(metalog.Client(other["address"], timeout=PATIENCE_S))

    def for_each_client(self, check, stops):
        for caller in [*map(Sdk, COMMANDS), CommandLine()]:
            self.addCleanup(caller.close)
            gate = Gate(self.engine["address"], stops)
            self.addCleanup(gate.close)
            with self.subTest(caller.name):
                check(caller, gate, caller.name)


class Repeats(WithAWindow):
    def resends(self):
        return metrics([self.engine["http"]])["engine_resent_appends_total"]

    def repeat_slowly(self, **options):
        def check(caller, gate, tag):
            first = self.log.append(tag, "charge", id="once").seq
            resends = self.resends()
            call = caller.start(gate.endpoint, do="append", tag=tag, data="charge", id="once", **options)
            gate.await_held()
            self.log.trim(first + 1)
            gate.open()
            code, outcome = call()
            self.assertEqual(code, "trimmed")
            # After a stall the engine sends a second copy, and then can't vouch for both.
            self.assertIn(
                outcome, ["not_applied", "unknown"] if self.resends() > resends else ["not_applied"]
            )
            self.assertEqual(self.log.tail(), first)

        self.for_each_client(check, is_request)

    def test_a_repeat_that_gets_its_date_only_after_a_trim_makes_no_second_record(self):
        self.repeat_slowly()

    def test_nor_does_one_that_first_reads_the_tail(self):
        self.repeat_slowly(release=True)

    def test_a_young_call_that_is_called_too_old_gets_a_new_date(self):
        def check(caller, gate, tag):
            first, attempts = self.log.append(tag, "earlier").seq, []
            gate.open(lambda it: is_charge(it) and not attempts and not attempts.append(it))
            call = caller.start(gate.endpoint, do="append", tag=tag, data="charge", id="once")
            began = time.monotonic()
            gate.await_held()
            self.log.trim(first + 1)
            gate.tell(too_old(attempts[0], first + 1))
            self.assertTrue(call() is None or time.monotonic() - began > REDATING_S)

        self.for_each_client(check, lambda _: False)

    def test_an_older_one_does_not_and_so_repeats_no_record_whose_id_is_gone(self):
        first, calls = self.log.append("order", "earlier").seq, []

        def begin(caller, gate, tag):
            attempts = []  # After a stall, the command connects anew and sends its call again.
            gate.open(lambda it: is_charge(it) and not attempts.append(it))
            calls.append((gate, attempts, caller.start(gate.endpoint, do="append", tag=tag, data="charge")))
            gate.await_held()

        self.for_each_client(begin, lambda _: False)
        self.log.trim(first + 1)
        time.sleep(REDATING_S + 1.5)
        for gate, attempts, _ in calls:
            gate.stops = lambda _: False
            gate.tell(too_old(attempts[-1], first + 1))
        for _, attempts, call in calls:
            self.assertEqual(call(), ("trimmed", "not_applied" if len(attempts) == 1 else "unknown"))
        self.assertEqual(self.log.tail(), first)


class ForgottenTags(WithAWindow):
    window = "100ms"

    def forget(self, seq):
        self.log.trim(seq + 1, forget=True, wait=True)

    def test_a_new_call_that_gets_its_date_only_after_another_trim_is_a_new_append(self):
        def check(caller, gate, tag):
            self.forget(self.log.append(tag, "charge", id="once").seq)
            call = caller.start(gate.endpoint, do="append", tag=tag, data="charge", id="once")
            gate.await_held()
            self.log.trim(self.log.append("other", "").seq + 1)
            gate.open()
            self.assertIsNone(call())

        self.for_each_client(check, is_request)

    def test_so_is_one_right_after_another_clients_forgetting(self):
        def check(caller, gate, tag):
            for _ in range(3):
                self.assertIsNone(caller.start(gate.endpoint, do="append", tag=tag, data="x", id="again")())
                self.forget(self.log.tail())

        self.for_each_client(check, lambda _: False)

    def test_so_is_one_whose_engine_slept_through_the_trim(self):
        def check(caller, gate, tag):
            first = self.log.append(tag, "charge", id="once").seq
            pause(self.engine["pid"])
            try:
                self.forget(first)
                call = caller.start(gate.endpoint, do="append", tag=tag, data="charge", id="once")
                eventually("it asks for a date", lambda: any(map(is_request, gate.passed)))
            finally:
                os.kill(self.engine["pid"], signal.SIGCONT)
            self.assertIsNone(call())

        self.for_each_client(check, lambda _: False)

    def test_so_is_one_whose_date_was_long_on_its_way(self):
        """The event loop is blocked while the answer that brings the trim point lies in its socket."""

        async def scene():
            async with metalog.AsyncClient(gate.endpoint, timeout=PATIENCE_S) as client:
                first = (await client.append("t", "charge", id="once")).seq
                slow = asyncio.create_task(client.append("other", "slow"))
                while not gate.held():
                    await asyncio.sleep(0.001)
                gate.open()
                gate.await_answers()
                self.forget(first)
                await slow
                return await client.append("t", "charge", id="once")

        gate = Gate(self.engine["address"], lambda message: b"slow" in message)
        self.addCleanup(gate.close)
        self.assertFalse(asyncio.run(scene()).duplicate)

    def test_a_client_that_has_seen_a_forgetting_may_use_its_ids_at_once(self):
        with (
            metalog.Client(self.engine["address"], timeout=PATIENCE_S) as client,
            ThreadPoolExecutor() as pool,
        ):
            for _ in range(5):
                first = client.append("t", "charge", id="once", if_last=0).seq
                pool.submit(self.log.trim, first + 1, forget=True)
                while not is_new(client, "t"):
                    time.sleep(0.001)
