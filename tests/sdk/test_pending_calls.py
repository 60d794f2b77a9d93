"""Calls of the Python SDK that are stuck, cancelled, inherited or built in bulk."""

import asyncio
import os
import unittest
from concurrent.futures import ThreadPoolExecutor

import metalog
from gate import Gate
from local_cluster import LocalCluster
from metalog import request
from watching import PATIENCE_S

HELLO, DATED_APPEND = 1, 16
# Longer than any test waits, so nothing here ends by a timeout.
PATIENT = {"timeout": 10 * PATIENCE_S, "silence_limit": 10 * PATIENCE_S}


class PendingCalls(unittest.TestCase):
    def setUp(self):
        cluster = LocalCluster("--engines", "1", "--shards", "1")
        self.addCleanup(cluster.close)
        engine = cluster.nodes("engine")[0]["address"]
        self.client = self.enterContext(metalog.Client(engine, **PATIENT))
        self.gate = Gate(engine, lambda message: b"stuck" in message)
        self.addCleanup(self.gate.close)

    def run_with_client(self, work, **options):
        async def run():
            async with metalog.AsyncClient(self.gate.endpoint, **PATIENT, **options) as client:
                return await asyncio.wait_for(work(client), PATIENCE_S)

        return asyncio.run(run())

    def test_the_engine_ends_the_reads_that_were_cancelled(self):
        async def work(client):
            reads = [asyncio.create_task(client.read("stuck", wait=3000)) for _ in range(32)]
            reads += [asyncio.create_task(client.read(prefix="stuck", wait=3000)) for _ in range(32)]
            await asyncio.to_thread(self.gate.await_held, len(reads))
            self.gate.open()
            for read in reads:
                read.cancel()
            await asyncio.to_thread(self.gate.await_answers)

        self.run_with_client(work)

    def test_tasks_that_wait_for_one_shard_hold_no_other_up(self):
        async def work(client):
            stuck = [asyncio.create_task(client.latest("stuck")) for _ in range(5000)]
            await asyncio.sleep(0)
            await client.append("free", b"")
            self.assertFalse(any(task.done() for task in stuck))
            await client.close()
            await asyncio.gather(*stuck, return_exceptions=True)

        self.run_with_client(work)

    def test_nor_do_the_requests_of_a_gather(self):
        requests = [request.latest("stuck") for _ in range(1500)] + [request.append("free", b"")]
        with ThreadPoolExecutor() as threads, metalog.Client(self.gate.endpoint, **PATIENT) as client:
            results = threads.submit(client.gather, requests)
            self.assertTrue(self.client.read("free", wait=PATIENCE_S).records)
            self.gate.open()
            self.assertEqual(results.result(), [None] * 1500 + [(1, False)])

    def test_a_cancelled_call_is_no_longer_pending(self):
        async def work(client):
            reads = [asyncio.create_task(client.read("stuck", wait=600)) for _ in range(3)]
            await asyncio.to_thread(self.gate.await_held, 3)
            for read in reads:
                read.cancel()
            await asyncio.gather(*reads, return_exceptions=True)
            return await client.append("free", b"")

        self.assertEqual(self.run_with_client(work, max_pending=3).seq, 1)

    def test_a_cancelled_append_is_not_sent_afterwards(self):
        async def work(client):
            call = asyncio.create_task(client.append("t", b"cancelled"))
            await asyncio.to_thread(self.gate.await_held)
            call.cancel()
            self.gate.open()
            await client.append("t", b"next")

        self.gate.stops = lambda message: message[0] == DATED_APPEND
        self.run_with_client(work)
        self.assertEqual([message for message in self.gate.passed if b"cancelled" in message], [])

    def test_a_forked_child_is_in_doubt_of_what_its_parent_has_yet_to_send(self):
        self.gate.stops = lambda message: message[0] != HELLO
        loop, client = asyncio.new_event_loop(), metalog.AsyncClient(self.gate.endpoint, **PATIENT)
        self.addCleanup(loop.close)
        calls = [loop.create_task(call) for call in (client.append("t", b""), client.erase("u"))]
        loop.run_until_complete(asyncio.sleep(0))
        if (child := os.fork()) == 0:
            try:
                calls.append(loop.create_task(client.tail()))  # It notices the fork.
                errors = loop.run_until_complete(asyncio.gather(*calls[:2], return_exceptions=True))
                os._exit([error.outcome for error in errors] != ["unknown"] * 2)
            finally:
                os._exit(2)
        self.assertEqual(os.waitpid(child, 0)[1], 0)
        self.gate.open()
        self.assertEqual(loop.run_until_complete(asyncio.gather(*calls)), [(1, False), None])
        loop.run_until_complete(client.close())

    def test_a_gather_with_a_bad_request_tells_what_it_has_done(self):
        def gather(client):
            with self.assertRaises(metalog.MetalogError) as raised:
                client.gather(request.append("t" if n < 299 else "", b"") for n in range(300))
            return raised.exception.outcome

        with metalog.Client(self.gate.endpoint, **PATIENT) as client:
            client.append("dated", b"")
            self.assertEqual(gather(client), "not_applied")
            self.assertEqual(client.tail(), 1)
        with metalog.Client(self.gate.endpoint, **PATIENT, max_pending=100) as client:
            self.assertEqual(gather(client), "unknown")
