"""docs/managing-workflows.md: in a forced restart, steps "whose outcome is unknown keep their" keys. The SDK
of 0.4.0 runs a payment whose charge reaches the bank and loses its answer, until the step has used up its
attempts. The SDK is upgraded, and the operator restarts the workflow by force.

- `inner`: the charge is a step inside the step with `attempts`.
- `patched`: the new code has another step for the charge, under `patched`.

Right: the restart is refused, or the bank has one charge. In the control this release's SDK runs it from the
start. It needs METALOG_OLD_BINARY, in a checkout of 0.4.0.
"""

import os
from pathlib import Path

import metalog
from kit import workflows
from kit.case import CONTROL, PYTHON_SDK, finish, given, needs, until
from metalog import workflow

SOURCE = """
def charging(id):
    def charge(key):
        bank("charge", key, id)
        if not MENDED:
            raise TimeoutError("no answer")
    return charge
async def inner(context, _):
    def pay(key):
        return context.step("charge", charging(context.id), retries=0)
    context.step("pay", pay, attempts=1)
async def patched(context, _):
    name = "charge v2" if MENDED and context.patched("v2") else "charge"
    context.step(name, charging(context.id), attempts=1)
"""

needs("METALOG_OLD_BINARY" in os.environ, "METALOG_OLD_BINARY")
old_sdk = str(Path(os.environ["METALOG_OLD_BINARY"]).parents[2] / "clients/python/src")
with workflows.World(set="dispatcher.timeout=3s") as w:
    workflows.PYTHON_SDK = PYTHON_SDK if CONTROL else old_sdk
    w.serve("py", SOURCE.replace("MENDED", "False"))
    ids = {way: f"py/{way}/1" for way in ("inner", "patched")}
    for id in ids.values():
        w.start(id)
    for id in ids.values():
        given(until(lambda id=id: w.has_ended(id), 40), w.describe(id))
        given(w.show(id).state == "failed" and w.bank.effects(id) == ["charge"], w.describe(id))
    workflows.PYTHON_SDK = PYTHON_SDK
    w.serve("py", SOURCE.replace("MENDED", "True"))
    findings = []
    for way, id in ids.items():
        try:
            copy = workflow.restart(w.client, id, force=True)
        except metalog.MetalogError as refusal:
            findings.append((way, not CONTROL, f"refused: {refusal}"))
            continue
        until(lambda copy=copy: w.has_ended(copy), 20)
        charges = w.bank.keys(id) + w.bank.keys(copy)
        findings.append((way, len(charges) == 1, f"the copy is {w.describe(copy)}; the bank has {charges}"))
    finish(findings)
