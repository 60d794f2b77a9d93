"""A restored cluster removes two sequencers of three, and suffers a mistaken trim. The same backup is
restored again with the first file, on the hosts of those two alone. Right: no sequencer leads, or the
cluster has the backup's records. The control has no restore before the trim.
"""

from kit.case import BIN, CONTROL, given, must_run, scratch, verdict
from kit.hosts import Hosts, append, ids

root = scratch()
backup = root + "/backup"
c = Hosts(root + "/c", ["127.0.0.1", "127.0.0.2", "127.0.0.3"], "--shards", 4)
c.start()
given(c.healthy() and len(saved := append(c.url(), "r", 50)) == 50, "appends failed")
must_run(BIN, "backup", backup, "--config", c.file, "--insecure")
if not CONTROL:
    c.stop()
    c.restore(backup)
    c.start()
    given(c.healthy() and ids(c.url()) == saved, "the first restore failed")
for name in ("sequencer2", "sequencer1"):
    given(c.cli("member", "remove", name)[0] == 0, "the removal failed")
    c.stop(name)
given(len(append(c.url(), "later", 10)) == 10 and c.cli("trim", "--before", 56)[0] == 0, "the trim failed")

c.stop()
c.restore(backup, *c.on("127.0.0.2", "127.0.0.3", data=True))
c.start()
verdict(
    not c.healthy(15) or ids(c.url()) == saved,
    f"these halted: {c.halted()}, and status says: {c.cli('status', '--timeout', 2)[1][:200]}",
)
