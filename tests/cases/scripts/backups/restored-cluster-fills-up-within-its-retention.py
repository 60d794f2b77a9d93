"""docs/sizing.md: beside `retention.size`, leave room for "a quarter more". This cluster has a third more.
Monday's tag gets 55 MiB, and then Tuesday's, on another shard, gets 19 MiB. The cluster is backed up and
restored. Right: Tuesday's appends go on, and the retention makes room for them. The control restarts the
cluster without the restore.
"""

import os
import time

import metalog
from kit.case import CONTROL, MIB, given, scratch, verdict
from kit.hosts import Local, nodes_of

RECORDS_IN_A_MIB = 16
SETTINGS = ["storage.segment=4MiB", "storage.capacity=100MiB", "retention.size=75MiB"]

c = Local(scratch() + "/c", "--shards", 2, *(word for it in SETTINGS for word in ("--set", it)))


def connect():
    return metalog.Client([n["address"] for n in nodes_of(c.file) if n["role"] == "engine"], timeout=3)


def shard_of(tag):
    before = [shard["records"] for shard in c.status()["shards"]]
    client.append_batch(tag, [metalog.Entry(b"first", f"first-{n}") for n in range(100)])
    return max(c.status()["shards"], key=lambda shard: shard["records"] - before[shard["id"]])["id"]


def fill(tag, mebibytes, pause=0):
    """Returns how many MiB went in before an append failed for lack of room."""
    for done in range(mebibytes):
        time.sleep(pause)
        try:
            for _ in range(RECORDS_IN_A_MIB):
                client.append(tag, os.urandom(MIB // RECORDS_IN_A_MIB))
        except metalog.MetalogError as error:
            given(error.code == "disk_full", f"an append failed: {error}")
            return done
    return mebibytes


client = connect()
mondays_shard = shard_of("scans/monday")
tuesday = next(tag for n in range(40) if shard_of(tag := f"scans/tuesday-{n}") != mondays_shard)
given(fill("scans/monday", 55) == 55 and fill(tuesday, 19) == 19, "the disks are full already")
client.close()
backup = scratch()
c.must("backup", backup)
c.must("down")
if not CONTROL:
    c.must("restore", backup)
c.must("up")

client = connect()
done = fill(tuesday, 70, pause=0.2)
if done == 70:
    verdict(True, "70 MiB more went in")
first = c.status()["trimmed_before"]
kept = sum(len(record.data) for record in client.records(after=first - 1)) // MIB
verdict(
    False,
    f"after {done} MiB, appends fail with disk_full, though the log keeps {kept} MiB and has room for 100",
)
