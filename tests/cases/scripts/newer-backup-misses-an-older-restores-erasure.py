"""Two backups of one log both have a person's record. The older one is restored, and the person's tag is
erased there. The newer one is then restored on the same disks. Right: the data stays erased. --control: the
older one is restored again.
"""

import metalog
from kit.case import CONTROL, given, scratch, verdict
from kit.hosts import Local

root = scratch()
c = Local(root + "/c", "--engines", 1, "--shards", 2, "--set", "storage.segment=1MiB")


def connect():
    return metalog.Client(c.node("engine0")["address"], timeout=60)


def restore(name):
    c.must("down")
    said = c.must("restore", f"{root}/{name}")
    c.must("up")
    return said


seq = connect().append("person/7", "1 Park Row").seq
c.must("backup", root + "/older")
connect().append("other", "")
c.must("backup", root + "/newer")
restore("older")
connect().erase("person/7")
said = restore("older" if CONTROL else "newer")
data = connect().by_seq(seq).data
given(not data or "erase those tags again" in said, f"it didn't even warn: {said}")
verdict(not data, f"the record has {data}")
