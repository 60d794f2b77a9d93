"""docs/lifetime.md, under "Retention", which covers `retention.ids`: while the sequencers' "files differ, the
longest retention applies", and by docs/operations.md `status --check` fails then. The window is raised to an
hour on all but the leader. Right: a repeat after a trim makes no second record, or the check fails.
--control: it is raised on all.
"""

import time

from kit.case import CONTROL, given, scratch, until, verdict
from kit.hosts import Hosts

c = Hosts(scratch() + "/c", [f"127.0.0.{n}" for n in (2, 3, 4)], "--shards", 2, "--set", "retention.ids=1s")
c.start()
given(c.healthy(), "the cluster didn't become healthy")


def leader():
    return next(
        line.split()[0] for line in c.cli("status")[1].splitlines() if line.split()[1:2] == ["leader"]
    )


def raise_window(name):
    c.stop(name)
    c.start(name, flags=("--set", "retention.ids=1h"))
    given(until(lambda: c.cli("tail")[0] == 0, 30), "it doesn't serve")
    return c.healthy(5)


for name in ("sequencer0", "sequencer1", "sequencer2")[0 if CONTROL else 1 :]:
    is_checked = raise_window(name)
for _ in range(12):
    if leader() != "sequencer0":
        is_checked = raise_window(leader())
given(CONTROL or leader() == "sequencer0", "sequencer0 never led")


def charge():
    return c.cli("append", "invoice/7", "charged", "--id", "order-1")


given(charge() == (0, "1"), "the append failed")
given(c.cli("trim", "--before", 2, "--forget")[0] == 0, "the trim failed")
time.sleep(8)
repeat = charge()
verdict(
    repeat != (0, "2") or not is_checked,
    f"the repeat got {repeat[1]}, and `status --check` gave {is_checked}",
)
