"""A person's tag is erased after a backup, and the sequencer's folder is then replaced by an older copy. The
backup is restored twice on the same disks. docs/backups.md: the command tells you if it may have missed
erasures, as "with damaged or old folders". Right: the data stays erased, or the last restore warns.
--control: it is restored once.
"""

import shutil
from pathlib import Path

from kit.backups import back_up
from kit.case import CONTROL, given, scratch, verdict
from kit.local import client_of, run_metalog, small_cluster

with small_cluster(sequencers=1) as c:
    seq = client_of(c).append("person/7", "1 Park Row").seq
    backup, folder, copy = back_up(c), Path(c.dir, "sequencer0"), Path(scratch(), "copy")
    c.run("down")
    shutil.copytree(folder, copy)
    c.run("up")
    c.run("erase", "person/7", "--wait")
    c.run("down")
    shutil.rmtree(folder)
    shutil.move(copy, folder)
    for _ in range(1 if CONTROL else 2):
        restored = run_metalog("restore", backup, "--dir", c.dir)
        said = restored.stdout + restored.stderr
        given(restored.returncode == 0, said)
    c.run("up")
    data, warned = client_of(c).by_seq(seq).data, "erase those tags again" in said
    verdict(
        warned or not data, f"the record has {data}, and the restore gave {'a' if warned else 'no'} warning"
    )
