"""An accepted signal is never dropped, and one signal ID counts once. A run knows a signal's ID only by 64
bits of its key. These two different IDs have the same 64 bits for this workflow (a search of 3 minutes on 2
cores found them). Both are accepted, so the account must get both, or at least list the second as untaken.
--control: the second ID differs in its last digit.
"""

from kit.case import CONTROL, finish, given, until
from kit.workflows import World, sdks

PYTHON = """
async def account(context, _):
    amounts = []
    while (amount := await context.wait_for("deposit")) != 0:
        amounts.append(amount)
    return amounts
"""
TS = """
async function account(context) {
  const amounts = [];
  for (let amount; (amount = await context.waitFor("deposit")) !== 0; ) amounts.push(amount);
  return amounts;
}
"""
ID, NAMES = (
    "any/account/1",
    ["payment-no-87af9715ac1a8f30", "payment-no-3e645c48035a9a1" + ("8" if CONTROL else "9")],
)
findings = []
for sdk in sdks("py", "ts"):
    with World() as w:
        w.serve(sdk, TS if sdk == "ts" else PYTHON, prefix="any")
        w.start(ID)
        accepted = [
            amount
            for amount, name in zip((10, 25), NAMES, strict=False)
            if w.signal(ID, "deposit", amount, name=name)
        ]
        w.signal(ID, "deposit", 0)
        given(status := until(lambda: w.has_ended(ID)), "the account didn't close")
        findings.append(
            (
                sdk,
                status.result == accepted,
                f"{accepted} were accepted; the account got {status.result}, with {status.untaken_count} "
                f"untaken",
            )
        )
finish(findings)
