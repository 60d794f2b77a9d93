"""test_workflow_property.py for runs that a dispatcher calls for, with children and cancels too.

The test is the dispatcher. It calls only when the notes ask for it, so a lost wake-up fails it at once.
"""

import hmac
import json
import random
import time
from collections import defaultdict

import metalog
from drawn_workflows import CONCURRENT, SEQUENTIAL, WITH_CHILDREN, draw_program, lines_of, signals_for
from metalog import workflow
from workflow_checks import WithDrivers, seeds

TRIALS = 12


class Dispatched(WithDrivers):
    def run_seed(self, seed):
        draw = random.Random(seed)
        blocking = seed % 4 == 0
        program = draw_program(seed, SEQUENTIAL if blocking else CONCURRENT, operations=WITH_CHILDREN)
        for line in lines_of(program):
            if line["do"] != "step" and line.get("ms") == 40:
                line["ms"] = 120  # A shorter wait stays in its run.
        kinds = ["blocking" if blocking else "asyncio", "node"]

        # What reaches each workflow from outside, in this order. None is a cancel.
        inboxes = {f"{seed}/{index}": signals_for(program) + [None] * (index % 2) for index in range(TRIALS)}
        for id, inbox in inboxes.items():
            draw.shuffle(inbox)
            self.assertTrue(workflow.start(self.client, id))
        self.children, reports, live = set(), defaultdict(list), list(inboxes)
        while live:
            running = []
            for id in live:
                records = list(self.client.records(id))
                if self.wants_a_call(id, records, inboxes[id] or self.children_left(id, records)):
                    twins = range(draw.choice([1, 1, 2]))
                    running += [(id, records, self.call(draw, kinds, id, program)) for _ in twins]
            for id in draw.sample(live, len(live) // 2 + 1):
                self.feed(draw, id, inboxes[id])
            for id, records, wait in running:
                report = wait() | {"after_cancel": any(it.id == "workflow/cancel" for it in records)}
                self.assertFalse({f"step/{call[0]}" for call in report["calls"]} & {it.id for it in records})
                reports[id].append(report)
                self.check_answer(id, records, report)
            time.sleep(0.01)
            live = [id for id in live if not self.client.by_id(id, "result")]
        for id in inboxes:
            self.check_result(id, program, reports[id])

    def wants_a_call(self, id, records, more_to_come):
        last = [it for it in records if it.tag == id and it.id.startswith(("signal/", "workflow/"))][-1]
        if not last.id.startswith("workflow/suspend/"):
            return True
        until = json.loads(last.data).get("until")
        self.assertTrue(until is not None or more_to_come, f"nothing will wake {id}")
        return until is not None and until < time.time() * 1000

    def call(self, draw, kinds, id, program):
        """With no time to spare, a run calls one batch of steps and suspends."""
        fields = {"time": int(time.time() * 1000), "timeout_ms": draw.choice([0, 600_000, 600_000])}
        call = json.dumps({"id": id, "prefix": "", **fields})
        key = self.client.call(metalog.request.function_keys(""))[0]
        signature = "v1=" + hmac.digest(key, call.encode(), "sha256").hex()
        crash_at = draw.choice([0, draw.randint(1, 4), draw.randint(1, 16)])
        arguments = {"program": program, "crash_at": crash_at, "call": call, "signature": signature}
        return self.begin(draw.choice(kinds), id, {"do": "call", **arguments})

    def children_left(self, id, records):
        return {it.tag for it in records if it.id == "workflow/start" and it.tag != id} - self.children

    def feed(self, draw, id, inbox):
        if children := self.children_left(id, self.client.records(id)):
            self.children.add(child := min(children))
            workflow.run(self.client, child, lambda _, input: f"child of {input}")
        if inbox and draw.random() < 0.7:
            if signal := inbox.pop():
                self.send([(id, *signal)])
            else:
                workflow.cancel(self.client, id)

    def check_answer(self, id, before, report):
        """The dispatcher takes success to mean a new suspension, or the result."""
        if report["status"] == 200:
            new = self.client.records(id, after=before[-1].seq)
            self.assertTrue([it for it in new if it.id.startswith(("workflow/suspend/", "result"))], id)

    def check_result(self, id, program, reports):
        # The run that recorded the result may have crashed before it could tell of that.
        status = workflow.show(self.client, id)
        for outcome in filter(None, (report["outcome"] for report in reports)):
            self.assertEqual(outcome.get("value"), status.result, id)
            self.assertEqual("value" in outcome, status.state == "completed", id)
        seen = self.check_runs(id, program, reports)
        # A run that knows of the cancel calls no step until the workflow has been given it.
        outcomes = [outcome for _, outcome in seen]
        end = outcomes.index("cancelled") + outcomes.count("cancelled") if "cancelled" in outcomes else None
        called = {call[0] for report in reports if report["after_cancel"] for call in report["calls"]}
        self.assertFalse(called & {name for name, _ in seen[:end]}, id)
        if end:
            self.assertNotIn("cancelled", outcomes[end:], id)


for each in seeds("0:16"):
    setattr(Dispatched, f"test_seed_{each}", lambda self, seed=each: self.run_seed(seed))
