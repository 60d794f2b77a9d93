"""What a caller hands over is stored as it was at the call, or refused. This tries every call."""

import asyncio
import collections
import enum
import inspect
import os
import pathlib
import re
import subprocess
import unittest
import uuid
import zoneinfo

import metalog
from conformance_cluster import ConformanceCluster
from metalog import AsyncClient, Entry, Lock, MetalogError, Queue, State, workflow
from watching import eventually

YEARLY = "0 0 1 1 *"
NOWHERE = "http://127.0.0.1:1/"
# Such a member equals its value, but prints as `Name.PRESS`.
Name = enum.Enum("Name", {"PRESS": "press", "TAG": "enum/tag", "FLOW": "enum/flow", "GO": "go"}, type=str)


def keep_op(_, op):
    return op, op


def fail(_key):
    raise workflow.TerminalError("declined")


class WithCluster(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.cluster = ConformanceCluster()
        cls.addClassCleanup(cls.cluster.close)
        cls.options = {"endpoints": [cls.cluster.names["engine0"]], "silence_limit": 30, "timeout": 60}
        cls.client = cls.enterClassContext(metalog.Client(**cls.options))

    def stored(self, prefix):
        return b" ".join(it.data + " ".join(it.also).encode() for it in self.client.records(prefix=prefix))


async def echo(_, input):
    return input


# Each gets a client or a context, a tag, and a dict that is changed as soon as the call has been made.
OUTSIDE = {
    "AsyncClient.append": lambda c, tag, it: c.append(tag, it["buffer"], also=it["list"]),
    "AsyncClient.append_batch": lambda c, tag, it: c.append_batch(
        tag, [Entry(memoryview(it["buffer"]), also=it["list"])]
    ),
    "State.apply": lambda c, tag, it: State(c, tag, keep_op).apply("", it["json"]),
    "State.transact": lambda c, tag, it: State(c, tag).transact(it["list"], lambda _: (["early"], None)),
    "Queue.put": lambda c, tag, it: Queue(c, tag).put(it["json"]),
    "Queue.put_many": lambda c, tag, it: Queue(c, tag).put_many([metalog.NewJob(it["json"])]),
    "run_async": lambda c, tag, it: workflow.run_async(c, tag, echo, it["json"]),
    "start_async": lambda c, tag, it: workflow.start_async(c, tag, it["json"], labels=it["labels"]),
    "signal_async": lambda c, tag, it: workflow.signal_async(c, tag, "go", value=it["json"]),
}
INSIDE = {
    "AsyncContext.apply": lambda c, tag, it: c.apply("a", State(None, tag, keep_op), "/key", it["json"]),
    "AsyncContext.signal": lambda c, tag, it: c.signal(f"{tag}/to", "go", it["json"]),
    "AsyncContext.start": lambda c, tag, it: c.start(f"{tag}/child", it["json"]),
    "AsyncContext.child": lambda c, tag, it: c.child(f"{tag}/child", it["json"]),
}
# These store nothing under a tag of the caller's, and have tests of their own.
OTHERS = {
    "schedule_async",
    "cancel_all_async",
    "retry_all_async",
    "move_all_async",
    "State.get_many",
    "Queue.ack_many",
}


def call_and_change(call, on, tag):
    given = {"json": {"lines": [["early"]]}, "buffer": bytearray(b"early"), "list": [f"{tag}/early"]}
    given["labels"] = collections.ChainMap({"when": "early"})
    work = call(on, tag, given)
    given["json"]["lines"][0][0] = given["list"][0] = given["labels"]["when"] = "later"
    given["buffer"][:] = b"later"
    return work


class Values(WithCluster):
    def with_client(self, work):
        async def main():
            async with AsyncClient(**self.options) as client:
                return await work(client)

        return asyncio.run(main())

    def assert_early(self, tag):
        self.assertIn(b"early", self.stored(tag))
        self.assertNotIn(b"later", self.stored(tag))

    def test_every_call_that_takes_a_value_is_tried(self):
        calls = {name: it for name, it in vars(workflow).items() if name.endswith("_async")}
        for cls in AsyncClient, State, Queue, Lock, metalog.Job, workflow.AsyncContext:
            calls |= {f"{cls.__name__}.{name}": it for name, it in vars(cls).items() if name[0] != "_"}
        takes_value = re.compile(
            r"(?<!options): (typing\.)?(Any|bytes|collections\.abc\.(Sequence|Iterable|Mapping))"
        )
        found = {
            name
            for name, it in calls.items()
            if callable(it)
            and not inspect.isasyncgenfunction(it)
            and takes_value.search(str(inspect.signature(it)))
        }
        self.assertEqual(found, {*OUTSIDE, *INSIDE, *OTHERS})

    def test_frameworks_can_tell_that_they_must_await_it(self):
        for call in AsyncClient(**self.options).append, workflow.signal_async:
            self.assertTrue(inspect.iscoroutinefunction(call))

    def test_a_call_from_outside_takes_its_value_at_once(self):
        for name, call in OUTSIDE.items():
            with self.subTest(name):
                tag = f"{name}/"
                self.with_client(lambda client, call=call, tag=tag: call_and_change(call, client, tag))
                self.assert_early(tag)

    def test_a_workflows_call_takes_its_value_at_once(self):
        for name, call in INSIDE.items():

            async def flow(context, _, call=call):
                await call_and_change(call, context, context.id)

            async def run(client, name=name, flow=flow):
                parent = asyncio.create_task(workflow.run_async(client, name, flow))
                if name.endswith("child"):
                    await client.read(f"{name}/child", wait=60)
                    await workflow.run_async(client, f"{name}/child", echo)
                await parent

            with self.subTest(name):
                self.with_client(run)
                self.assert_early(name)

    def test_so_do_the_other_calls(self):
        workflow.start(self.client, "others/1", labels={"when": "early"})
        workflow.register(self.client, "others/", "http://127.0.0.1:9/", version="2")
        workflow.register(self.client, "others/", "http://127.0.0.1:9/", version="1", share=0)
        eventually("the list", lambda: list(workflow.list(self.client, "others/")))
        State(self.client, "others/", keep_op).apply("/early", 1)
        calls = {
            "schedule_async": lambda c, tag, it: workflow.schedule_async(
                c, tag, YEARLY, it["json"], labels=it["labels"]
            ),
            "cancel_all_async": lambda c, tag, it: workflow.cancel_all_async(
                c, tag, labels=it["labels"], dry_run=True
            ),
            "retry_all_async": lambda c, tag, it: workflow.retry_all_async(
                c, tag, labels=it["labels"], dry_run=True
            ),
            "move_all_async": lambda c, tag, it: workflow.move_all_async(
                c, tag, to="1", labels=it["labels"], dry_run=True
            ),
            "State.get_many": lambda c, tag, it: State(c, "").get_many(it["list"]),
        }
        got = {
            name: self.with_client(lambda c, it=it: call_and_change(it, c, "others/"))
            for name, it in calls.items()
        }
        schedule = got.pop("schedule_async")
        self.assertEqual((schedule.input, schedule.labels), ({"lines": [["early"]]}, {"when": "early"}))
        self.assertEqual(list(got.values()), [["others/1"]] * 3 + [[1]])

    def test_a_retry_applies_the_same_operation(self):
        seen, op = [], {"take": 1}

        def reducer(_, given):
            seen.append(given["take"])
            op["take"] = 50
            return 1 // (len(seen) - 1), None

        state = State(self.client, "retried/", reducer)
        workflow.run(self.client, "retried/1", lambda context, _: context.apply("take", state, "key", op))
        self.assertEqual(seen, [1, 1])

    def test_a_workflow_goes_on_whose_signal_an_earlier_release_read_late(self):
        def flow(first, fails):
            async def run(context, _):
                value = [first]
                sending = context.signal("late/to", "go", value)
                value[0] = "later"
                await sending
                await context.step("next", lambda _: 1 // (not fails), retries=0)

            return lambda client: workflow.run_async(client, "late/1", run)

        self.assertRaises(ZeroDivisionError, self.with_client, flow("later", fails=True))
        self.with_client(flow("early", fails=False))
        self.assertEqual(len(list(self.client.records("late/to"))), 1)

    def test_what_json_would_change_is_refused(self):
        loop = []
        loop += [loop, loop]
        for value in b"x", {1: 2}, {"a": {None: 2}}, {1}, float("nan"), uuid.uuid4(), loop:
            for name, call in OUTSIDE.items():
                if name.startswith("AsyncClient") or name == "State.transact":
                    continue
                with self.subTest(name, value=type(value)), self.assertRaises((TypeError, ValueError)):
                    self.with_client(
                        lambda c, call=call, value=value: call(c, "refused/", {"json": value, "labels": {}})
                    )
        self.assertEqual(self.stored("refused/"), b"")


class Names(WithCluster):
    def named_calls(self):
        client = self.client
        return {
            "lock": lambda it: Lock(client, it).acquire(wait=0),
            "queue": lambda it: Queue(client, it).put(1),
            "dead letters": lambda it: Queue(client, it).dead_letters.size(),
            "position": client.position,
            "follower": lambda it: next(client.follow_pages("tag", position=it)),
            "limit": lambda it: workflow.set_limit(client, "names/", it, concurrency=1),
            "removed limit": lambda it: workflow.remove_limit(client, "names/", it),
            "fair key": lambda it: workflow.schedule(client, "names/", YEARLY, fair_key=it),
            "schedule": lambda it: workflow.schedule(client, it, YEARLY),
            "schedules": lambda it: list(workflow.schedules(client, it)),
            "pause": lambda it: workflow.pause_schedule(client, it),
            "resume": lambda it: workflow.resume_schedule(client, it),
            "unschedule": lambda it: workflow.unschedule(client, it),
            "register": lambda it: workflow.register(client, it, NOWHERE),
            "unregister": lambda it: workflow.unregister(client, it),
            "prefix": lambda it: workflow.cancel_all(client, it),
            "state": lambda it: workflow.cancel_all(client, "names/", state=it),
            "label": lambda it: workflow.cancel_all(client, labels={"region": it}),
            "label's name": lambda it: workflow.retry_all(client, labels={it: "eu"}),
            "schedule's label": lambda it: workflow.schedule(client, "names/", YEARLY, labels={"region": it}),
        }

    def test_a_name_with_two_spellings_is_refused_with_both(self):
        for name, call in self.named_calls().items():
            with self.subTest(name), self.assertRaisesRegex(MetalogError, "invalid.*'press'.*'Name.PRESS'"):
                call(Name.PRESS)

    def test_what_has_no_text_is_refused(self):
        for name, call in self.named_calls().items():
            for value in b"press", object(), frozenset("a"), enum.Enum("Plain", {"PRESS": "press"}).PRESS:
                with (
                    self.subTest(name, value=value),
                    self.assertRaisesRegex((MetalogError, TypeError), "must|prints as"),
                ):
                    call(value)
        self.assertRaisesRegex(MetalogError, "must be text", workflow.cancel_all, self.client, "a", state=[])

    def test_a_name_with_one_spelling_is_its_text(self):
        for name in enum.StrEnum("Good", {"A": "good"}).A, uuid.uuid4(), pathlib.Path("a/b"), 7:
            self.assertTrue(Lock(self.client, name, lease=3600).acquire(wait=0))
            self.assertIsNone(Lock(self.client, str(name)).acquire(wait=0))
        zone = zoneinfo.ZoneInfo("Asia/Tokyo")
        self.assertEqual(
            workflow.schedule(self.client, "zoned/", YEARLY, time_zone=zone).time_zone, "Asia/Tokyo"
        )

    def test_tags_keys_events_and_ids_are_their_values(self):
        client = self.client
        client.append(Name.TAG, "1", id=Name.GO)
        self.assertEqual(client.by_id("enum/tag", "go").data, b"1")
        pages = client.follow_pages(Name.TAG, position="enum/position")
        next(pages), client.append(Name.TAG, "2"), next(pages)
        self.assertEqual(client.position("enum/position").lag, 1)
        State(client, Name.TAG, keep_op).apply(Name.GO, 5)
        self.assertEqual(State(client, "enum/taggo").get(""), 5)

        def flow(context, _):
            context.step(Name.GO, lambda _: None)
            context.step(context.wait_for(Name.GO), fail)

        workflow.start(client, Name.FLOW, labels={Name.GO: Name.PRESS})
        workflow.signal(client, Name.FLOW, Name.GO, "last", id=Name.GO)
        self.assertRaises(workflow.TerminalError, workflow.run, client, Name.FLOW, flow)
        status = workflow.show(client, Name.FLOW)
        self.assertEqual((status.steps, status.labels), (["Name.GO", "last"], {"go": "press"}))
        self.assertEqual(workflow.restart(client, Name.FLOW, from_step=Name.GO, force=True), "enum/flow~2")


class TypeScript(WithCluster):
    def test_every_call(self):
        variables = os.environ | {"METALOG_ENDPOINT": self.cluster.names["engine0"]}
        program = pathlib.Path(__file__).with_name("node_handover.js")
        subprocess.run(["node", program], env=variables, check=True, timeout=240)
