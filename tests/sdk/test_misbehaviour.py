"""What the conformance cases can't express: threads, cancelling, bounds, and a broken engine."""

import asyncio
import os
import pickle
import socket
import struct
import subprocess
import threading
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import metalog
from conformance_cluster import ConformanceCluster
from metalog import workflow
from test_conformance import COMMANDS, Driver


class WithCluster(unittest.TestCase):
    def setUp(self):
        cluster = ConformanceCluster()
        self.addCleanup(cluster.close)
        self.endpoint = cluster.names["engine0"]
        self.client = self.enterContext(
            metalog.Client(self.endpoint, retry=False, timeout=120, silence_limit=60)
        )

    def test_threads_share_a_client(self):
        with ThreadPoolExecutor(8) as threads:
            seqs = threads.map(lambda index: self.client.append("a", str(index)).seq, range(400))
            expected = {seq: str(index).encode() for index, seq in enumerate(seqs)}
        self.assertEqual({record.seq: record.data for record in self.client.records()}, expected)

    def test_gather_keeps_each_requests_error(self):
        requests = [metalog.request.append("a", b"", if_last=last) for last in (0, 7)]
        appended, conflict = self.client.gather(requests)
        self.assertEqual(appended, (1, False))
        self.assertIsInstance(pickle.loads(pickle.dumps(conflict)), metalog.Conflict)
        self.assertEqual(self.client.call(requests[0]), (1, True))

    def test_an_async_client_outlives_its_loop_and_a_cancelled_call(self):
        client = metalog.AsyncClient(self.endpoint)

        async def cancel_then_close():
            with self.assertRaises(TimeoutError):
                await asyncio.wait_for(client.read("b", wait=600), 0.05)
            async with client:
                await client.append("b", b"")
                return await client.tail()

        self.assertEqual(asyncio.run(client.append("a", b"")).seq, 1)
        self.assertEqual(asyncio.run(cancel_then_close()), 2)

    def test_pending_calls_are_bounded(self):
        async def overfill():
            async with metalog.AsyncClient(self.endpoint, max_pending=2) as client:
                return await asyncio.gather(*(client.tail() for _ in range(3)), return_exceptions=True)

        first, second, third = asyncio.run(overfill())
        self.assertEqual((first, second, third.code), (0, 0, "overloaded"))

    def test_a_burst_past_the_window_waits_and_holds_no_waiter_up(self):
        async def burst():
            async with metalog.AsyncClient(self.endpoint, timeout=120, silence_limit=60) as client:
                waiters = asyncio.gather(*(client.read("last", wait=600) for _ in range(5000)))
                appended = await asyncio.gather(*(client.append("a", b"") for _ in range(10_000)))
                await client.append("last", b"")
                return len({seq for seq, _ in appended}), {page.records[0].seq for page in await waiters}

        self.assertEqual(asyncio.run(burst()), (10_000, {10_001}))

    def test_twins_agree_on_concurrent_steps(self):
        seen = []

        async def body(context, _):
            steps = (context.step(f"s{index}", lambda _: os.urandom(4).hex()) for index in range(30))
            seen.append(await asyncio.gather(*steps))

        async def twins():
            async with metalog.AsyncClient(self.endpoint) as client:
                await asyncio.gather(*(workflow.run_async(client, "w", body) for _ in range(4)))

        asyncio.run(twins())
        self.assertEqual(seen, [seen[0]] * 4)
        # Each twin may claim a step, and a late claim makes the result list its untaken signals.
        ids = [it.id for it in self.client.records("w") if not it.id.startswith(("call/", "untaken"))]
        self.assertCountEqual(ids, ["input", "workflow/run", *(f"step/s{n}" for n in range(30)), "result"])

    def test_node(self):
        script = Path(__file__).with_name("node_only.js")
        subprocess.run(["node", script], check=True, env={**os.environ, "METALOG_ENDPOINT": self.endpoint})


def message(kind, body):
    return struct.pack("<IB", len(body) + 1, kind) + body


class WithBrokenEngine(unittest.TestCase):
    def answer_with(self, kind, make_answer):
        """What `latest` gives if the engine sends these bytes, one at a time."""
        listener = self.enterContext(socket.create_server(("127.0.0.1", 0)))

        def serve():
            with listener.accept()[0] as peer, peer.makefile("rb") as stream:
                peer.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                for _ in ("hello", "resume", "read"):
                    request = stream.read(*struct.unpack("<I", stream.read(4)))
                for byte in message(2, struct.pack("<HQ", 1, 7)) + make_answer(request[1:9]):
                    peer.sendall(bytes([byte]))

        threading.Thread(target=serve, daemon=True).start()
        driver = Driver(kind)
        self.addCleanup(driver.close)
        options = {
            "endpoints": [f"127.0.0.1:{listener.getsockname()[1]}"],
            "retry": False,
            "silence_limit": 60,
        }
        return driver.result(driver.start({"do": "latest", "client": options}))

    def test_answers_are_validated(self):
        item = struct.pack("<QQBBBI", 5, 0, 1, 1, 0, 4) + b"tidata"

        def page(items):
            return lambda number: message(6, number + struct.pack("<QQ?I", 5, 5, False, len(items)) + items)

        broken = {
            "a record cut short": page(item[:-1]),
            "the wrong type": lambda number: message(9, number + bytes(4)),
            "no request number": lambda _: message(6, b""),
            "an absurd size": lambda _: b"\xff" * 4,
        }
        for kind in COMMANDS:
            self.assertEqual(self.answer_with(kind, page(item))["data"], "data")
            for name, answer in broken.items():
                with self.subTest(kind=kind, answer=name):
                    self.assertIn("binary protocol", self.answer_with(kind, answer)["message"])
