"""A signal handler may raise between any two lines of the Python SDK. A trace function does so at each."""

import asyncio
import errno
import gc
import itertools
import socket
import sys
import unittest
import warnings
import weakref
from pathlib import Path

import metalog
from local_cluster import LocalCluster
from watching import PATIENCE_S

PACKAGE = str(Path(metalog.__file__).parent)
# More than a Unix socket takes at once. An engine would accept most garbled forms of it.
DATA = b"\x08\0\0\0" * (1 << 17)


class Interruption:
    """Raises `error` once the SDK has passed `turn` different lines."""

    def __init__(self, turn, error):
        self._lines_left, self._seen = turn, set()
        self.error = error
        self.struck = False

    def __enter__(self):
        sys.settrace(self._trace)
        return self

    def __exit__(self, *_):
        sys.settrace(None)

    def _trace(self, frame, event, _):
        code = frame.f_code
        # Until the SDK's `try` is reached, a callback is still in the hands of the loop.
        if not code.co_filename.startswith(PACKAGE) or code.co_name == "guarded":
            return None
        if event == "line" and (code, frame.f_lineno) not in self._seen:
            self._seen.add((code, frame.f_lineno))
            self._lines_left -= 1
            if self._lines_left < 0:
                self.struck = True
                raise self.error
        return self._trace


def interruptions():
    for make in (lambda: TimeoutError(errno.ETIMEDOUT, "the caller's deadline"), ValueError):
        for turn in itertools.count():
            interruption = Interruption(turn, make())
            yield interruption
            if not interruption.struck:
                break


class Interruptions(unittest.TestCase):
    def setUp(self):
        # A socket that is interrupted before it has an owner is closed by the garbage collector.
        self.enterContext(warnings.catch_warnings(action="ignore", category=ResourceWarning))
        cluster = LocalCluster("--engines", "1", "--shards", "1")
        self.addCleanup(cluster.close)
        self.endpoint = "unix:" + cluster.nodes("engine")[0]["socket"]
        self.options = {"timeout": PATIENCE_S, "silence_limit": PATIENCE_S}
        self.reader = self.enterContext(metalog.Client(self.endpoint, **self.options))
        self.checked = 0

    def check_records(self):
        page = self.reader.read(after=self.checked)
        self.assertTrue(all(record.data in (DATA, b"next") for record in page.records))
        self.checked = page.next

    def test_the_exception_reaches_the_caller_and_damages_nothing(self):
        for interruption in interruptions():
            with metalog.Client(self.endpoint, **self.options) as client:
                caught = None
                try:
                    with interruption:
                        client.append("t", DATA)
                except (TimeoutError, ValueError) as error:
                    caught = error
                self.assertIs(caught, interruption.error if interruption.struck else None)
                client.append("t", b"next")
            self.check_records()

    def test_an_event_loop_runs_on_after_it(self):
        async def append(client):  # The call itself runs lines of the SDK, before its coroutine does.
            return await client.append("t", DATA)

        async def interrupt(interruption):
            caught = []
            asyncio.get_running_loop().set_exception_handler(lambda _, news: caught.append(news["exception"]))
            async with metalog.AsyncClient(self.endpoint, **self.options) as client:
                with interruption:
                    async with asyncio.timeout(PATIENCE_S):
                        caught += await asyncio.gather(append(client), return_exceptions=True)
                self.assertEqual(interruption.error in caught, interruption.struck)
                self.assertFalse((await client.append("t", b"next")).duplicate)

        for interruption in interruptions():
            asyncio.run(interrupt(interruption))
            self.check_records()

    def test_a_callback_that_never_begins_strands_no_call(self):
        async def lose(name, method, endpoint, **options):
            loop = asyncio.get_running_loop()
            schedule, lost = getattr(loop, method), []

            def losing(*arguments, **keywords):
                handle = schedule(*arguments, **keywords)
                if not lost and getattr(arguments[-1], "__name__", "") == name:
                    lost.append(handle.cancel())
                return handle

            setattr(loop, method, losing)
            async with metalog.AsyncClient(endpoint, **options) as client, asyncio.timeout(PATIENCE_S):
                [result] = await asyncio.gather(client.tail(), return_exceptions=True)
            self.assertTrue(lost)
            return result

        self.assertEqual(asyncio.run(lose("_on_turn", "call_soon", self.endpoint, timeout=PATIENCE_S)), 0)
        with socket.create_server(("127.0.0.1", 0)) as silent:
            endpoint = f"127.0.0.1:{silent.getsockname()[1]}"
            self.assertEqual(
                asyncio.run(lose("_on_alarm", "call_later", endpoint, timeout=0.2)).code, "unavailable"
            )

    def test_freeing_a_client_runs_no_code_in_which_an_exception_would_be_lost(self):
        client, called = metalog.Client(self.endpoint, **self.options), []
        client.tail()
        freed = weakref.ref(client._drivers[0])
        gc.collect()
        gc.disable()
        self.addCleanup(gc.enable)
        client.close()
        sys.settrace(lambda frame, *_: called.append(frame.f_code.co_qualname))
        try:
            del client
            gc.collect()
        finally:
            sys.settrace(None)
        self.assertEqual((freed(), called), (None, []))
