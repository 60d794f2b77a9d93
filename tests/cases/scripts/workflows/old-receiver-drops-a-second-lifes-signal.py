"""An accepted signal is never dropped, and all runs agree. An account has had a deposit of 10 from a payment,
and has made a checkpoint. The payment's ID is forgotten and used again, for 25. The SDK of a4a6fed would drop
that signal, so it must refuse the account. The new SDK must then credit each deposit once, also a further one
of 7. --control: the second payment has another ID. It needs the git history.
"""

import os
import sys

import metalog
from kit.case import CONTROL, PYTHON_SDK, given, run, scratch, sh, verdict
from kit.local import small_cluster
from metalog import workflow

ACCOUNT = """
import os, sys, metalog
from metalog import workflow
client = metalog.Client(sys.argv[1])
def account(context, is_first_round):
    for n in range(100):
        amount = context.wait_for("deposit")
        if not amount:
            return
        context.step(f"credit {n}", lambda key: client.append("books", str(amount), id=key, hold=True).seq)
        if is_first_round:
            return workflow.Checkpoint(False)
def until_idle(context, is_first_round):
    if not is_first_round and sys.argv[2] == "first round":
        os._exit(0)
    wait = context.wait_for
    def wait_for(event):
        amount = wait(event)
        return os._exit(0) if not amount and sys.argv[2] == "deposits" else amount
    context.wait_for = wait_for
    return account(context, is_first_round)
workflow.run(client, "account/1", until_idle, True)
"""

root = scratch()
sh(f"git archive -o {root}/sdk.tar a4a6fed clients/python/src && tar -xf {root}/sdk.tar -C {root}")
with small_cluster(set=["retention.ids=0", "retention.chosen_ids=0"]) as c:
    endpoint = c.nodes("engine")[0]["address"]
    client = metalog.Client(endpoint)

    def run_account(sdk, upto):
        return run(sys.executable, "-B", "-c", ACCOUNT, endpoint, upto, env=os.environ | {"PYTHONPATH": sdk})

    def pay(id, amount):
        workflow.run(client, id, lambda context, _: context.signal("account/1", "deposit", amount))

    pay("payment/1", 10)
    given(run_account(PYTHON_SDK, "first round")[0] == 0, "the first round failed")
    client.trim(client.append("filler", b"").seq + 1, forget=True)
    pay("payment/2" if CONTROL else "payment/1", 25)
    for amount in (7, 0):
        workflow.signal(client, "account/1", "deposit", amount)
    _, refusal = run_account(root + "/clients/python/src", "deposits")
    run_account(PYTHON_SDK, "the end")
    books = sorted(int(it.data) for it in client.records("books"))
    is_right = books == [7, 10, 25] and "needs a newer release" in refusal
    verdict(is_right, f"10, 25 and 7 were credited as {books}, and the old SDK said {refusal[-100:]!r}")
