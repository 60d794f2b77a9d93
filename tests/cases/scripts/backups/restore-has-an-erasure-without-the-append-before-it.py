"""A backup is a consistent copy. A program corrects an address: it appends the new one, and then erases the
tag up to the old one. The tag always has an address, so a restored cluster has one too, though a backup ran
meanwhile. The control corrects it once the backup has ended.
"""

import os
import signal
import subprocess
from pathlib import Path

from kit.case import BIN, CONTROL, MIB, given, scratch, spawn, until, verdict
from kit.local import client_of, small_cluster
from metalog import request


def size_of(folder):
    return sum(piece.stat().st_size for piece in Path(folder).glob("?-*"))


with small_cluster() as c:
    client, backup = client_of(c), scratch()
    old = client.append("person/7", "old address", id="old").seq
    c.run("backup", backup)
    client.gather(request.append(f"visit/{k % 40}", os.urandom(10_000)) for k in range(400))
    copying = spawn(BIN, "backup", backup, "--dir", c.dir, "--rate", "256KiB", stderr=subprocess.DEVNULL)
    if CONTROL:
        copying.wait()
    given(until(lambda: size_of(backup) > 1.5 * MIB, 60, 0.02), "the backup copied too little")
    # The pause stands for a larger log.
    copying.send_signal(signal.SIGSTOP)
    given(CONTROL or size_of(backup) < 3 * MIB, "the backup was nearly done")
    client.append("person/7", "new address", id="new")
    client.erase("person/7", upto=old)
    copying.send_signal(signal.SIGCONT)
    given(copying.wait() == 0, "the backup failed")
    for words in ("down",), ("restore", backup), ("up",):
        c.run(*words)
    ids = [record.id for record in client_of(c).records() if record.tag == "person/7"]
    verdict(ids in (["old"], ["old", "new"], ["$erased", "new"]), f"the restored tag has {ids}")
