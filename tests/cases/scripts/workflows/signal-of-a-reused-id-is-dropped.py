"""`context.signal` signals exactly once, and an accepted signal is never dropped. docs/lifetime.md says
that a workflow's ID can be started again once its tag is forgotten. A payment workflow signals a long-lived
account and ends. It is forgotten, and started again with another amount. The account must get both amounts.
One account has made a checkpoint meanwhile, and the other hasn't. --control: the second payment has another
ID.
"""

from kit.case import CONTROL, finish, given, until
from kit.workflows import World, sdks

PYTHON = """
async def account(context, state):
    while (amount := await context.wait_for("deposit")) != 0:
        state["amounts"].append(amount)
        if state["checkpoints"]:
            return workflow.Checkpoint(state)
    return state["amounts"]
async def payment(context, order):
    return await context.signal(order["to"], "deposit", order["amount"])
"""
TS = """
async function account(context, state) {
  for (let amount; (amount = await context.waitFor("deposit")) !== 0; ) {
    state.amounts.push(amount);
    if (state.checkpoints) return new workflow.Checkpoint(state);
  }
  return state.amounts;
}
async function payment(context, order) {
  return await context.signal(order.to, "deposit", order.amount);
}
"""
with World(set="retention.chosen_ids=0") as w:
    pairs = {}
    for sdk in sdks("py", "aio", "ts"):
        w.serve(sdk, TS if sdk == "ts" else PYTHON)
        for kind in ("checkpointed", "plain"):
            account, payment = pairs[f"{sdk} {kind}"] = f"{sdk}/account/{kind}", f"{sdk}/payment/{kind}"
            w.start(account, {"amounts": [], "checkpoints": kind == "checkpointed"})
            w.start(payment, {"to": account, "amount": 10})
            given(until(lambda payment=payment: w.has_ended(payment)), "the first payment didn't end")
            w.await_waiting(account)
    w.trim(forget=True)
    pairs = {
        label: (account, payment + ("-2" if CONTROL else "")) for label, (account, payment) in pairs.items()
    }
    for account, payment in pairs.values():
        w.start(payment, {"to": account, "amount": 25})
    until(lambda: all(w.has_ended(payment) for _, payment in pairs.values()))
    findings = []
    for label, (account, payment) in pairs.items():
        w.signal(account, "deposit", 0)
        given(status := until(lambda account=account: w.has_ended(account)), "the account didn't close")
        findings.append(
            (
                label,
                status.result == [10, 25],
                f"the second payment is {w.describe(payment):.130}; the account got {status.result}, with "
                f"{status.untaken_count} untaken",
            )
        )
    finish(findings)
