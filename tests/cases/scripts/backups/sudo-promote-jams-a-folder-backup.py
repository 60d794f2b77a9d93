"""Both sites run as the package's user, and the backup goes to a folder. The operator hands over with `sudo
metalog promote`, as the manual has it for `restore` and the other commands that read the nodes' files. Right:
the standby is promoted, or else the command changes nothing that lasts: the old site's backup and the standby
go on. --control: the command runs as the nodes' user.
"""

import os
import shutil
from pathlib import Path

from kit.case import BIN, CONTROL, given, needs, run, scratch, spawn, until, verdict
from kit.hosts import Local
from kit.standby import SMALL, await_backup, client_of, newest_backed_up

needs(os.geteuid() == 0 and shutil.which("setpriv"), "root and setpriv")
root = scratch()
os.chown(root, 65534, 65534)
as_user = root + "/metalog-as-user"
Path(as_user).write_text(f'#!/bin/sh\nexec setpriv --reuid=65534 --regid=65534 --clear-groups {BIN} "$@"\n')
os.chmod(as_user, 0o755)
os.chdir(root)
place = root + "/backup"
flags = [*SMALL, f"--set=backup.url={place}"]
old = Local(root + "/old", "--shards=2", *flags, binary=as_user)
log = client_of(old)
await_backup(place, log.append("ann", "1 Park Row").seq)
new = Local(root + "/new", binary=as_user, start=False)
with open(root + "/standby.log", "w") as errors:
    standby = spawn(as_user, "standby", place, "--dir", new.dir, *flags, stderr=errors)
given(until(lambda: new.run("promote", place, "--check")[0] == 0, 40, 0.3), "the standby didn't catch up")

status, said = run(as_user if CONTROL else BIN, "promote", place, "--dir", new.dir, "--timeout", 15)
if status == 0:
    verdict(until(lambda: standby.poll() == 0, 30), said)
log.erase("ann")
last = log.append("bob", "2 Park Row").seq
goes_on = until(lambda: newest_backed_up(place) == last, 20, 0.5)
is_ready, check = new.run("promote", place, "--check")
verdict(
    goes_on and is_ready == 0,
    f"{said} Then the backup has {newest_backed_up(place)} of {last} records: "
    f"{old.status()['backup']}. {check}",
)
