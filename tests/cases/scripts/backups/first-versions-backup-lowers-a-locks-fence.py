"""A backup that release 0.4.0 made (METALOG_OLD_BINARY) is restored by this one, while a lock's holder is
frozen. Right: the next holder's fence is higher than that one's. --control: the upgrade is finalized first.
"""

import os
import sys
from pathlib import Path

import metalog
from kit.case import CONTROL, given, must_run, scratch, verdict
from kit.releases import NEW, OLD, Releases

HOLDER = """
import metalog, sys
lock = metalog.Lock(metalog.Client(sys.argv[1]), "locks/press")
for _ in range(20):
    lock.release(lock.acquire())
print(lock.acquire())
"""
c = Releases(OLD)
must_run(OLD, "backup", backup := scratch() + "/backup", "--config", c.file)
sdk = Path(OLD).parents[2] / "clients/python/src"
address = c.nodes["engine0"]["address"]
frozen = int(must_run(sys.executable, "-c", HOLDER, address, env=os.environ | {"PYTHONPATH": str(sdk)}))
c.stop(*c.nodes)
must_run(NEW, "restore", backup, "--config", c.file)
c.binaries = dict.fromkeys(c.nodes, NEW)
c.start()
if CONTROL:
    given(c.cli("upgrade", "finalize", "--timeout", 60)[0] == 0, "it wasn't finalized")
fence = metalog.Lock(c.client(), "locks/press").acquire(wait=60)
verdict(fence > frozen, f"the frozen holder has the fence {frozen}, and the next one {fence}")
