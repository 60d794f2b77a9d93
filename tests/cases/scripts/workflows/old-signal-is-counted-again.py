"""docs/workflows.md: a signal is sent "once for each signal ID". An account takes 10,500 deposits, with
checkpoints, and a trim passes. Then its sender's outbox is replayed. Right: the first deposit is refused or
ignored.
--control: there are only 9,500 deposits.
"""

import time

import metalog
from kit.case import CONTROL, given, until, verdict
from kit.secured import refused
from kit.workflows import World

SOURCE = """
async function account(context, balance) {
  for (let n = 0; n < 500; n++) {
    const amount = await context.waitFor("deposit");
    if (amount === 0) return balance;
    balance += amount;
  }
  return new workflow.Checkpoint(balance);
}
"""
DEPOSITS = 9_500 if CONTROL else 10_500
with World() as w:
    w.serve("ts", SOURCE)
    w.start(id := "ts/account/1", 0)
    w.signal(id, "deposit", 1, name="0")
    data = '{"event": "deposit", "value": 1}'
    w.client.gather(
        metalog.request.append(id, data, id=f"signal/{n}", hold="if_new") for n in range(1, DEPOSITS)
    )
    given(until(lambda: w.show(id).input == DEPOSITS and w.is_waiting(id), 60, 1), w.describe(id))

    def lands_again():
        w.trim()
        time.sleep(2)
        tail = w.client.tail()
        refused(lambda: w.signal(id, "deposit", 1, name="0"))
        return any(it.id == "signal/0" for it in w.client.read(id, after=tail).records)

    until(lands_again, 60)
    w.signal(id, "deposit", 0)
    given(status := until(lambda: w.has_ended(id), 30), w.describe(id))
    verdict(status.result == DEPOSITS, f"{DEPOSITS} deposits of 1 made a balance of {status.result}")
