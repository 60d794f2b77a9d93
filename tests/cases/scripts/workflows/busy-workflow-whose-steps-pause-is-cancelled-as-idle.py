"""A shipment has a leg every ten minutes, and each leg's step polls once with `RetryAfter` before it
succeeds. It has finished a step minutes ago. Right: `cancel_all(idle_for=2h)` spares it, as 0.6.0 does.
--control: it sleeps between its steps, and they succeed at once.
"""

import logging
import os

from kit.case import BIN, CONTROL, given, verdict
from metalog import workflow
from metalog.testing import Sandbox

logging.disable(logging.CRITICAL)
os.environ["METALOG_BINARY"] = BIN
asked, arrived = set(), []


def await_leg(key):
    if key not in asked and not CONTROL:
        asked.add(key)
        raise workflow.RetryAfter(600)
    arrived.append(key)


def ship(context, _):
    for leg in range(100):
        if CONTROL:
            context.sleep(f"travel {leg}", 600)
        context.step(f"leg {leg}", await_leg)


with Sandbox({"ship/": ship}) as box:
    workflow.start(box.client, "ship/1", None)
    box.advance(hours=3)
    given(len(arrived) > 10, f"only {len(arrived)} legs")
    cancelled = workflow.cancel_all(box.client, "ship/", idle_for=7200)
    verdict(not cancelled, f"after {len(arrived)} legs in three hours, the cancel took {cancelled}")
