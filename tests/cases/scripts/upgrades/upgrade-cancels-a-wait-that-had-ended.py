"""CHANGELOG.md: "unfinished workflows go on", and "Give `cancellable=True` also to ... waits behind a
limiter". Under 0.3.0, a workflow with three queued parcels is cancelled. The first is refunded, the second
gets its scan and is delivered, and the third still waits. The new code marks the wait, as the changelog says.
Right: the second wait keeps its outcome, and the workflow ends with the third parcel refunded or delivered.
The control doesn't mark the wait. It needs METALOG_OLD_BINARY, with that checkout's SDKs built.
"""

from kit.case import CONTROL, given, until, verdict
from kit.old_functions import Upgraded
from metalog import workflow

CODE = """
async function ship(context) {
  let line = Promise.resolve();
  const limit = (job) => (line = line.then(job));
  await Promise.all([1, 2, 3].map((n) => limit(async () => {
    try {
      await context.waitFor(`scan ${n}`, NEW && MARKS ? { cancellable: true } : {});
    } catch (error) {
      if (!(error instanceof workflow.Cancelled)) throw error;
      return await context.step(`refund ${n}`, () => bank("refund", n), { cancellable: false });
    }
    await context.step(`deliver ${n}`, () => bank("deliver", n), { cancellable: false });
  })));
}
""".replace("MARKS", "false" if CONTROL else "true")


def waits_for(event):
    last = c.must("read", "ship/1").splitlines()[-1]
    return "workflow/suspend" in last and event in last


system = Upgraded(CODE, typescript=True)
c = system.cluster
c.must("workflows", "start", "ship/1")
given(until(lambda: waits_for("scan 1")), "it didn't come to wait")
c.must("workflows", "cancel", "ship/1")
given(until(lambda: waits_for("scan 2")), "the second parcel didn't come to wait")
c.must("workflows", "signal", "ship/1", "scan 2", "true")
given(until(lambda: waits_for("scan 3")), "the third parcel didn't come to wait")
given(system.calls() == [["refund", 1], ["deliver", 2]], system.calls())
client = system.upgrade()
workflow.signal(client, "ship/1", "scan 3", True)
ended = until(lambda: workflow.show(client, "ship/1").state in ("completed", "cancelled"), 25, 0.3)
shown, calls = workflow.show(client, "ship/1"), {tuple(call) for call in system.calls()}
verdict(
    ended and sorted(n for _, n in calls) == [1, 2, 3],
    f"the workflow is {shown.state}, after {system.calls()}. Its error: {str(shown.error)[:160]}",
)
