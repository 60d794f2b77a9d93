"""A workflow runs and ends on 0.5.0. The cluster is upgraded and finalized, and the retention trims the
workflow. A program then signals it with a plain append. CHANGELOG.md: "append a record with the ID
`signal/...` to a workflow that has ended, without `hold_if_new`: It fails with `ended`. It used to be
acknowledged and lost." In the control the workflow runs after the finalizing.
"""

import time

from kit.case import BIN, CONTROL, given, old_binary, verdict
from kit.deployed import Site
from metalog import workflow

site = Site([f"127.0.0.{i}" for i in (1, 2, 3)], "--shards", 2, binary=old_binary("0.5.0"))
client = site.client()


def run_workflow():
    given(workflow.run(client, "order/1", lambda context, input: "shipped") == "shipped", "it didn't end")


if not CONTROL:
    run_workflow()
site.upgrade(BIN)
site.must("upgrade", "finalize")
if CONTROL:
    run_workflow()
client.trim(client.tail() + 1)
time.sleep(1)
payment = ("append", "order/1", '{"event": "paid", "value": 10}', "--id")
given(
    "ended" in site.cli(*payment, "signal/1", "--hold-if-new")[1],
    "the cluster doesn't know that it has ended",
)
status, said = site.cli(*payment, "signal/2")
verdict(status != 0 and "ended" in said, f"the plain signal gave {status}: {said}")
