"""A site backs up to a far bucket, and a machine of its own runs `backup --follow` into a folder. The site's
nodes lose their power, and the standby is promoted by force. The nodes start again. Right: the old site
acknowledges no append. --control: there is no second backup.
"""

import os
import signal
import subprocess
import time

from kit.case import BIN, CONTROL, scratch, spawn, verdict
from kit.far_store import FarStore, Standby, await_backup, backed_up_site, client_of
from metalog import MetalogError

root = scratch()
place, second = FarStore(delay_s=0.2).place, root + "/second"
old = backed_up_site(root + "/old", place)
last = client_of(old).append("orders", "before").seq
await_backup(place, last)
if not CONTROL:
    spawn(BIN, "backup", second, "--follow", "--dir", old.dir, stdout=subprocess.DEVNULL)
    await_backup(second, last)
new = Standby(root + "/new", place)
for node in old.status()["nodes"]:
    os.kill(node["pid"], signal.SIGKILL)
new.promote("--force")

spawn(BIN, "up", "--dir", old.dir, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
acknowledged, end = [], time.monotonic() + 6
while time.monotonic() < end:
    try:
        with client_of(old, timeout=0.3) as log:
            acknowledged.append(log.append("orders", "late").seq)
    except MetalogError:
        time.sleep(0.01)
verdict(not acknowledged, f"the old site acknowledged {len(acknowledged)} appends after the promotion")
