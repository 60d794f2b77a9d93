"""A tiny saga with every combination of faults and deploys. The checks never read its history."""

import itertools
import json
from collections import Counter

from metalog import MetalogError, workflow
from workflow_stories import Stories, story

FAULTS = list(itertools.product([None, "lost answer", "crash", "refusal"], repeat=2))
# After a success or a refusal there is no second call.
FIRST_FAULTS = [it for it in FAULTS if it[0] in ("lost answer", "crash") or not it[1]]
CHANGES = ["add", "remove", "rename"]
DEPLOYS = list(itertools.product([False, True], repeat=2))  # Whether the first calls reach the new code.


class Saga:
    """The workflow `doubtful` makes one charge, and then fails."""

    def __init__(self, id, shape, attempts, change, faults, deploys, format=5, has_undo=True):
        self.id, self.way = id, (shape, attempts, change, faults, deploys, format, has_undo)
        self.input = {
            "value": {"shape": shape, "attempts": attempts, "change": change, "has_undo": has_undo},
            "workflow_format": format,
        }
        self.children = [f"{id}/old", f"{id}/new"] if shape == "child" else []
        self.faults, self.deploys = list(faults), [*deploys, *[False, True] * 12]
        self.completes = False
        # By key, the step whose charge stands. A release that made no claims has died in the charge.
        self.books = {"unknown": "old"} if format < 5 else {}

    def next_code(self):
        return {
            "is_new": self.deploys.pop(0),
            "fault": next(iter(self.faults), None),
            "completes": self.completes,
        }

    def count_charges(self):
        return sum(map(bool, self.books.values()))

    def note(self, calls):
        for verb, name, key in map(str.split, calls):
            if verb == "refund":
                self.books |= {key: None for key, it in self.books.items() if it == name}
                continue
            del self.faults[:1]
            if verb == "charge":
                self.books.setdefault(key, name)


class Doubt(Stories):
    def children_of(self, saga):
        return [id for id in saga.children if self.client.by_id(id, "input")]

    def unfinished(self, saga):
        return [id for id in [saga.id, *self.children_of(saga)] if not self.client.by_id(id, "result")]

    def run_to_end(self, left):
        """The calls time out at once, so no undo has to wait for long."""
        while left:
            self.assertTrue(left[0].deploys, f"it doesn't end: {left[0].way}")
            calls = [
                (saga, self.begin_call(id, "doubtful", {"timeout_ms": 1}, code=code))
                for saga in left
                for code in [saga.next_code()]
                for id in self.unfinished(saga)
            ]
            for saga, answer in calls:
                saga.note(answer()["calls"])
            left = list(filter(self.unfinished, left))

    def failed(self, prefix, ways):
        sagas = [Saga(f"{prefix}/{n}", *way) for n, way in enumerate(ways)]
        for saga in sagas:
            self.client.append(saga.id, json.dumps(saga.input), id="input", hold=True)
        self.run_to_end(sagas)
        return sagas

    def assert_none(self, sagas, is_wrong):
        wrong = [it.way for it in sagas if is_wrong(it)]
        self.assertFalse(wrong[:3], f"{len(wrong)} of {len(sagas)}: {Counter(way[:3] for way in wrong)}")

    def restart(self, saga, force=False):
        """False if it is refused. It is forced unless the refusal says that a success would be repeated."""
        step = next((it for it in workflow.show(self.client, saga.id).steps if it in ("old", "new")), None)
        try:
            saga.id = workflow.restart(self.client, saga.id, from_step=step, force=force)
        except MetalogError as refusal:
            self.assertEqual(refusal.code, "invalid")
            may_force = "Force it" in refusal.message and "has succeeded" not in refusal.message
            return may_force and self.restart(saga, force=True)
        saga.faults, saga.deploys, saga.completes = [], [True, False] * 12, True
        return True

    @story()
    def test_a_saga_that_has_failed_keeps_no_charge(self, prefix):
        ways = itertools.product(["plain", "nested"], [None, 2], CHANGES, FIRST_FAULTS, DEPLOYS)
        self.assert_none(self.failed(prefix, ways), Saga.count_charges)

    @story()
    def test_nor_does_its_one_child(self, prefix):
        sagas = self.failed(prefix, itertools.product(["child"], [2], CHANGES, FIRST_FAULTS, DEPLOYS[1:3]))
        self.assert_none(sagas, lambda it: it.count_charges() or len(self.children_of(it)) > 1)

    @story()
    def test_after_a_restart_the_charge_stands_once(self, prefix):
        ways = itertools.product(
            ["plain", "nested"], [None, 2], CHANGES, FIRST_FAULTS, DEPLOYS[1:3], [5], [False, True]
        )
        copies = list(filter(self.restart, self.failed(prefix, ways)))
        self.assertGreater(len(copies), 200)
        self.run_to_end(copies)
        self.assert_none(copies, lambda it: it.count_charges() != workflow.result(self.client, it.id))

    @story()
    def test_nor_does_one_that_an_earlier_release_began(self, prefix):
        ways = itertools.product(["plain", "nested"], [None, 2], [None], FAULTS, [()], [4])
        self.assert_none(self.failed(prefix, ways), Saga.count_charges)

    @story()
    def test_a_child_that_may_have_been_started_halts_code_that_lacks_it(self, id):
        workflow.start(self.client, id, f"{id}/child")
        slow, gate = self.stalled(id, "parent", "workflow/start")
        self.assertIn("has begun 'start/", self.call(id, "ship", status=500)["text"])
        gate.open()
        self.assertEqual((slow()["status"], self.books(id)), (200, []))
