import asyncio
import time
import unittest.mock
from concurrent.futures import ThreadPoolExecutor

import metalog
from metalog import Queue
from object_case import FOR_EVER, ObjectCase, together
from watching import PATIENCE_S, eventually, fetch


class Queues(ObjectCase):
    def setUp(self):
        self.name = self._testMethodName
        self.queues = [Queue(client, self.name, lease=FOR_EVER) for client in self.clients]
        self.queue = self.queues[0]

    def test_competing_consumers_get_each_job_once_and_a_drained_queue_keeps_little(self):
        puts = together(lambda n: self.queues[n % 2].put([n // 2, "x" * 1000], id=str(n // 2)), range(1000))
        self.trim_all()
        self.assertEqual(self.queue.size().depth, 500)

        def consume(n):
            numbers = []
            while jobs := self.queues[n % 2].take(1 + n % 3):
                for job in jobs:
                    numbers.append(job.body[0])
                    job.ack()
            return numbers

        taken = [n for numbers in together(consume, range(12)) for n in numbers]
        # A stall can cost a forwarded take its answer. Its jobs must then still be leased.
        unseen = set(range(500)) - set(taken)
        self.assertCountEqual([*taken, *unseen], range(500))
        self.assertEqual(self.queue.size().leased, len(unseen))
        for n in unseen:
            metalog.Job(self.queue, str(n), None, 1, f"{puts[2 * n].seq}-1").ack()
        self.assertEqual(self.queue.size(), metalog.QueueSize(0, 0, 0, 0))
        self.await_held_bytes(self.name + "/$items", 0)
        self.await_held_bytes(self.name, 16_000)
        self.queue.put("again")
        self.assertEqual([job.body for job in self.queue.take(5)], ["again"])

    def test_a_job_whose_leases_end_is_delivered_again_and_then_becomes_a_dead_letter(self):
        self.queue.put({"n": 1}, id="one")
        began = time.monotonic()
        first, second = (
            Queue(it, self.name, lease=0.3, attempts=2).take(wait=PATIENCE_S)[0] for it in self.clients
        )
        self.assertGreaterEqual(time.monotonic() - began, 0.3)
        self.assertEqual([(job.id, job.attempt) for job in (first, second)], [("one", 1), ("one", 2)])
        self.assertRaises(metalog.Conflict, first.extend)
        (dead,) = self.queue.dead_letters.take(wait=PATIENCE_S)
        self.assertEqual((dead.body, self.queue.take()), ({"n": 1}, []))

    def test_a_dead_letter_has_no_last_attempt(self):
        queue = Queue(self.client, self.name, lease=FOR_EVER, attempts=1)
        queue.put("body", id="job")
        queue.take()[0].retry()
        letters = Queue(self.client, self.name + "/$dead", lease=FOR_EVER, attempts=1)
        letters.take(wait=PATIENCE_S)[0].retry()
        self.assertEqual([(letter.id, letter.attempt) for letter in letters.take()], [("job", 2)])

    def test_a_dead_letter_that_was_taken_can_be_put_back_under_its_id_once(self):
        queue = Queue(self.client, self.name, lease=FOR_EVER, attempts=1)
        queue.put("first", id="job")
        for body, trims in ("first", False), ("mended", False), ("mended", True):
            (job,) = queue.take(9)
            job.retry()
            eventually("it is buried", lambda: queue.size().depth == 0)
            if trims:
                self.await_held_bytes(self.name + "/$items", 0)
            else:
                self.assertTrue(queue.put("first", id="job").duplicate)
            self.assertEqual(queue.size().depth, 0)
            (letter,) = queue.dead_letters.take(9)
            for _ in range(2):
                queue.put(body, id=letter.id)
            letter.ack()
        self.assertEqual([(job.id, job.body, job.attempt) for job in queue.take(9)], [("job", "mended", 1)])

    def test_a_dead_letter_that_was_acknowledged_is_not_put_back_in_silence(self):
        queue = Queue(self.client, self.name, lease=FOR_EVER, attempts=1)
        queue.put("it keeps the next one's item from being trimmed")
        queue.take()
        queue.put("body", id="done")
        queue.take()[0].ack()
        queue.put("body", id="job")
        for in_time in True, True, False:
            queue.take()[0].retry()
            (letter,) = queue.dead_letters.take(wait=PATIENCE_S)
            if in_time:
                queue.put(letter.body, id=letter.id)
            letter.ack()
            if in_time:
                self.assertTrue(queue.put(letter.body, id=letter.id).duplicate)
                self.await_held_bytes(self.name + "/$dead/$items", 0)
                self.assertTrue(queue.put(letter.body, id=letter.id).duplicate)
        for _ in range(2):
            with self.assertRaisesRegex(metalog.IdReused, "dead letter"):
                queue.put(letter.body, id=letter.id)
            self.await_held_bytes(self.name + "/$dead/$items", 0)
        self.assertTrue(queue.put("body", id="done").duplicate)
        self.assertEqual(queue.take(), [])

    def test_retries_extensions_and_stale_receipts(self):
        self.queue.put(1)
        (first,) = self.queue.take()
        first.retry()
        (second,) = self.queue.take()
        first.retry()
        self.assertEqual(self.queue.take(), [])
        second.extend(0.01)
        self.assertEqual(self.queue.take(wait=0.2), [])
        second.retry()
        (third,) = self.queue.take(wait=PATIENCE_S)
        third.retry(after=FOR_EVER)
        self.assertEqual((third.attempt, self.queue.take(), self.queue.size().delayed), (3, [], 1))
        first.ack()
        self.assertEqual(self.queue.size().depth, 0)

    def test_delayed_jobs_wait_and_let_others_pass(self):
        together(lambda n: self.queue.put(n, delay=FOR_EVER), range(40))
        self.queue.put("now")
        self.assertEqual([(job.body, job.ack()) for job in self.queue.take()], [("now", None)])
        began = time.monotonic()
        self.queue.put("soon", delay=0.3)
        self.assertEqual([job.body for job in self.queue.take(9, wait=PATIENCE_S)], ["soon"])
        self.assertGreaterEqual(time.monotonic() - began, 0.29)
        together(lambda n: self.queue.put(n, delay=FOR_EVER, id=str(n)), range(4100))
        self.assert_refused("id_reused", self.queue.put, 0, id="0")
        self.queue.put("still")
        self.queue.take()[0].ack()
        self.trim_all()
        self.assertEqual(self.queue.size(), metalog.QueueSize(4141, 1, 4140, unittest.mock.ANY))

    def test_a_consumer_waits_while_the_most_jobs_are_open(self):
        item = metalog.Entry(b'{"body":0}')
        for _ in range(5):
            self.client.append_batch(self.name + "/$items", [item] * 1000, hold=True)
        jobs = [job for _ in range(42) for job in self.queue.take(100)]
        self.assertEqual(len(jobs), 4096)
        with ThreadPoolExecutor() as pool:
            waiting = pool.submit(self.queues[1].take, 100, wait=PATIENCE_S)
            jobs[7].ack()
        self.assertEqual((len(waiting.result()), self.queue.size().depth), (1, 4999))

    def test_asyncio_consumers_wait_for_jobs_from_another_engine(self):
        async def main():
            async with metalog.AsyncClient(self.engines[1]["address"], timeout=PATIENCE_S) as client:
                asyncio.get_running_loop().call_later(0.1, self.queue.put, "late")
                async for job in Queue(client, self.name):
                    await job.ack()
                    return job.body

        self.assertEqual((asyncio.run(main()), self.queue.size().depth), ("late", 0))

    def test_a_cancelled_take_gets_no_job(self):
        async def main():
            async with metalog.AsyncClient(self.engines[0]["address"], timeout=PATIENCE_S) as client:
                queue = Queue(client, self.name, lease=FOR_EVER)
                cancelled = asyncio.create_task(queue.take(wait=FOR_EVER))
                await queue.size()
                cancelled.cancel()
                await asyncio.wait([cancelled])
                await queue.put(1)
                return [job.attempt for job in await queue.take()]

        self.assertEqual(asyncio.run(main()), [1])

    def test_erased_jobs_are_dropped_and_a_stray_record_spoils_no_other(self):
        for n in range(3):
            self.queue.put(n)
        self.queue.take()[0].retry()
        self.queue.put("delayed", delay=0.001)
        self.assertEqual(self.queue.size().depth, 4)
        self.client.erase(self.name + "/$items")
        self.client.append(self.name + "/$items", b'\xff"')
        self.queue.put("kept")
        self.assertEqual(self.queue.size().depth, 2)
        self.assertEqual([job.body for job in self.queue.take(9)], ['\ufffd"', "kept"])

    def test_the_metrics_and_the_command_show_the_backlog(self):
        queue = Queue(self.client, 'odd\n"name\\', lease=FOR_EVER)
        for n in range(3):
            queue.put(n)
        queue.take()
        self.assertRegex(
            self.cluster.run("queue", queue.name),
            r"^jobs: 3, of which 1 leased; the oldest has been due for \d+ s",
        )
        eventually("the oldest has an age", lambda: queue.size().oldest_age > 0)
        metrics = fetch(self.engines[0]["http"] + "/metrics")[1]
        self.assertIn('\nmetalog_queue_depth{queue="odd\\n\\"name\\\\"} 3\n', metrics)
        self.assertRegex(metrics, r'\nmetalog_queue_oldest_age_seconds\{queue="odd.*\} (?!0\n)')

    def test_input_past_the_limits(self):
        self.assert_refused("too_large", self.queue.put, "x" * 65_535)
        self.assert_refused("invalid", self.queue.put, 1, delay=31 * 86_400)
        self.assert_refused("invalid", self.queue.take, 101)
        self.assert_refused("invalid", Queue(self.client, self.name, lease=0).take)
        self.assert_refused("too_large", Queue(self.client, "q" * 231).take)
        longest = Queue(self.client, "q" * 230, attempts=1)
        longest.put("x" * 65_534)
        longest.take()[0].retry()
        self.assertEqual(len(longest.dead_letters.take(wait=PATIENCE_S)[0].body), 65_534)
