"""An accepted signal is never dropped, and all runs agree. An account has had a deposit of 10 from a payment,
and has made a checkpoint. The payment's ID is forgotten and used again, for 25. The SDK of a4a6fed runs the
account, and credits a further deposit of 7. Then the new SDK takes over. Each deposit must be credited once.
--control: the second payment has another ID. --blind: the payments' token may not read the account. It needs
the git history.
"""

import os
import sys

import metalog
from kit.case import CONTROL, PYTHON_SDK, must_run, scratch, sh, verdict
from kit.local import give_a_secret, small_cluster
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
with small_cluster() as c:
    endpoint = c.nodes("engine")[0]["address"]
    client = payer = metalog.Client(endpoint)
    if "--blind" in sys.argv:
        token_for = give_a_secret(c)
        os.environ["METALOG_TOKEN"] = token_for("--all")
        client = metalog.Client(endpoint)
        rights = "--read", "payment/", "--append", "payment/", "--append", "account/"
        payer = metalog.Client(endpoint, token=token_for(*rights))

    def run_account(sdk, upto):
        must_run(sys.executable, "-B", "-c", ACCOUNT, endpoint, upto, env=os.environ | {"PYTHONPATH": sdk})

    def pay(id, amount):
        workflow.run(payer, id, lambda context, _: context.signal("account/1", "deposit", amount))

    pay("payment/1", 10)
    run_account(PYTHON_SDK, "first round")
    client.trim(client.append("filler", b"").seq + 1, forget=True)
    pay("payment/2" if CONTROL else "payment/1", 25)
    for amount in (7, 0):
        workflow.signal(client, "account/1", "deposit", amount)
    run_account(root + "/clients/python/src", "deposits")
    run_account(PYTHON_SDK, "the end")
    books = sorted(int(it.data) for it in client.records("books"))
    verdict(books == [7, 10, 25], f"deposits of 10, 25 and 7 were credited as {books}")
