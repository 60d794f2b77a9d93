"""docs/cancelling.md: "If the workflow fails or ends as cancelled, the undo of each step that may have had
its effect runs", and CHANGELOG.md: "unfinished workflows go on". A charge has reached the bank, and has no
answer yet, when the functions are stopped for the upgrade from 0.3.0. The new code gives it `undo=`, as the
changelog says. Its next call raises a TerminalError, as for an offer that has expired during the stop. That
wasn't the step's only call. Right: the workflow fails, and the charge is refunded.

--control has this release before the stop too. It needs METALOG_OLD_BINARY, with that checkout's SDKs built.
"""

from kit.case import CONTROL, finish, given, until
from kit.old_functions import Upgraded
from metalog import workflow

DECLINED_PY = """
def ship(context, _):
    def charge(key):
        if NEW:
            raise workflow.TerminalError("the offer has expired")
        bank("charge", key)
        time.sleep(600)
    undo = {"undo": lambda key, done: bank("refund", done.key)} if HAS_UNDO else {}
    context.step("charge", charge, **undo)
"""
DECLINED_TS = """
async function ship(context) {
  const charge = async (key) => {
    if (NEW) throw new workflow.TerminalError("the offer has expired");
    bank("charge", key);
    await new Promise(() => {});
  };
  await context.step("charge", charge, HAS_UNDO ? { undo: (key, done) => bank("refund", done.key) } : {});
}
"""


def ask(label, code, typescript):
    system = Upgraded(code, "--set", "dispatcher.timeout=10s", from_old=not CONTROL, typescript=typescript)
    system.cluster.must("workflows", "start", "ship/1")
    given(until(lambda: system.calls("charge")), "the charge wasn't called")
    client = system.upgrade()
    ended = until(lambda: workflow.show(client, "ship/1").state in ("failed", "cancelled"), 45, 0.3)
    given(ended, "the workflow didn't end")
    charged, refunded = ({key for _, key in system.calls(kind)} for kind in ("charge", "refund"))
    state = workflow.show(client, "ship/1").state
    system.cluster.must("down")
    return (
        label,
        charged <= refunded,
        f"the workflow has {state}, with {len(charged)} charge and {len(refunded)} refunds",
    )


finish([ask("Python", DECLINED_PY, False), ask("TypeScript", DECLINED_TS, True)])
