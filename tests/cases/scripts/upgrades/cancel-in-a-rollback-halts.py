"""A workflow whose patched step has only failed halts in a rollback, and goes on once its claim is abandoned.
Here the order is cancelled between the faulty code's end and the old code's first call. No step is under way,
and the charge must be refunded. --control: the cancel comes after old code's first call.
"""

from kit.case import CONTROL, finish, given, until
from kit.workflows import World, sdks
from metalog import workflow

PYTHON = """
async def ship(context, order):
    try:
        await context.step("charge", lambda key: bank("charge", key, context.id))
        if %s and context.patched("fee"):
            await context.step("fee", lambda key: bank("fee", key, context.id))
        await context.wait_for("customs")
    except workflow.Cancelled:
        await context.step("refund", lambda key: bank("refund", key, context.id))
        raise
"""
TS = """
async function ship(context) {
  try {
    await context.step("charge", (key) => bank("charge", key, context.id));
    if (%s && context.patched("fee")) await context.step("fee", (key) => bank("fee", key, context.id));
    await context.waitFor("customs");
  } catch (error) {
    if (!(error instanceof workflow.Cancelled)) throw error;
    await context.step("refund", (key) => bank("refund", key, context.id));
    throw error;
  }
}
"""


def abandon_the_fee(id, retries):
    retries.open()
    given(until(lambda: list(workflow.list(w.client, id, state="halted")), 60), w.describe(id))
    workflow.retry(w.client, id, abandon_claims=True)


with World() as w:
    findings = []
    for sdk in sdks("py", "aio", "ts"):
        source, id = TS if sdk == "ts" else PYTHON, f"{sdk}/ship/1"
        old_code, new_code = w.serve(sdk, source % 0), w.serve(sdk, source % 1)
        w.bank.fail("fee", id, 10**6)
        retries = w.allow_one_run(id)
        w.start(id)
        retries.await_it("the first run's end")
        given(until(lambda id=id: w.show(id).state == "retrying", 30), "the run didn't fail")
        given(any(it.startswith("called/") for it in w.ids(id)), "the run didn't give the fee up")
        new_code.kill()
        new_code.wait()
        w.routes[sdk] = old_code
        if CONTROL:
            abandon_the_fee(id, retries)
            w.await_waiting(id)
        given(workflow.cancel(w.client, id), "the cancel was refused")
        if not CONTROL:
            abandon_the_fee(id, retries)
        until(lambda id=id: w.has_ended(id), 60)
        booked = w.bank.effects(id)
        findings.append((sdk, "refund" in booked, f"the bank booked {booked}, and it is {w.describe(id)}"))
    finish(findings)
