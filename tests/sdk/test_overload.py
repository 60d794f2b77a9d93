"""The SDKs send less to an engine that says it is crowded, and repeat refused calls from a budget."""

import asyncio
import contextlib
import socket
import struct
import subprocess
import threading
import time
import unittest
from pathlib import Path

import metalog

HELLO, WELCOME, PAGE, ERROR, RESUME, CROWDED = 1, 2, 6, 10, 14, 26
TELL_CROWDED = 2
CALLS = 2000


def message(kind, body):
    return struct.pack("<IB", len(body) + 1, kind) + body


class FakeEngine:
    """It "is crowded", or it "refuses" every read of the tag `flood`, or it "refuses at first"."""

    def __init__(self, mood):
        self._mood = mood
        self._listener = socket.create_server(("127.0.0.1", 0))
        self._notice = b""
        self.endpoint = f"127.0.0.1:{self._listener.getsockname()[1]}"
        self.arrivals = []  # How many such reads came together.
        threading.Thread(target=self._serve, daemon=True).start()

    def _serve(self):
        with self._listener, self._listener.accept()[0] as peer, contextlib.suppress(OSError):
            unread = b""
            while data := peer.recv(1 << 20):
                unread, answers = unread + data, []
                self.arrivals.append(0)
                while len(unread) >= (end := 4 + int.from_bytes(unread[:4], "little")):
                    answers.append(self._answer(unread[4], unread[5:13], unread[13:end]))
                    unread = unread[end:]
                peer.sendall(b"".join(answers))

    def _answer(self, kind, number, rest):
        if kind == HELLO:
            return message(WELCOME, struct.pack("<HQ", 1, 7))
        if kind == RESUME:
            if rest[0] & TELL_CROWDED and self._mood == "is crowded":
                self._notice = message(CROWDED, struct.pack("<QH", 0, 60_000))
            return b""
        self.arrivals[-1] += b"flood" in rest
        is_early = self._mood == "refuses at first" and sum(self.arrivals) <= 4 * CALLS
        if b"flood" in rest and (self._mood == "refuses" or is_early):
            return message(ERROR, number + struct.pack("<B??QI", 9, False, True, 0, 0))
        return self._notice + message(PAGE, number + struct.pack("<QQ?I", 0, 0, False, 0))


def python(endpoint, timeout, wait=0):
    async def flood():
        async with metalog.AsyncClient(endpoint, timeout=120, silence_limit=120) as client:
            await client.tail()
            calls = (client.read("flood", timeout=timeout, wait=wait) for _ in range(CALLS))
            return await asyncio.gather(*calls, return_exceptions=True)

    return {it.code if isinstance(it, Exception) else "served" for it in asyncio.run(flood())}


def typescript(endpoint, timeout, wait=0):
    script = Path(__file__).with_name("node_overload.js")
    command = ["node", script, endpoint, *map(str, (CALLS, timeout, wait))]
    return set(subprocess.check_output(command, text=True).split())


class Overload(unittest.TestCase):
    def test_a_crowded_engine_gets_a_few_calls_at_a_time(self):
        for flood in (python, typescript):
            with self.subTest(sdk=flood.__name__):
                engine = FakeEngine("is crowded")
                self.assertEqual(flood(engine.endpoint, 120), {"served"})
                self.assertGreater(len(engine.arrivals), CALLS / 20)

    def test_repeats_do_not_grow_with_the_refused_calls(self):
        for flood in (python, typescript):
            with self.subTest(sdk=flood.__name__):
                engine, began = FakeEngine("refuses"), time.monotonic()
                self.assertNotIn("served", flood(engine.endpoint, 1))
                self.assertLessEqual(sum(engine.arrivals), CALLS + 500 + 50 * (time.monotonic() - began))

    def test_blocking_reads_are_repeated_without_the_budget(self):
        """They earn nothing while they wait. By the budget, these refusals would outlast the timeout."""
        for flood in (python, typescript):
            with self.subTest(sdk=flood.__name__):
                self.assertEqual(flood(FakeEngine("refuses at first").endpoint, 60, wait=1), {"served"})
