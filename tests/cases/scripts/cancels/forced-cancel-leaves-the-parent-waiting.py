"""A cancelled child raises `ChildCancelled` in its parent. The child's input has a text that was cut in the
middle of an emoji, which leaves half a surrogate pair. Both SDKs accept that. After `cancel --force` of the
child, the parent must go on. --control: the text is cut one place later.
"""

from kit.case import CONTROL, finish, given, until
from kit.workflows import World, sdks

PYTHON = """
async def parcel(context, _):
    await context.wait_for("scan")
async def order(context, note):
    try:
        await context.child(context.id.replace("order", "parcel"), {"note": note})
    except workflow.ChildCancelled:
        return "refunded"
"""
TS = """
async function parcel(context) {
  await context.waitFor("scan");
}
async function order(context, note) {
  try {
    await context.child(context.id.replace("order", "parcel"), { note });
  } catch (error) {
    if (error instanceof workflow.ChildCancelled) return "refunded";
    throw error;
  }
}
"""
with World() as w:
    findings = []
    for sdk in sdks("py", "aio", "ts"):
        w.serve(sdk, TS if sdk == "ts" else PYTHON)
        parent, child = f"{sdk}/order/1", f"{sdk}/parcel/1"
        try:
            w.start(
                parent, "Happy birthday \U0001f382" if CONTROL else "Happy birthday \ud83c"
            )  # As JavaScript's slice(0, 16) leaves it.
        except (TypeError, ValueError) as refusal:
            findings.append((sdk, True, f"the input is refused: {refusal}"))
            continue
        w.await_waiting(child, "scan")
        done = w.cli("workflows", "cancel", child, "--force")
        given(done.returncode == 0, f"cancel --force failed: {done.stderr}")
        status = until(lambda parent=parent: w.has_ended(parent))
        if not status:
            w.cli("workflows", "retry", parent)
            until(lambda parent=parent: w.has_ended(parent), 2)
        findings.append(
            (
                sdk,
                status and status.result == "refunded",
                f"the child is {w.show(child).state}, and the parent is {w.describe(parent)}",
            )
        )
    finish(findings)
