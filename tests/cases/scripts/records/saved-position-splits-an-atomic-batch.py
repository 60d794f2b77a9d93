"""A worker copies the log "a whole atomic batch at a time", with the loop of docs/scans.md and a saved
position. The log has 400 batches of three records, so the first page of 1,000 ends inside one. The worker
dies before it has stored that batch, and is started again. Every record must then be stored, each with its
whole batch. Repeats are allowed. In the control it dies one batch earlier, before a batch that lies within
the page.
"""

import json

import metalog
from kit.callers import output, python, typescript
from kit.case import CONTROL, finish, given
from kit.local import small_cluster

PYTHON = """
import json, os
batch = []
for record in c.follow(prefix="ship/", batches=True, position="feeds/python"):
    batch.append(record.id)
    if not record.batch_continues:
        if record.id == "DIES_AT":
            os._exit(9)
        print(json.dumps(batch))
        batch = []
        if record.id == "399c":
            break
"""
TYPESCRIPT = """
const { writeSync } = await import("node:fs");
let batch = [];
for await (const record of c.follow(undefined, { prefix: "ship/", batches: true, position: "feeds/ts" })) {
  batch.push(record.id);
  if (record.batchContinues) continue;
  if (record.id === "DIES_AT") process.exit(9);
  writeSync(1, JSON.stringify(batch) + "\\n");
  batch = [];
  if (record.id === "399c") break;
}
"""

findings = []
with small_cluster(engines=1) as c:
    at = c.nodes("engine")[0]["address"]
    client, batches = metalog.Client(at), [[f"{n}{part}" for part in "abc"] for n in range(400)]
    for n, ids in enumerate(batches):
        client.append_batch(f"ship/{n}", [metalog.Entry("x", each) for each in ids])
    for name, start, code in ("python", python, PYTHON), ("typescript", typescript, TYPESCRIPT):
        stored = []
        for dies_at, status in ("332c" if CONTROL else "333c", 9), ("never", 0):
            worker = start(at, code.replace("DIES_AT", dies_at))
            said = output(worker)
            given(worker.returncode == status and "error" not in said, f"{name}: {said[-300:]}")
            stored += map(json.loads, said.splitlines())
        lost = sorted({each for ids in batches for each in ids} - {each for ids in stored for each in ids})
        torn = [ids for ids in stored if ids not in batches]
        findings.append(
            (name, not lost and not torn, f"never stored: {lost}; stored as whole batches: {torn}")
        )
finish(findings)
