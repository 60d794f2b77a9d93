"""The cluster is killed, and a bit is flipped in the middle of each sequencer's metalog. After two starts,
the bits are flipped back. Right: the cluster then has every record, since nobody has overwritten the sound
entries behind those bits. The control doesn't start the cluster meanwhile.
"""

import struct
import time
from pathlib import Path

from kit.case import CONTROL, given, scratch, until, verdict
from kit.hosts import Hosts, append, ids

BLOCK = 4096
c = Hosts(scratch() + "/c", [f"127.0.0.{i}" for i in (1, 2, 3)], "--shards", 1)
c.start()
given(c.healthy(), "the cluster doesn't serve")
acked = append(c.url(), "r", 60, seconds=60)
given(len(acked) == 60, "the appends failed")
time.sleep(2)  # For the storage nodes' anchors.
c.stop()


def middle_of_newest(folder):
    """The file, the place of a chunk's checksum in it, and that checksum."""
    file = max(Path(folder).rglob("metalog-?"), key=lambda f: struct.unpack_from("<Q", f.read_bytes(), 24))
    data = file.read_bytes()
    chunks = [at for at in range(0, len(data), BLOCK) if data[at + 8 : at + 40] == data[8:40]]
    at = chunks[len(chunks) // 2]
    return file, at, data[at : at + 8]


def flip(file, at, checksum):
    with file.open("r+b") as opened:
        opened.seek(at)
        if (found := opened.read(8))[1:] == checksum[1:]:
            opened.seek(at)
            opened.write(bytes([found[0] ^ 1]))


def has_settled():
    """If the bits are in different entries, the sequencers mend each other."""
    status = c.cli("status", "--timeout", 1)[1]
    return len(c.halted()) == 3 or "its metalog is damaged" in status or "Healthy" in status


places = [middle_of_newest(n["dir"]) for n in c.nodes.values() if n["role"] == "sequencer"]
for place in places:
    flip(*place)
for _ in range(0 if CONTROL else 2):
    c.start()
    until(has_settled, 10)
    c.stop()
for place in places:
    flip(*place)
c.start()
until(lambda: c.halted() or ids(c.url()) == acked, 25)
verdict(not c.halted() and ids(c.url()) == acked, c.halted() or "no node has halted")
