"""A step may begin children and sleeps of its own, and "sleeps go by" a sandbox's clock. A step awaits a
child that sleeps for a week, as in temporalio/sdk-java 1565. Right: `advance(days=8)` returns, and the parent
has completed. --control: the workflow awaits the child outside a step.
"""

from kit.case import BIN, CONTROL, verdict
from kit.functions import state_of
from metalog import MetalogError, workflow
from metalog.testing import Sandbox


def parent(context, _):
    if CONTROL:
        return context.child("child/1", None)
    return context.step("all", lambda key: context.child("child/1", None))


def child(context, _):
    context.sleep("a week", 7 * 86_400)


with Sandbox({"parent/": parent, "child/": child}, binary=BIN) as box:
    workflow.start(box.client, "parent/1", None)
    try:
        box.advance(days=8)
    except MetalogError as error:
        verdict(False, error)
    verdict(
        state_of(box.client, "parent/1") == "completed", f"the parent is {state_of(box.client, 'parent/1')}"
    )
