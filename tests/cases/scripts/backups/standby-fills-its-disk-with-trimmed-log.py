"""docs/standby.md: "you can kill it and run it again at any time", and it "copies the backup anew if it has
fallen too far behind". The log never has more than 5 MB, since it is trimmed as it grows. Each of the
standby's nodes has a disk of 100 MiB. The standby is down while 150 MB pass through the log. Right: it is up
to date within a minute of its return, and can be promoted. --control: it stays up.
"""

import os
import time

from kit.case import CONTROL, given, must_run, scratch, sh, until, verdict
from kit.standby import Standby, await_backup, backed_up_site, client_of

root = scratch()
place = root + "/backup"
old = backed_up_site(root + "/old", place)
for name in ("storage0", "storage1", "storage2"):
    os.makedirs(f"{root}/disks/{name}")
    must_run("mount", "-t", "tmpfs", "-o", "size=100M", "none", f"{root}/disks/{name}")
    os.makedirs(root + "/new", exist_ok=True)
    os.symlink(f"{root}/disks/{name}", f"{root}/new/{name}")
new = Standby(root + "/new", place)
if not CONTROL:
    new.kill()

with client_of(old) as log:
    for _ in range(30):
        for number in range(50):
            last = log.append(f"order/{number}", os.urandom(100_000)).seq
        time.sleep(1.2)
        log.trim(last + 1)
    last = log.append("orders", "the last").seq
await_backup(place, last)
time.sleep(2)
if not CONTROL:
    new.start()
    time.sleep(3)


def check():
    return new.run("promote", place, "--check")


until(lambda: check()[0] == 0 and float(check()[1].split(" is ")[1].split()[0]) < 3, 45, 1)
checked = check()[1]
used = sh(f"du -smL {old.dir}/storage0 {new.dir}/storage0 | cut -f1").split()
given(new.run("promote", place, "--force")[0] == 0, "the promotion was refused")
is_promoted = until(lambda: new.process.poll() == 0, 15)
verdict(
    is_promoted,
    f"{checked} A node of the cluster takes {used[0]} MiB, and one of the standby {used[1]}. "
    f"After `promote --force`, the standby {'has ended' if is_promoted else 'never ends'}. Its last words: "
    + new.said().splitlines()[-1],
)
