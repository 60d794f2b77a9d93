"""A cluster has a standby, and `backup --follow` makes a second backup into a local folder. The site loses
its way to the standby's bucket, and restarts three times. The standby is promoted by force. Then the old site
starts again, and reaches the bucket. Right: it refuses appends. --control: there is no second backup.
"""

import os
import subprocess
import time

from kit.case import BIN, CONTROL, scratch, spawn, verdict
from kit.far_store import Standby, await_backup, backed_up_site, client_of
from metalog import MetalogError

root = scratch()
place, mount, second = root + "/bucket", root + "/mount", root + "/second"
os.mkdir(place)
os.symlink(place, mount)
old = backed_up_site(root + "/old", mount)
await_backup(place, client_of(old).append("orders", "before").seq)
standby = Standby(root + "/standby", place)

os.unlink(mount)
for _ in range(3):
    old.must("down")
    old.must("up")
    if not CONTROL:
        follower = spawn(BIN, "backup", second, "--follow", "--dir", old.dir, stdout=subprocess.DEVNULL)
        await_backup(second, client_of(old).append("orders", "cut off").seq)
        follower.kill()
old.must("down")
standby.promote("--force")
os.symlink(place, mount)
old.run("up", "--timeout=5")


def append():
    try:
        return client_of(old).append("orders", "late", timeout=3).seq
    except MetalogError:
        return None


first = append()
time.sleep(15)
later = append()
verdict(not first and not later, f"the old site's appends got {first}, and {later} after 15 s")
