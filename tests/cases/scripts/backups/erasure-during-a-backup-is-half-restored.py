"""A backup is a consistent copy. So if a tag is erased while a backup runs, a restored cluster has either
all of the tag's records or none, and a scan agrees with the reads by further tags. The control erases once
the backup has ended.
"""

import os
import signal
import subprocess
from pathlib import Path

from kit.case import BIN, CONTROL, MIB, given, scratch, spawn, until, verdict
from kit.local import client_of, small_cluster
from metalog import request

RECORDS = 10
FURTHER = ["city/leeds", "plan/basic", "team/blue"]


def size_of(folder):
    return sum(piece.stat().st_size for piece in Path(folder).glob("?-*"))


with small_cluster() as c:
    client, backup = client_of(c), scratch()
    for n in range(RECORDS):
        client.append("person/7", f"address {n}", id=f"move-{n}", also=FURTHER)
        client.gather(request.append(f"visit/{k}", os.urandom(10_000)) for k in range(40))
    copying = spawn(BIN, "backup", backup, "--dir", c.dir, "--rate", "256KiB", stderr=subprocess.DEVNULL)
    if CONTROL:
        copying.wait()
    given(until(lambda: size_of(backup) > 1.5 * MIB, 60, 0.02), "the backup copied too little")
    # The pause stands for a larger log.
    copying.send_signal(signal.SIGSTOP)
    given(CONTROL or size_of(backup) < 3 * MIB, "the backup was nearly done")
    client.erase("person/7")
    copying.send_signal(signal.SIGCONT)
    given(copying.wait() == 0, "the backup failed")
    for words in ("down",), ("restore", backup), ("up",):
        c.run(*words)
    client = client_of(c)
    with_data = {
        tag or "a scan": sum(r.tag == "person/7" and r.id != "$erased" for r in client.records(tag))
        for tag in [None, *FURTHER]
    }
    verdict(
        set(with_data.values()) in ({0}, {RECORDS}),
        f"of {RECORDS} records, those with their data are, by reader: {with_data}",
    )
