import asyncio
import itertools
import json
import time
from concurrent.futures import ThreadPoolExecutor

import metalog
from metalog import Lock, request
from object_case import FOR_EVER, ObjectCase, together
from watching import PATIENCE_S, eventually


class LocksAndPositions(ObjectCase):
    def setUp(self):
        self.name = self._testMethodName
        self.locks = [Lock(client, self.name, lease=FOR_EVER) for client in self.clients]
        self.lock = self.locks[0]

    def test_holders_take_turns_with_rising_fences(self):
        events = []

        def work(n):
            with self.locks[n % 2] as fence:
                events.append(fence)
                time.sleep(0.001)
                events.append(fence)

        together(work, range(80), 8)
        self.assertEqual((events, len(set(events))), (sorted(events), 80))
        self.assertEqual(self.cluster.run("lock", self.name), "free; 0 waiting\n")

    def test_waiters_are_served_in_order(self):
        def work():
            with self.lock as fence:
                return fence

        held, waiters = self.lock.acquire(), []
        self.assertIsNone(self.locks[1].acquire(wait=0.05))
        with ThreadPoolExecutor(3) as pool:
            for _ in range(3):
                waiters.append(pool.submit(work))
                eventually(
                    "it waits",
                    lambda: (
                        json.loads(self.cluster.run("lock", self.name, "--json"))["waiting"] == len(waiters)
                    ),
                )
            self.assertEqual(self.cluster.run("lock", self.name), f"held with fence {held}; 3 waiting\n")
            self.lock.release(held)
        fences = [held, *(waiter.result() for waiter in waiters)]
        self.assertEqual(fences, sorted(set(fences)))

    def test_a_holder_whose_lease_has_ended_cannot_touch_the_next_ones(self):
        brief, began = Lock(self.client, self.name, lease=0.3), time.monotonic()
        old = brief.acquire()
        self.trim_all()
        new = self.locks[1].acquire()
        self.assertGreaterEqual(time.monotonic() - began, 0.3)
        self.assertGreater(new, old)
        self.assert_refused("conflict", brief.renew, old)
        brief.release(old)
        self.assertIsNone(brief.acquire(wait=0))
        self.lock.renew(new)

    def test_a_repeated_request_gets_the_same_fence(self):
        acquire = request.api("POST", "/v1/locks/acquire", {"name": self.name, "lease": FOR_EVER}, id="same")
        fences = [self.clients[n % 2].call(acquire)["fence"] for n in range(3)]
        grant = next(it for it in self.client.records(self.name) if it.id.startswith("$lock/"))
        self.assertEqual(fences, [grant.seq] * 3)

    def test_a_block_renews_its_lease(self):
        def is_renewed(fence, lease):
            time.sleep(2 * lease)
            return len(self.client.read(self.name, after=fence).records) >= 3  # One may be the lease's end.

        def blocking(lease):
            with Lock(self.client, self.name, lease=lease) as fence:
                return is_renewed(fence, lease)

        async def main(lease):
            client = metalog.AsyncClient(self.engines[0]["address"], timeout=PATIENCE_S)
            async with client, Lock(client, self.name, lease=lease) as fence:
                return await asyncio.to_thread(is_renewed, fence, lease)

        leases = [0.2 * 2**n for n in range(9)]  # A stall may outlast a short one.
        self.assertTrue(any(map(blocking, leases)))
        self.assertTrue(any(asyncio.run(main(lease)) for lease in leases))
        self.assertTrue(self.lock.acquire(wait=0))

    def test_a_block_in_a_generator_releases_its_own_lock_whoever_leaves_it(self):
        def holding():
            with self.lock:
                yield

        other = Lock(self.client, f"{self.name}/other", lease=FOR_EVER)
        for leave in list, lambda block: together(list, [block]):
            next(block := holding())
            with other:
                leave(block)
                self.assertIsNone(other.acquire(wait=0))
                self.assertIsNotNone(fence := self.lock.acquire(wait=0))
                self.lock.release(fence)

    def test_a_follower_goes_on_after_the_last_page_that_it_has_handled(self):
        prefix = f"{self.name}/ship/"
        seqs = [self.client.append(f"{prefix}{n}", "").seq for n in range(7)]

        def follow(count):
            records = self.clients[1].follow(prefix=prefix, position=self.name, page_size=1)
            return [record.seq for record in itertools.islice(records, count)]

        self.assertEqual(self.client.position(self.name), (0, 0, 0, False))
        self.assertEqual((follow(3), follow(3)), (seqs[:3], seqs[2:5]))
        position = self.client.position(self.name)
        self.assertEqual((position.lag, position.trimmed), (3, False))
        self.assertRegex(
            self.cluster.run("position", self.name), rf"^at {position.seq}; behind by 3 records and \d+ s\n"
        )
        self.assert_refused("invalid", next, self.client.follow(position=self.name))
        self.trim_all()
        self.assertEqual(self.client.position(self.name), (position.seq, 0, 0, True))
        self.assertRaises(metalog.Trimmed, follow, 1)

    def test_a_position_only_rises_and_not_past_the_tail(self):
        def save(seq):
            return self.client.call(request.api("PUT", "/v1/positions", {"name": self.name, "seq": seq}))[
                "seq"
            ]

        first, second = (self.client.append("filler", "").seq for _ in range(2))
        self.assertEqual([save(second), save(first)], [second, second])
        self.assert_refused("beyond_tail", save, second + 10**9)

    def test_a_position_never_lies_inside_a_batch(self):
        prefix = f"{self.name}/ship/"
        tail = self.client.tail()
        for size in 2, 5:
            self.client.append_batch(prefix + "1", [metalog.Entry("", f"{size}.{n}") for n in range(size)])

        def follow(count):
            records = self.client.follow(
                prefix=prefix, batches=True, after=tail, position=self.name, page_size=3
            )
            return [record.id for record in itertools.islice(records, count)]

        self.assertEqual((follow(7)[-1], follow(1)), ("5.4", ["5.0"]))

    def test_a_follower_saves_its_first_page_though_that_is_empty(self):
        passed = self.client.append("filler", "").seq
        pages = self.client.follow_pages(prefix=f"{self.name}/ship/", after=passed - 1, position=self.name)
        list(itertools.islice(pages, 2))
        self.assertGreaterEqual(self.client.position(self.name).seq, passed)
