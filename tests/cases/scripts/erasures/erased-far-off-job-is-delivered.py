"""A reminder is put with a delay of half an hour, and a consumer polls the queue. The queue's items are
erased up to the reminder's number. Right: its data is on no disk, and it is never delivered.
--control: no consumer polls before the erasure. The wait is skipped by a restart with all clocks ahead.
"""

import glob
import os
from pathlib import Path

import metalog
from kit.case import CONTROL, needs, verdict
from kit.local import client_of, small_cluster

SECRET = "Ada-Lovelace-12-St-James-Square"
library = needs(glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1"), "libfaketime")[0]

with small_cluster() as c:
    mail = metalog.Queue(client_of(c), "mail")
    put = mail.put(SECRET, id="job", delay=1800)
    if not CONTROL:
        mail.take(wait=4)
    c.run("erase", "mail/$items", "--upto", put.seq, "--wait")
    files = [it for it in Path(c.dir).rglob("*") if it.is_file() and SECRET.encode() in it.read_bytes()]
    c.run("down")
    os.environ.update(LD_PRELOAD=library, FAKETIME="+1h", FAKETIME_DONT_FAKE_MONOTONIC="1")
    c.run("up")
    del os.environ["LD_PRELOAD"]
    jobs = [job.body for job in mail.take(wait=3)]
    verdict(not files and not jobs, f"after the purge {len(files)} files have it, and a take gives {jobs}")
