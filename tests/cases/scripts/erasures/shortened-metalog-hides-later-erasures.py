"""A person's tag is erased after a backup. The only sequencer's metalog is then cut short, and the backup is
restored on the same disks. docs/backups.md: "The command tells you if it may have missed some" erasures.
Right: the data stays erased, or the restore warns. --control: the metalog is whole.
"""

import os
from pathlib import Path

from kit.backups import back_up
from kit.case import CONTROL, given, verdict
from kit.local import client_of, run_metalog, small_cluster

with small_cluster(sequencers=1) as c:
    client = client_of(c)
    seq = client.append("person/7", "1 Park Row").seq
    backup = back_up(c)
    (file,) = Path(c.dir).glob("sequencer0/**/metalog-0")
    used = len(file.read_bytes().rstrip(b"\0"))
    for _ in range(20):
        client.append("filler", "")
    c.run("erase", "person/7", "--wait")
    c.run("down")
    if not CONTROL:
        os.truncate(file, used + -used % 4096)
    restored = run_metalog("restore", backup, "--dir", c.dir)
    said = restored.stdout + restored.stderr
    given(restored.returncode == 0, said)
    c.run("up")
    data, warned = client_of(c).by_seq(seq).data, "erase those tags again" in said
    verdict(
        warned or not data, f"the record has {data}, and the restore gave {'a' if warned else 'no'} warning"
    )
