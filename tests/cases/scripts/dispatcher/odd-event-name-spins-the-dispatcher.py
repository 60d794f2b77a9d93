"""A waiting workflow holds no process, and an idle cluster's log doesn't grow. A workflow waits for an
event that is named after a text which was cut in the middle of an emoji. It must wait quietly, or fail with
an error and back off. --control: the text is cut one place later.
"""

import time

from kit.case import CONTROL, finish
from kit.workflows import World, sdks

PYTHON = """
async def ship(context, name):
    return await context.wait_for("signed by " + name)
"""
TS = """
async function ship(context, name) {
  return await context.waitFor("signed by " + name);
}
"""
with World() as w:
    findings = []
    for sdk in sdks("py", "ts"):
        w.serve(sdk, TS if sdk == "ts" else PYTHON)
        id = f"{sdk}/ship/1"
        try:
            w.start(id, "Ada \U0001f382" if CONTROL else "Ada \ud83c")
        except (TypeError, ValueError) as refusal:
            findings.append((sdk, True, f"the input is refused: {refusal}"))
            continue
        time.sleep(5)
        findings.append(
            (
                sdk,
                w.calls[id] < 20,
                f"in 5 s the waiting workflow was called {w.calls[id]} times, and its history got "
                f"{len(w.ids(id))} records",
            )
        )
        w.cli("workflows", "cancel", id, "--force")
    finish(findings)
