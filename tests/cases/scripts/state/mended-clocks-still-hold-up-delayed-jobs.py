"""The sequencers' clocks are a day ahead for a moment, and are then put right. Afterwards a job is put with a
delay of one second. Right: every wall clock is right, so it is delivered after about that time.
--control: the clocks were never wrong.
"""

import glob

import metalog
from kit.case import CONTROL, given, needs, scratch, verdict
from kit.nodes import nodes_from_up

libraries = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
needs(libraries, "libfaketime")
AHEAD = ["env", f"LD_PRELOAD={libraries[0]}", "FAKETIME=+1d", "FAKETIME_DONT_FAKE_MONOTONIC=1"]

c = nodes_from_up(scratch(), "--engines", 1, "--shards", 4, "--set", "storage.segment=4MiB")
client = metalog.Client([c.nodes["engine0"]["address"]], timeout=60)
for under in () if CONTROL else AHEAD, ():
    c.stop(*c.named("sequencer"))
    c.start(*c.named("sequencer"), under=under)
    given(c.healthy(), "the cluster didn't come back")
    client.append("visit/1", "")
labels = metalog.Queue(client, "labels")
labels.put("parcel 42", delay=1)
jobs = labels.take(wait=20)
verdict(len(jobs) == 1, f"within 20 s, a take gave {len(jobs)} jobs, of {labels.size()}")
