"""The SDKs leave an engine that is there but of no use, also among the addresses of one name."""

import contextlib
import itertools
import socket
import struct
import subprocess
import threading
import time
import unittest
from pathlib import Path
from unittest import mock

import metalog

HELLO, WELCOME, PAGE, ERROR, RESUME, DATED_APPEND, DATED_APPENDED = 1, 2, 6, 10, 14, 16, 17
TRIMMED, OVERLOADED, UNAVAILABLE = 5, 9, 10
STORAGE_WAIT = 0.5
REAL_LOOKUP = socket.getaddrinfo


class FakeEngine:
    """It "serves", "serves half", is "full of waiters", "paused" or "cut off", or "reaches no storage"."""

    def __init__(self, mood, host="127.0.0.1", port=0):
        self._mood = mood
        self.is_awaited = False
        self._listener = socket.create_server((host, port))
        self.port = self._listener.getsockname()[1]
        self.appends_at = []
        if mood != "paused":
            threading.Thread(target=self._accept, daemon=True).start()

    def close(self):
        self._listener.shutdown(socket.SHUT_RDWR)
        self._listener.close()

    def _accept(self):
        with contextlib.suppress(OSError):
            while True:
                threading.Thread(target=self._serve, args=(self._listener.accept()[0],), daemon=True).start()

    def _serve(self, peer):
        with peer, contextlib.suppress(OSError), peer.makefile("rb") as stream:
            while size := stream.read(4):
                request = stream.read(int.from_bytes(size, "little"))
                if request[0] != RESUME:
                    kind, body = self._answer(request[0], request[1:9], request[13:])
                    peer.sendall(struct.pack("<IB", len(body) + 1, kind) + body)

    def _answer(self, kind, number, rest):
        def refusal(code, seq=0):
            return ERROR, number + struct.pack("<B??QI", code, False, True, seq, 0)

        if kind == HELLO:
            return WELCOME, struct.pack("<HQ", 1, 7)
        if kind == DATED_APPEND and not any(rest[:8]):
            return refusal(TRIMMED, 1)
        if self._mood == "cut off":
            return refusal(UNAVAILABLE)
        self.is_awaited |= b"awaited" in rest
        if self._mood == "full of waiters" and b"awaited" in rest:
            return refusal(OVERLOADED)
        if kind != DATED_APPEND:
            return PAGE, number + struct.pack("<QQ?I", 0, 0, False, 0)
        self.appends_at.append(time.monotonic())
        if self._mood == "reaches no storage":
            time.sleep(STORAGE_WAIT)
            return refusal(UNAVAILABLE)
        if self._mood == "serves half" and len(self.appends_at) % 2 == 0:
            return refusal(OVERLOADED)
        return DATED_APPENDED, number + struct.pack("<Q?Q", 1, False, 1)


def look_up(host, port, **options):
    hosts = ["127.0.0.1", "127.0.0.2"] if host == "two.test" else [host]
    return [REAL_LOOKUP(address, port, **options)[0] for address in hosts]


def python(endpoints, count, silence_limit, then_waits=False):
    with (
        mock.patch("socket.getaddrinfo", look_up),
        metalog.Client(endpoints, timeout=30, silence_limit=silence_limit) as client,
    ):
        for _ in range(count):
            for _ in range(3):
                client.tail()  # An engine that reaches no storage can serve that.
            client.append("t", "x")
            time.sleep(0.05)
        if then_waits:
            client.read("awaited", wait=0.1)


def typescript(endpoints, count, silence_limit, then_waits=False):
    script = Path(__file__).with_name("node_leaving_engines.js")
    subprocess.run(["node", script, str(count), str(silence_limit), str(then_waits), *endpoints], check=True)


class LeavingEngines(unittest.TestCase):
    def engine(self, *words):
        return self.enterContext(contextlib.closing(FakeEngine(*words)))

    def test_an_address_whose_engine_is_paused_or_cut_off_is_left(self):
        for append in (python, typescript):
            for mood in ("paused", "cut off", "reaches no storage"):
                with self.subTest(sdk=append.__name__, mood=mood):
                    first = self.engine(mood)
                    second = self.engine("serves", "127.0.0.2", first.port)
                    append([f"two.test:{first.port}"], 1, 1)
                    self.assertTrue(second.appends_at)

    def test_an_engine_that_passes_trials_and_wastes_time_rests_ever_longer(self):
        for append in (python, typescript):
            with self.subTest(sdk=append.__name__):
                first, second = self.engine("reaches no storage"), self.engine("serves")
                append([f"127.0.0.1:{engine.port}" for engine in (first, second)], 60, 60)
                times = first.appends_at
                self.assertTrue(times)
                for refusals, (earlier, later) in enumerate(itertools.pairwise(times), 1):
                    self.assertGreaterEqual(later - earlier, STORAGE_WAIT * 2**refusals)

    def test_an_engine_that_serves_some_calls_and_has_no_room_for_others_is_not_left(self):
        for append in (python, typescript):
            with self.subTest(sdk=append.__name__):
                first, second = self.engine("serves half"), self.engine("serves")
                append([f"127.0.0.1:{engine.port}" for engine in (first, second)], 5, 60)
                self.assertEqual((len(first.appends_at), second.appends_at), (9, []))

    def test_a_blocking_read_leaves_an_engine_that_has_room_only_for_other_calls(self):
        for append in (python, typescript):
            with self.subTest(sdk=append.__name__):
                first, second = self.engine("full of waiters"), self.engine("serves")
                append([f"127.0.0.1:{engine.port}" for engine in (first, second)], 1, 600, then_waits=True)
                self.assertEqual((len(first.appends_at), second.is_awaited), (1, True))
