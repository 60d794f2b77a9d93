"""docs/standby.md: the old site learns of a promotion from the bucket within about a second, and then refuses
every call. A cluster with a standby is restored in place, and begins its new full copy. Before that is whole,
the site loses its power, and the standby is promoted by force. The old site comes back, and reaches the
backup's folder. Right: the promotion is refused, or ten seconds later the old site acknowledges no append.
--control: the site loses its power only after its full copy is whole.
"""

import os
import time

from kit.case import CONTROL, given, in_time, scratch, until, verdict
from kit.standby import Standby, await_backup, backed_up_site, client_of, crash, newest_backed_up
from metalog import MetalogError

root = scratch()
place = root + "/backup"
old = backed_up_site(root + "/old", place)
with client_of(old) as log:
    for number in range(100):
        last = log.append(f"order/{number}", os.urandom(1_000_000)).seq
await_backup(place, last)
new = Standby(root + "/new", place)
old.must("down")
old.must("restore", place)
old.must("up")
with client_of(old) as log:
    last = log.append("orders", "after the restore").seq
given(until(lambda: len(os.listdir(place + "/lives")) == 2), "the restored site began no backup")
if CONTROL:
    await_backup(place, last)
    given(
        until(lambda: "copies the backup anew" in new.said() and new.is_ready(), 40),
        "the standby didn't follow",
    )
crash(old)
in_time(CONTROL or newest_backed_up(place) < last, "the full copy was whole before the power cut")

status, said = new.run("promote", place, "--force")
if status != 0:
    verdict(True, "the promotion is refused: " + said)
given(new.process.wait(40) == 0, "the standby failed")
new.must("up")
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
