"""A cluster with one sequencer is restored, suffers a mistaken trim, and is restored from the same backup
again. This time the sequencer's host is left out. Right: no sequencer leads until that host is restored too,
or the cluster has the backup's records. The control has no restore before the trim.
"""

from kit.case import BIN, CONTROL, given, must_run, scratch, verdict
from kit.hosts import Hosts, append, ids

root = scratch()
backup = root + "/backup"
c = Hosts(root + "/c", ["127.0.0.1", "127.0.0.2", "127.0.0.3"], "--shards", 4, "--sequencers", 1)
given("sequencer0" in c.on("127.0.0.1"), "the first host lacks the sequencer")
c.start()
given(c.healthy() and len(saved := append(c.url(), "r", 50)) == 50, "appends failed")
must_run(BIN, "backup", backup, "--config", c.file, "--insecure")
if not CONTROL:
    c.stop()
    c.restore(backup)
    c.start()
    given(c.healthy() and ids(c.url()) == saved, "the first restore failed")
given(len(append(c.url(), "later", 10)) == 10 and c.cli("trim", "--before", 56)[0] == 0, "the trim failed")

c.stop()
c.restore(backup, *c.on("127.0.0.2", "127.0.0.3", data=True))
c.start()
if c.healthy(15):
    verdict(
        ids(c.url()) == saved,
        f"`status --check` passes, but the log is trimmed before {c.status()['trimmed_before']}. "
        "The backup has records 1 to 50",
    )
c.stop()
c.restore(backup, *c.on("127.0.0.1", data=True), join=True)
c.start()
given(c.healthy(), f"the cluster didn't start once all hosts were restored: {c.halted()}")
verdict(ids(c.url()) == saved, "it waited for the sequencer's host")
