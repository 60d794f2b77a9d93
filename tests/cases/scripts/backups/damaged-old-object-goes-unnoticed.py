"""Bytes flip in an old object of a backup, which every restore needs. Right: within three quarters of
`backup.keep`, the newest point can be restored or `status --check` fails.
--control: nothing is damaged.
"""

import time
from pathlib import Path

from kit.case import BIN, CONTROL, given, run, scratch, until, verdict
from kit.standby import await_backup, backed_up_site, client_of

root = scratch()
place = root + "/backup"
site = backed_up_site(root + "/site", place, "--set=backup.keep=16s")
with client_of(site) as log:
    for number in range(120):
        last = log.append(f"order/{number}", f"<paid {number}>").seq
        time.sleep(0.1)
await_backup(place, last)
objects = [it for it in Path(place).glob("life-1/stream*/**/*") if it.is_file()]
old = [it for it in objects if b"<paid 20>" in it.read_bytes()]
given(old, "no object has the record")
for path in [] if CONTROL else old:
    path.write_bytes(path.read_bytes().replace(b"<paid 20>", b"<void 20>"))
is_noticed = until(lambda: site.run("status", "--check")[0] != 0, 12, 0.5)
status, said = run(BIN, "restore", place, "--check")
verdict(
    status == 0 or is_noticed,
    f"`status --check` {'failed' if is_noticed else 'passed'}. The restore: {said.splitlines()[-1]}",
)
