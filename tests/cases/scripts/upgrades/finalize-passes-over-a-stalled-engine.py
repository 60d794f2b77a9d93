"""All nodes have the next release, except the file's engine0, which stalls for some seconds while `upgrade
finalize` waits for it. docs/operations.md: "It waits until every member and every running engine has the new
release". So the version must stay, and the engine must serve afterwards. In the control it doesn't stall.
"""

import signal
import subprocess
import time

from kit.case import CONTROL, given, option, scratch, spawn, until, verdict
from kit.hosts import Hosts, append
from kit.next_release import NEXT

c = Hosts(scratch() + "/c", [f"127.0.0.{i}" for i in (1, 2, 3)], "--shards", 2)
c.start()
given(c.healthy(), "the cluster doesn't serve")
for name in c.nodes:
    if name != "engine0":
        c.stop(name, number=signal.SIGTERM)
        c.start(name, binary=NEXT)
        given(c.healthy(), f"{name} doesn't come back")
finalize = spawn(
    NEXT, "upgrade", "finalize", "--endpoint", c.nodes["engine1"]["address"],
    stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True,
)  # fmt: skip
time.sleep(3)
given(finalize.poll() is None, "finalize doesn't wait for the engine")
if not CONTROL:
    c.send(signal.SIGSTOP, "engine0")
began = time.monotonic()
until(lambda: finalize.poll() is not None, option("--stall", 10))
stall = time.monotonic() - began
c.send(signal.SIGCONT, "engine0")
time.sleep(2)
status = finalize.poll()
finalize.kill()
served = append(c.url(), "after", 3, seconds=5)
verdict(
    status != 0 and len(served) == 3,
    f"after {stall:.1f} s finalize has status {status} ({finalize.stdout.read().splitlines()[-1:]}), "
    f"engine0 took {len(served)} of 3 appends, and these halted: {c.halted()}",
)
