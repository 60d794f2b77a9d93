"""docs/testing-workflows.md: "Sleeps, timeouts, retries, ... go by that clock". A test runs a workflow with
`workflow.run` in a thread, and skips two hours past its sleep of one. Right: the run ends within 15 s.
--control: the cluster runs it.
"""

import threading
import time

from kit.case import BIN, CONTROL, until, verdict
from kit.functions import state_of
from metalog import workflow
from metalog.testing import Sandbox


def remind(context, _):
    context.sleep("an hour", 3600)


with Sandbox({"reminder/": remind}, binary=BIN) as box:
    if CONTROL:
        workflow.start(box.client, "reminder/1", None)
    else:
        threading.Thread(
            target=workflow.run, args=(box.client, "reminder/1", remind, None), daemon=True
        ).start()
    time.sleep(1)
    box.advance(hours=2)
    ended = until(lambda: state_of(box.client, "reminder/1") == "completed", 15)
    verdict(ended, f"15 s after the skip, it is {state_of(box.client, 'reminder/1')}")
