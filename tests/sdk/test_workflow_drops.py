"""asyncio's races, and every small tree of tasks that may lose one. The checks never read the history."""

import asyncio
import contextlib
import itertools
import unittest
from collections import Counter

import metalog
from conformance_cluster import ConformanceCluster
from metalog import workflow
from step_keys import key_of
from watching import PATIENCE_S


def setUpModule():
    global ENDPOINT
    cluster = ConformanceCluster()
    unittest.addModuleCleanup(cluster.close)
    ENDPOINT = cluster.names["engine0"]


LEAVES = "plain", "marked", "wait", "queue"


def trees():
    small = [
        *LEAVES,
        *(("shield", it) for it in LEAVES),
        ("in turn", "plain", "marked"),
        ("in turn", "wait", "plain"),
    ]
    return [
        *small,
        *(
            (how, *pair)
            for how in ("in turn", "gather", "group")
            for pair in itertools.product(small, repeat=2)
        ),
    ]


def events_of(tree, name):
    how, *parts = [tree] if isinstance(tree, str) else tree
    if how == "wait":
        yield name
    for n, part in enumerate(parts):
        yield from events_of(part, f"{name}/{how} {n}")


class WithClient(unittest.IsolatedAsyncioTestCase):
    async def asyncSetUp(self):
        asyncio.get_running_loop().set_debug(False)
        self.client = await self.enterAsyncContext(metalog.AsyncClient(ENDPOINT, timeout=PATIENCE_S))


class Drops(WithClient):
    async def problem_with(self, id, tree):
        client, runs, calls, gate = self.client, [], [], asyncio.Event()

        async def body(context, _):
            runs.append(seen := [])
            queue, shielded = asyncio.Queue(), []

            async def follow(tree, name):
                how, *parts = [tree] if isinstance(tree, str) else tree
                jobs = (follow(part, f"{name}/{how} {n}") for n, part in enumerate(parts))
                if how == "plain":
                    seen.append(("begun", name))
                    await context.step(name, lambda _: gate.wait())
                elif how == "marked":
                    await context.step(name, lambda _: calls.append((name, "drop" in seen)), cancellable=True)
                elif how == "wait":
                    await context.wait_for(name)
                elif how == "queue":
                    await queue.get()
                elif how == "shield":
                    shielded.append(asyncio.create_task(next(jobs)))
                    await asyncio.shield(shielded[-1])
                elif how == "gather":
                    await asyncio.gather(*jobs)
                elif how == "group":
                    async with asyncio.TaskGroup() as group:
                        for job in jobs:
                            group.create_task(job)
                else:
                    for job in jobs:
                        await job
                seen.append((how, name))

            async def branch():
                try:
                    await follow(tree, "")
                finally:
                    seen.append("left")

            async def signal_all(_):
                for event in events_of(tree, ""):
                    await workflow.signal_async(client, id, event, id=event)
                gate.set()

            task = asyncio.create_task(branch())
            await context.step("before", str)
            seen.append("drop")
            task.cancel()
            for item in "ab":
                queue.put_nowait(item)
            await context.step("after", signal_all)
            await asyncio.gather(task, return_exceptions=True)
            await asyncio.gather(*shielded, return_exceptions=True)
            seen.append(any(it.cancelled() for it in shielded))
            if len(runs) == 1:
                raise ConnectionError

        with contextlib.suppress(ConnectionError):
            await workflow.run_async(client, id, body)
        await workflow.run_async(client, id, body)
        seen = runs[0]
        late, last = ([it for it in seen[seen.index(at) :] if type(it) is tuple] for at in ("drop", "left"))
        problems = {
            "the replay differs": runs[0] != runs[1],
            "a shielded task was cancelled": seen[-1],
            "it took a signal": any(how == "wait" and "shield" not in name for how, name in late),
            "it called a marked step": any(is_late and "shield" not in name for name, is_late in calls),
            "it left before a plain step": any(how == "plain" and "shield" not in name for how, name in last),
        }
        return next(filter(problems.get, problems), None)

    async def test_a_dropped_branch_only_finishes_its_plain_steps(self):
        found = []
        for n, tree in enumerate(trees()):
            if problem := await asyncio.wait_for(self.problem_with(f"drop/{n}", tree), PATIENCE_S):
                found.append((problem, tree))
        self.assertFalse(found[:6], f"{len(found)} of {len(trees())}: {Counter(it for it, _ in found)}")

    async def test_a_dropped_branch_doesnt_go_on_from_a_marked_step_that_was_under_way(self):
        is_dropped, is_reserved = asyncio.Event(), asyncio.Event()

        async def confirm(_):
            is_dropped.set()
            await self.client.call(metalog.request.by_id("under way", "step/reserve", wait=PATIENCE_S))
            is_reserved.set()

        async def body(context, _):
            async def pay():
                await context.step("reserve", lambda _: is_dropped.wait(), cancellable=True)
                await context.step("charge", str)

            async def fulfil():
                await asyncio.gather(context.step("label", lambda _: is_reserved.wait()), pay())

            task = asyncio.create_task(fulfil())
            await context.step("withdraw", str)
            task.cancel()
            await context.step("confirm", confirm)

        await workflow.run_async(self.client, "under way", body)
        status = await workflow.show_async(self.client, "under way")
        self.assertCountEqual(status.steps, ["withdraw", "reserve", "confirm", "label"])

    async def test_a_queues_get_is_cancelled_though_another_branch_makes_plain_steps(self):
        async def body(context, _):
            worker = asyncio.create_task(asyncio.Queue().get())
            await context.step("first", str)
            worker.cancel()
            await context.step("second", str)
            return worker.cancelled()

        self.assertTrue(await workflow.run_async(self.client, "worker", body))

    async def test_plain_polls_hold_up_a_cancel_at_a_queue_unless_that_was_joined(self):
        async def body(context, is_joined):
            queue = asyncio.Queue()

            async def work():
                while True:
                    await context.step(await queue.get(), str)
                    queue.task_done()

            worker = asyncio.create_task(work())
            queue.put_nowait("pack")
            await (queue.join() if is_joined else context.step("rest", str))
            worker.cancel()
            for n in range(120):
                await context.step(f"poll {n}", str)
            queue.put_nowait("refund")
            await asyncio.wait([worker])
            raise ConnectionError

        for is_joined in False, True, True:  # The last is a replay.
            with self.assertRaises(ConnectionError):
                await workflow.run_async(self.client, id := f"idle/{is_joined}", body, is_joined)
            self.assertEqual("refund" not in (await workflow.show_async(self.client, id)).steps, is_joined)

    async def test_a_drop_that_format_5_has_passed_keeps_its_order(self):
        async def body(context, _):
            taken = []

            async def take():
                taken.append(await context.wait_for("paid"))

            async def offer():
                await asyncio.gather(context.step("offer", str), take())

            task = asyncio.create_task(offer())
            await context.wait_for("deadline")
            task.cancel()
            await context.step("remind", str)
            return taken

        first = [("input", '{"workflow_format": 5}'), ("signal/1", '{"event": "deadline"}')]
        last = [("signal/2", '{"event": "paid", "value": 7}')]
        ways = {
            "new": ([], []),
            "suspended": ([("workflow/suspend/1", '{"until": 0}')], [7]),
            "claimed": (
                [(f"call/{key_of('claimed', 'step/remind')[:16]}/1", '{"step": "step/remind", "run": "a"}')],
                [7],
            ),
        }
        for id, (between, taken) in ways.items():
            for name, data in first + between + last:
                await self.client.append(id, data, id=name)
            self.assertEqual(await workflow.run_async(self.client, id, body), taken, id)


