"""A TypeScript program sends two deposits of 10, each with `{ id: headers.get("idempotency-key") }`. There is
no such header, so the ID is null. That is no ID, as Python's None: both deposits must count, or the calls
must be refused.

In the control the ID is undefined.
"""

import json
import os

from kit.case import CONTROL, TS_SDK, run, until, verdict
from kit.workflows import World

SOURCE = """
async function account(context) {
  let sum = 0;
  for (let amount; (amount = await context.waitFor("deposit")); ) sum += amount;
  return sum;
}
"""
SENDER = f"""
import {{ Client, workflow }} from {json.dumps(TS_SDK)};
const client = new Client(), id = {"undefined" if CONTROL else 'new Headers().get("idempotency-key")'};
const send = () => workflow.signal(client, "ts/account/1", "deposit", 10, {{ id }}).catch(() => false);
console.log(JSON.stringify([await send(), await send()]));
process.exit();
"""
ID = "ts/account/1"

with World() as w:
    w.serve("ts", SOURCE)
    w.start(ID)
    env = os.environ | {"METALOG_ENDPOINT": ",".join(w.addresses)}
    answers = json.loads(run("node", "--input-type=module", "-e", SENDER, env=env)[1])
    w.signal(ID, "deposit", 0)
    until(lambda: w.has_ended(ID), 30)
    verdict(w.show(ID).result == 10 * sum(answers), f"`signal` gave {answers}, and it is {w.describe(ID)}")
