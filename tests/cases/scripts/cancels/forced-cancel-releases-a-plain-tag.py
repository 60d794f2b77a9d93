"""A held tag that is no workflow has given up its oldest record. `workflows cancel --force` of it must be
refused, as it is for a held tag that has lost nothing, and must not end its hold. The control gives nothing
up.
"""

import subprocess
import sys

import metalog
from kit.case import BIN, CONTROL
from kit.local import Cluster

with Cluster(shards=1, engines=1, cores=2) as c:
    log = metalog.Client([n["address"] for n in c.nodes("engine")])
    log.append("account/7", b"old", id="old", hold=True)
    summary = log.append("account/7", b"balance 100", id="summary").seq
    if not CONTROL:
        log.release("account/7", before=summary)
    log.trim(log.tail() + 1)
    done = subprocess.run(
        [BIN, "workflows", "cancel", "account/7", "--force", "--dir", c.dir], capture_output=True, text=True
    )
    log.trim(log.tail() + 1)
    try:
        seen = [r.id for r in log.records("account/7", after=summary - 1)]
    except metalog.Trimmed:
        seen = "trimmed"
    print(
        f"cancel: status {done.returncode} {done.stdout.strip()} {done.stderr.strip()}; after a trim the "
        f"tag reads as {seen}"
    )
    sys.exit(0 if seen == ["summary"] else 1)
