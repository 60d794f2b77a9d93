"""A tiny saga with every combination of faults and deploys. The checks never read its history."""

import itertools
import json
from collections import Counter

from metalog import workflow
from workflow_stories import Stories, story

FAULTS = list(itertools.product([None, "lost answer", "crash", "refusal"], repeat=2))
DEPLOYS = list(itertools.product([False, True], repeat=2))  # Whether the first calls reach the new code.


class Saga:
    """The workflow `doubtful` makes one charge, and then fails."""

    def __init__(self, id, shape, attempts, change, faults, deploys, format=5):
        self.id, self.way = id, (shape, attempts, change, faults, deploys)
        self.input = {
            "value": {"shape": shape, "attempts": attempts, "change": change},
            "workflow_format": format,
        }
        self.faults, self.deploys = list(faults), [*deploys, *[False, True] * 12]
        # A release that made no claims has died in the charge.
        self.standing = {"old"} if format < 5 else set()

    def next_code(self):
        return {"is_new": self.deploys.pop(0), "fault": self.faults[0] if self.faults else None}

    def note(self, calls):
        for verb, name in map(str.split, calls):
            if verb == "refund":
                self.standing.discard(name)
                continue
            del self.faults[:1]
            if verb == "charge":
                self.standing.add(name)


class Doubt(Stories):
    def finish(self, sagas):
        """The calls time out at once, so no undo has to wait for long."""
        for saga in sagas:
            self.client.append(saga.id, json.dumps(saga.input), id="input", hold=True)
        left = sagas
        while left:
            self.assertTrue(left[0].deploys, f"it doesn't end: {left[0].way}")
            calls = [
                self.begin_call(it.id, "doubtful", {"timeout_ms": 1}, code=it.next_code()) for it in left
            ]
            for saga, answer in zip(left, calls, strict=True):
                saga.note(answer()["calls"])
            left = [it for it in left if not self.client.by_id(it.id, "result")]
        wrong = [it.way for it in sagas if it.standing]
        self.assertFalse(wrong[:3], f"{len(wrong)} of {len(sagas)}: {Counter(way[:3] for way in wrong)}")

    @story()
    def test_a_saga_that_has_failed_keeps_no_charge(self, prefix):
        # After a success or a refusal there is no second call.
        faults = [it for it in FAULTS if it[0] in ("lost answer", "crash") or not it[1]]
        ways = itertools.product(["plain", "nested"], [None, 2], ["add", "remove", "rename"], faults, DEPLOYS)
        self.finish([Saga(f"{prefix}/{n}", *way) for n, way in enumerate(ways)])

    @story()
    def test_nor_does_one_that_an_earlier_release_began(self, prefix):
        ways = itertools.product(["plain", "nested"], [None, 2], [None], FAULTS, [()], [4])
        self.finish([Saga(f"{prefix}/{n}", *way) for n, way in enumerate(ways)])

    @story()
    def test_a_child_that_may_have_been_started_halts_code_that_lacks_it(self, id):
        workflow.start(self.client, id, f"{id}/child")
        slow, gate = self.stalled(id, "parent", "workflow/start")
        self.assertIn("has begun 'start/", self.call(id, "ship", status=500)["text"])
        gate.open()
        self.assertEqual((slow()["status"], self.books(id)), (200, []))
