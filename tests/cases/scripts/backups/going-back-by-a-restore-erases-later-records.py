"""A cluster of 0.5.0 is backed up, upgraded and finalized. A trim passes a held account, and its first two
records are erased with `--upto`. The operator then goes back as docs/operations.md says: restores the backup,
starts it, and goes back to 0.5.0. Right: the account's four later records are still there, since an erasure
"covers the tag's records up to its `upto`". --control: there is no trim. METALOG_OLD_BINARY names the old
program.
"""

import glob
import shutil
from pathlib import Path

import metalog
from kit.case import BIN, CONTROL, given, old_binary, scratch, until, verdict
from kit.hosts import Local

old, root = old_binary("0.5.0"), scratch()
c = Local(root + "/c", "--shards", 4, "--set", "storage.segment=4MiB", binary=old)


def connect():
    return metalog.Client(c.node("engine0")["address"])


def has_held_copy(node):
    try:
        return any(b"deposit 6" in it.read_bytes() for it in Path(c.dir, node).glob("*/held-*"))
    except FileNotFoundError:
        return False


client = connect()
for n in range(1, 7):
    client.append("account/7", f"deposit {n}", id=f"d{n}", hold=True)
c.must("backup", root + "/backup")
c.must("down")
c.bin = BIN
c.must("up")
c.must("upgrade", "finalize")
for n in range(60):
    client.append(f"other/{n}", bytes(400_000), id="1")
if not CONTROL:
    client.trim(client.tail() + 1)
    given(until(lambda: all(has_held_copy(f"storage{n}") for n in range(3)), 90, 1), "nothing was copied")
    given(until(lambda: c.run("status", "--check")[0] == 0), "it isn't healthy")
    until(lambda: False, 3)  # For the index to point at the copies.
c.must("erase", "account/7", "--upto", 2, "--wait")
wanted = [f"deposit {n}".encode() for n in range(3, 7)]
given([r.data for r in client.records("account/7", after=2)] == wanted, "the erasure itself took too much")

c.must("down")
c.must("restore", root + "/backup")
for folder in glob.glob(c.dir + "/*/replaced-*"):
    shutil.rmtree(folder)
c.must("up")
c.must("down")
c.bin = old
c.must("up")
c.must("erase", "nobody", "--wait")  # Returns once every earlier erasure is purged too.
c.must("down")
c.must("up")
found = [(r.seq, r.id, r.data) for r in connect().records(after=2)]
verdict([it[2] for it in found] == wanted, f"after `erase --upto 2`, the later records are {found}")
