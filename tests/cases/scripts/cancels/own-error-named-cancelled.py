"""A step's TerminalError comes back with its subclass. `Cancelled` means the workflow's cancel. The
application has a TerminalError of its own that is called Cancelled: the carrier has cancelled a booking.
The workflow catches it to book again, and catches `workflow.Cancelled` to refund. Each handler must get its
own error only. --control: the class is called BookingLost.
"""

from kit.case import CONTROL, finish, given, until
from kit.workflows import World, sdks
from metalog import workflow

PYTHON = """
class NAME(workflow.TerminalError):
    pass
async def book(key):
    raise NAME("the carrier has cancelled the booking")
async def ship(context, is_booked):
    await context.step("charge", lambda key: bank("charge", key, context.id))
    try:
        await (context.wait_for("scan") if is_booked else context.step("book", book))
    except NAME:
        await context.step("book again", lambda key: bank("book again", key, context.id))
        return "shipped"
    except workflow.Cancelled:
        await context.step("refund", lambda key: bank("refund", key, context.id))
        raise
"""
TS = """
class NAME extends workflow.TerminalError {}
async function ship(context, isBooked) {
  await context.step("charge", (key) => bank("charge", key, context.id));
  try {
    await (isBooked ? context.waitFor("scan")
        : context.step("book", () => { throw new NAME("the carrier has cancelled the booking"); }));
  } catch (error) {
    if (error instanceof NAME) {
      await context.step("book again", (key) => bank("book again", key, context.id));
      return "shipped";
    }
    if (error instanceof workflow.Cancelled)
        await context.step("refund", (key) => bank("refund", key, context.id));
    throw error;
  }
}
"""
with World() as w:
    findings = []
    for sdk in sdks("py", "aio", "ts"):
        w.serve(
            sdk, (TS if sdk == "ts" else PYTHON).replace("NAME", "BookingLost" if CONTROL else "Cancelled")
        )
        thrown, cancelled = f"{sdk}/ship/1", f"{sdk}/ship/2"
        w.start(thrown, False)
        w.start(cancelled, True)
        w.await_waiting(cancelled, "scan")
        given(workflow.cancel(w.client, cancelled), "the cancel was refused")
        for id, label, right in (
            (thrown, "own error", ["charge", "book again"]),
            (cancelled, "real cancel", ["charge", "refund"]),
        ):
            until(lambda id=id: w.has_ended(id))
            # A run that stops, and says that the name is taken, would be a clear refusal.
            refused = w.show(id).state == "retrying" and set(w.bank.effects(id)) <= set(right)
            findings.append(
                (
                    f"{sdk} {label}",
                    w.bank.effects(id) == right or refused,
                    f"the bank booked {w.bank.effects(id)}, and the shipment is {w.describe(id)}",
                )
            )
    finish(findings)
