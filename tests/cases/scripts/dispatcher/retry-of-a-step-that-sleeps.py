"""A step raises a TerminalError once its function has failed `attempts` times. docs/workflows.md allows a
sleep inside a step's function. This one charges, and sleeps to let the charge settle. It has 2 attempts,
and its confirmation fails once. So the second attempt must succeed, and the shipment must not be refunded
as failed. No run may stop at "uses the name twice", since the code uses it once. --control: the step
doesn't use `context.sleep`.
"""

from kit.case import CONTROL, finish, until
from kit.workflows import World, sdks

PYTHON = """
async def ship(context, sleeps):
    async def pay(key):
        await bank("charge", key, context.id)
        if sleeps:
            await context.sleep("settle", 0.1)
        return await bank("confirm", key + "/confirm", context.id)
    try:
        await context.step("pay", pay, attempts=2)
    except workflow.TerminalError as error:
        return f"given up: {error}"
    return "shipped"
"""
TS = """
async function ship(context, sleeps) {
  async function pay(key) {
    await bank("charge", key, context.id);
    if (sleeps) await context.sleep("settle", 100);
    return await bank("confirm", key + "/confirm", context.id);
  }
  try {
    await context.step("pay", pay, { attempts: 2 });
  } catch (error) {
    if (error instanceof workflow.TerminalError) return `given up: ${error.message}`;
    throw error;
  }
  return "shipped";
}
"""
with World() as w:
    findings = []
    for sdk in sdks("ts", "py", "aio"):
        w.serve(sdk, TS if sdk == "ts" else PYTHON)
        id = f"{sdk}/ship/1"
        w.bank.fail("confirm", id, times=1)
        w.start(id, not CONTROL)
        status = until(lambda id=id: w.has_ended(id), 60)
        stops = sum(
            b"twice" in record.data
            for record in w.client.records(id)
            if record.id.startswith("workflow/failure/")
        )
        findings.append(
            (
                sdk,
                status and status.result == "shipped" and not stops,
                f"the bank booked {w.bank.effects(id)}, {stops} runs stopped at a name used twice, and "
                f"the shipment is {w.describe(id)}",
            )
        )
    finish(findings)
