"""docs/standby.md: the old site learns of a promotion within about a second, and from then on refuses every
call. A cluster has been upgraded from 0.5.0, and has a backup and a standby, but `upgrade finalize` is still
to come. It loses its power, the standby is promoted by force, and the old site comes back. Right: ten seconds
later it acknowledges no append. --control: the upgrade was finalized.
"""

import time

from kit.case import BIN, CONTROL, given, old_binary, scratch, verdict
from kit.hosts import Local
from kit.standby import SMALL, Standby, await_backup, client_of, crash
from metalog import MetalogError

root = scratch()
place = root + "/backup"
old = Local(root + "/old", *SMALL, "--shards=2", binary=old_binary("0.5.0"))
old.must("append", "orders", "first")
old.must("down")
with open(old.file, "a") as file:
    file.write(f'\n[backup]\nurl = "{place}"\n')
old.bin = BIN
old.must("up")
if CONTROL:
    old.must("upgrade", "finalize")
await_backup(place, client_of(old).append("orders", "second").seq)
new = Standby(root + "/new", place)
crash(old)
new.promote("--force")
old.run("up", timeout=15)
time.sleep(10)


def append_to(site):
    with client_of(site, timeout=3) as log:
        try:
            return log.append("orders", site.dir).seq
        except MetalogError as error:
            return error.code


at_new, at_old = append_to(new), append_to(old)
given(isinstance(at_new, int), f"the promoted site says {at_new}")
verdict(
    isinstance(at_old, str),
    f"the promoted site answers {at_new}, and the old one {at_old}. {old.status()['backup']}",
)
