"""Two backups of one log both have a person's record. The older one is restored, and the person's tag is
erased there. The newer one is then restored on the same disks. Right: the data stays erased, even if that
takes a refusal, which must say why. --control: the older one is restored again, which must work.
"""

import metalog
from kit.case import BIN, CONTROL, given, run, scratch, verdict
from kit.hosts import Local

root = scratch()
c = Local(root + "/c", "--engines", 1, "--shards", 2, "--set", "storage.segment=1MiB")


def connect():
    return metalog.Client(c.node("engine0")["address"], timeout=60)


def restore(name):
    c.must("down")
    status, said = run(BIN, "restore", f"{root}/{name}", "--dir", c.dir)
    given(status == 0 or (name == "newer" and "could bring erased data back" in said), said)
    c.must("up")


seq = connect().append("person/7", "1 Park Row").seq
c.must("backup", root + "/older")
connect().append("other", "")
c.must("backup", root + "/newer")
restore("older")
connect().erase("person/7")
restore("older" if CONTROL else "newer")
data = connect().by_seq(seq).data
verdict(not data, f"the record has {data}")