class Races(WithClient):
    async def test_every_run_sees_finished_futures_in_the_same_order(self):
        orders, litter = set(), []

        async def body(context, _):
            async def job(n):
                return n

            order = []
            for make in asyncio.create_task, asyncio.shield, asyncio.gather, lambda it: it:
                jobs = [make(job(n)) for n in range(12)]
                litter.append(jobs)  # The next run's then have other addresses.
                await context.step(f"pack {len(order)}", str)
                order += [await it for it in asyncio.as_completed(jobs)]
                if asyncio.isfuture(jobs[0]):
                    order += [it.result() for it in (await asyncio.wait(jobs))[0]]
            orders.add(str(order))
            raise ConnectionError

        for _ in range(5):
            with self.assertRaises(ConnectionError):
                await workflow.run_async(self.client, "race", body)
        self.assertEqual(len(orders), 1, orders)

    async def test_only_an_earlier_releases_history_may_have_another_order_of_coroutines(self):
        async def body(context, _):
            dock = asyncio.Lock()

            async def load(name):
                async with dock:
                    await context.step(name, str)

            for job in asyncio.as_completed([load("first"), load("second")]):
                await job

        await self.check_only_old_histories_draw("coroutines", body)

    async def test_only_an_earlier_releases_history_may_have_another_order_of_tasks(self):
        async def body(context, _):
            done, _ = await asyncio.wait(
                [asyncio.create_task(asyncio.sleep(0, it)) for it in ("first", "second")]
            )
            for task in done:
                await context.step(task.result(), str)

        await self.check_only_old_histories_draw("tasks", body)

    async def check_only_old_histories_draw(self, name, body):
        for id, patches, steps in (
            (f"drawn {name}", "", ["second", "first"]),
            (f"changed {name}", ', "patches": []', ["second"]),
        ):
            await self.client.append(id, '{"workflow_format": 5}', id="input")
            await self.client.append(
                id, f'{{"step": "step/second", "run": "a"{patches}}}', id=f"call/{0:016}/1"
            )
            await self.client.append(id, '{"in_step": false}', id="step/second")
            for _ in range(40):  # Each run may draw an order.
                with contextlib.suppress(workflow.HistoryMismatch):
                    await workflow.run_async(self.client, id, body)
            self.assertEqual((await workflow.show_async(self.client, id)).steps, steps)
