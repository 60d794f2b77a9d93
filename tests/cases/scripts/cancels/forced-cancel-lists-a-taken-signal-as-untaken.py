"""A workflow has the signal `tip` waiting. It takes the signal `payment` and credits it. Its next step keeps
failing, so an operator ends it with `cancel --force`, and looks at `untaken` for the money to give back.
Right: `untaken` lists the signals that no wait took (docs/workflows.md), so `tip` and not `payment`.
--control: the cancel isn't forced.
"""

from kit.case import CONTROL, given, until, verdict
from kit.local import Engine
from kit.workflows import World

SOURCE = """
async def order(context, _):
    await context.wait_for("paid")
    await context.step("credit", lambda key: bank("credit", key, context.id))
    await context.step("mail", lambda key: bank("mail", key, context.id), cancellable=True)
"""

with World() as w:
    w.serve("py", SOURCE)
    id = "py/order/1"
    w.bank.fail("mail", id, 10_000)
    w.signal(id, "tipped", 2, "tip")
    w.start(id)
    w.await_waiting(id, "paid")
    w.signal(id, "paid", 100, "payment")
    given(until(lambda: w.show(id).state == "retrying"), w.describe(id))
    given(w.bank.effects(id) == ["credit"], w.bank.effects(id))
    given(w.cli("workflows", "cancel", id, *([] if CONTROL else ["--force"])).returncode == 0, "no cancel")
    ended = until(lambda: w.has_ended(id))
    given(ended, w.describe(id))
    over_http = Engine(w.urls()[0]).get("/v1/workflows/show", id=id)[1]
    seen = [
        (count, [signal["id"] for signal in listed])
        for count, listed in [
            (ended.untaken_count, ended.untaken),
            (over_http["untaken_count"], over_http["untaken"]),
        ]
    ]
    verdict(
        seen == [(1, ["tip"])] * 2,
        f"the payment was credited. Count and list of the untaken: {seen[0]} by the SDK, {seen[1]} over HTTP",
    )
