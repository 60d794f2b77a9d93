"""A script runs a workflow with `workflow.run`. Its charge has `attempts=1` and an `undo`, and takes 70 s.
The manual gives such a run no timeout. A second process calls `run` for the same ID, and "calling it twice is
harmless". So the workflow must complete, with one charge and no refund.

In the control there is no second process.
"""

import os
import subprocess
import sys

from kit.case import CONTROL, spawn, until, verdict
from kit.workflows import World

SCRIPT = """
import json, os, urllib.request
import metalog
def bank(what):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    return lambda key, *_: opener.open(os.environ["BANK"], json.dumps([what, key, "job/1"]).encode()).status
metalog.workflow.run(
    metalog.Client(), "job/1", lambda context, _: context.step("charge", bank("charge"), attempts=1,
        undo=bank("refund"))
)
"""
ID = "job/1"

with World() as w:
    env = os.environ | {"BANK": w.bank.url, "METALOG_ENDPOINT": ",".join(w.addresses)}
    gate = w.bank.delay("charge", ID)
    for _ in range(1 if CONTROL else 2):
        spawn(sys.executable, "-c", SCRIPT, env=env, stderr=subprocess.DEVNULL)
        gate.await_it("the charge")
    until(lambda: w.has_ended(ID), 70)
    gate.open()
    until(lambda: w.has_ended(ID) and "charge" in w.bank.effects(ID))
    books = w.bank.effects(ID)
    verdict(books == ["charge"] and w.show(ID).state == "completed", f"it is {w.describe(ID)}, with {books}")
