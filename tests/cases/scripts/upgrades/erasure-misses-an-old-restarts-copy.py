"""Release 0.5.0 restarts a workflow under a new ID, and a trim takes the original. After the upgrade the
original is erased. Right: that is refused, and names the copy, which still has the input.
--control: the cluster has the new release from the start.
"""

from contextlib import suppress

from kit.case import CONTROL, given, must_run, verdict
from kit.lifetime import trim_all
from kit.releases import NEW, OLD, Releases
from metalog import workflow


def refuse(key):
    raise workflow.TerminalError("no")


first = NEW if CONTROL else OLD
c = Releases(first)
log = c.client()
with suppress(workflow.TerminalError):
    workflow.run(log, "order/1", lambda context, _: context.step("label", refuse), {"card": "4111"})
endpoint = c.nodes["engine0"]["address"]
must_run(first, "workflows", "restart", "order/1", "--new-id", "again/1", "--force", "--endpoint", endpoint)
trim_all(log, wait=True)
c.upgrade()
given(c.cli("upgrade", "finalize")[0] == 0, "it wasn't finalized")
status, *said = c.cli("erase", "order/1")
verdict(status != 0 and "again/1" in str(said), f"the erasure ended with {status}: {said}")
