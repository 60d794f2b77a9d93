"""Small sagas fail in every way, and are restarted from every step. Only the bank's books judge the copy."""

import itertools
import logging
import re
from concurrent.futures import ThreadPoolExecutor

from metalog import MetalogError, workflow
from workflow_stories import Stories

STEPS = "a", "b", "c"
# The steps that lie inside the step "outer", and those that have an undo.
SHAPES = [("", ""), ("", "a"), ("", "b"), ("", "abc"), ("ab", ""), ("ab", "o"), ("bc", "a"), ("bc", "ao")]
FAILURES = [*itertools.product(STEPS[1:], ["refused", "lost"]), ("end", "refused")]


class Saga:
    def __init__(self, inner, undoable, faults):
        self.inner, self.undoable, self.faults = inner, undoable, dict(faults)
        self.books = {}  # By key, the step whose effect stands. A key that was used once does nothing again.

    def __call__(self, context, _):
        def step(name, call=None):
            undo = {"undo": lambda *_: self.undo(name)} if name[0] in self.undoable else {}
            context.step(name, call or (lambda key: self.book(name, key)), attempts=1, **undo)

        for name in STEPS:
            if name not in self.inner:
                step(name)
            elif name == self.inner[0]:
                step("outer", lambda _: [step(it) for it in self.inner])
        self.refuse("end")

    def refuse(self, name):
        if self.faults.get(name) == "refused":
            raise workflow.TerminalError(f"{name} is refused")

    def lose_answer(self, name):
        if self.faults.get(name) == "lost":
            self.faults[name] = "refused"  # An undo is called again, and then fails in doubt.
            raise TimeoutError(name)

    def book(self, name, key):
        self.books.setdefault(key, None if self.faults.get(name) == "refused" else name)
        self.refuse(name)
        self.lose_answer(name)

    def undo(self, name):
        self.refuse(f"undo {name[0]}")
        undone = tuple(self.inner if name == "outer" else name)
        self.books |= {key: None for key, it in self.books.items() if it in undone}
        self.lose_answer(f"undo {name[0]}")


def ways():
    for (inner, undoable), failure in itertools.product(SHAPES, FAILURES):
        of_undos = [[(f"undo {it}", fault)] for it in undoable[:2] for fault in ("refused", "lost")]
        for more, from_step in itertools.product([[], *of_undos], [None, *STEPS]):
            yield inner, undoable, [failure, *more], from_step


class RestartedSagas(Stories):
    def restart(self, id, from_step):
        """The copy, and the steps that its refusal has said would be repeated."""
        try:
            return workflow.restart(self.client, id, from_step=from_step), ""
        except MetalogError as refusal:
            self.assertEqual(refusal.code, "invalid")
            if "Force it" not in refusal.message:
                return None, ""
            named = re.findall(r"'(\w+)' has succeeded", refusal.message)
            return workflow.restart(self.client, id, from_step=from_step, force=True), named

    def copy_completes(self, number, way):
        *faults, from_step = way
        saga = Saga(*faults)
        self.assertRaises(workflow.TerminalError, workflow.run, self.client, f"saga/{number}", saga)
        copy, named = self.restart(f"saga/{number}", from_step)
        if not copy:
            return False
        saga.faults.clear()
        try:
            workflow.run(self.client, copy, saga)
        except workflow.TerminalError:
            return False  # A copy from past a failure fails again.
        for name in STEPS:
            may_repeat = name in named or (name in saga.inner and "outer" in named)
            self.assertIn([*saga.books.values()].count(name), (1, 1 + may_repeat), (name, way))
        return True

    def test_each_effect_stands_once_unless_a_refusal_has_named_it(self):
        logging.disable()
        self.addCleanup(logging.disable, logging.NOTSET)
        with ThreadPoolExecutor(16) as threads:
            self.assertGreater(sum(threads.map(self.copy_completes, itertools.count(), ways())), 200)
