"""A backup is restored onto new hosts, whose file also names one host of the old cluster. That cluster runs
on, though docs/backups.md says to stop it. An engine starts while the new sequencers are down, and the old
storage node sends it to the old ones. A caller with a mark of the restored log must get no answer from the
old one. In the control the new sequencers stay up.
"""

from kit.case import BIN, CONTROL, given, must_run, scratch, until, verdict
from kit.hosts import Hosts, append
from kit.local import Engine

root = scratch()
old = Hosts(root + "/old", [f"127.0.0.{i}" for i in (1, 2, 3, 4)], "--shards", 1)
old.start()
given(old.healthy() and append(old.url(), "before", 3), "the old cluster doesn't serve")
must_run(BIN, "backup", root + "/backup", "--insecure", "--config", old.file)
append(old.url(), "lost", 10)

hosts = [f"127.0.0.{i}" for i in (5, 6, 7)]
new = Hosts(root + "/new", [*hosts, "127.0.0.4"], "--shards", 1, like=old)
new.restore(root + "/backup", *new.on(*hosts, data=True))
new.start(*new.on(*hosts))
given(append(new.url(), "new", 1), "the restored cluster doesn't serve")
connection = Engine(new.url()).conn
connection.request("GET", "/v1/tail")
mark = connection.getresponse().getheader("Metalog-Mark")

new.stop("engine0", *(name for name in new.processes if "sequencer" in name and not CONTROL))
new.start("engine0")
until(lambda: Engine(new.url(), 2).get("/v1/tail")[0] == 200, 15)
unmarked, marked = (Engine(new.url(), 3).get("/v1/tail", mark=each) for each in (None, mark))
verdict(marked[0] != 200 or marked[1]["seq"] == 4, f"the tail is {unmarked}, and with the mark {marked}")
