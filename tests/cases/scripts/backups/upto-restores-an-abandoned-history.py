"""An operator looks for the moment before a mistake. The first restore, to record 10, is too early. The
cluster takes a few test records there, and is then restored to record 30, which is right, and goes on. Later
`restore --upto 20` must rescue the log's first twenty records into a local cluster. Right: it has the records
1 to 20 of the log, or it refuses. --control: the first restore, which was too early, is left out.
"""

import time

from kit.case import CONTROL, given, scratch, until, verdict
from kit.hosts import Local
from kit.standby import SMALL, backed_up_site, client_of, newest_backed_up

root = scratch()
place = root + "/backup"
site = backed_up_site(root + "/site", place)


def append(name, count):
    with client_of(site) as log:
        last = [log.append("orders", "", id=f"{name}-{log.tail() + 1}").seq for _ in range(count)][-1]
    given(until(lambda: newest_backed_up(place) == last, 30, 0.3), f"the backup didn't reach {last}")


def ids_of(cluster):
    with client_of(cluster) as log:
        return [it.id for it in log.records()]


def restore(*flags):
    site.must("down")
    site.must("restore", place, *flags)
    site.must("up")


for _ in range(3):
    append("real", 10)
right_time = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + 1))
time.sleep(1.5)
append("mistake", 10)
if not CONTROL:
    restore("--upto", 10)
    append("test", 5)
restore("--at", right_time)
append("real", 1)
log = ids_of(site)
given(log == [f"real-{n}" for n in range(1, 32)], f"the log is {log}")

copy = Local(root + "/copy", start=False)
status, said = copy.run("restore", place, "--upto", 20, *SMALL)
if status != 0:
    verdict(True, "it refuses: " + said)
copy.must("up")
rescued = ids_of(copy)
verdict(rescued == log[:20], f"from record 10 on, the copy has {rescued[9:]}, and the log {log[9:20]}")
