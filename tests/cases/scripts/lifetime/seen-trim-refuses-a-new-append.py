"""A client reads a tag until a strong read shows that it has been forgotten, and then begins the tag anew
with its usual first ID. That call began after the trim, which the same client has seen, so it is a new
append and must succeed. In the control the client waits for 0.3 s before it appends.
"""

import time

from kit.callers import output, python, summary, typescript
from kit.case import CONTROL, given, verdict
from kit.local import Cluster, client_of

PAUSE = 0.3 if CONTROL else 0
ROUNDS = 5

PYTHON = """
c.latest(TAG)
print("ready")
while c.latest(TAG):
    time.sleep(0.002)
time.sleep(PAUSE)
print(c.append(TAG, "again", id="start", if_last=0))
"""
TYPESCRIPT = """
const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));
await c.latest(TAG);
console.log("ready");
while (await c.latest(TAG)) await sleep(2);
await sleep(PAUSE * 1000);
console.log(await c.append(TAG, "again", { id: "start", ifLast: 0 }));
"""

with Cluster(engines=1, set="retention.ids=0") as c:
    at, client, seen = c.nodes("engine")[0]["address"], client_of(c), {}
    for start, code in (python, PYTHON), (typescript, TYPESCRIPT):
        refused = []
        for turn in range(ROUNDS):
            tag = f"{start.__name__}-{turn}"
            first = client.append(tag, "first", id="start").seq
            caller = start(at, code.replace("TAG", repr(tag)).replace("PAUSE", str(PAUSE)))
            given(caller.stdout.readline().strip() == "ready", "the caller didn't start")
            time.sleep(0.2 + turn / 100)
            client.trim(first + 1, forget=True)
            if "duplicate" not in (said := output(caller)):
                refused.append(said)
        seen[start.__name__] = bool(refused), f"{len(refused)} of {ROUNDS} were refused {refused[:1]}"
    wrong, saw = summary(seen)
verdict(not wrong, saw)
