"""docs/managing-workflows.md: a restart is refused if "a step's outcome is unknown", and by force "those
whose outcome is unknown keep" their keys. Under 0.3.0, a workflow fails at one step while its charge, in
another branch, has reached the bank and has no answer yet. After the upgrade an operator restarts it, and
forces that only if the refusal names no risk but the harmless step that failed. Right: the bank sees one key
for the charge. --control has this release before the stop too. It needs METALOG_OLD_BINARY, with that
checkout's SDKs built.
"""

import re

from kit.case import CONTROL, given, until, verdict
from kit.old_functions import Upgraded
from metalog import MetalogError, workflow

CODE = """
async function ship(context) {
  const pause = (ms) => new Promise((resolve) => setTimeout(resolve, ms));
  const charge = async (key) => {
    bank("charge", key);
    await pause(5000);
  };
  const checkAddress = async () => {
    await pause(300);
    if (!NEW) throw new workflow.TerminalError("unknown postcode");
  };
  await Promise.all([context.step("charge", charge), context.step("check address", checkAddress)]);
}
"""
HARMLESS = r"a restart could repeat an effect: the step 'check address' may have had its effect\. Force it"

system = Upgraded(CODE, from_old=not CONTROL, typescript=True)
system.cluster.must("workflows", "start", "ship/1")
given(until(lambda: "\tresult\t" in system.cluster.must("read", "ship/1"), 30), "the workflow didn't fail")
given(system.calls("charge"), "the charge wasn't called")
client = system.upgrade()
said = "no refusal"
try:
    try:
        copy = workflow.restart(client, "ship/1", from_step="check address")
    except MetalogError as refusal:
        if not re.search(HARMLESS, said := str(refusal)):
            raise
        copy = workflow.restart(client, "ship/1", from_step="check address", force=True)
except MetalogError as refusal:
    given(refusal.code == "invalid", refusal)
    verdict(True, f"the restart was refused: {refusal}")
workflow.result(client, copy, timeout=60)
keys = {key for _, key in system.calls("charge")}
verdict(len(keys) == 1, f"the bank got {len(keys)} keys for the charge. Before the force: {said}")
