"""The disks of two sequencers of three hang for longer than retention.age, so no append is acknowledged.
Records age only while the cluster serves, and "an outage deletes nothing". Right: a record that was 1 s old
when the outage began is there after it. --sole hangs the disk of an only sequencer. --control makes the same
outage by pausing those sequencers.
"""

import signal
import sys
import time

from kit.case import CONTROL, Stopwatch, given, verdict
from kit.network import Net

AGE = 15
count = 1 if "--sole" in sys.argv else 3

with Net(sequencers=count, own_disks="sequencer", settings=f'[retention]\nage = "{AGE}s"') as c:
    leader = c.leader()
    failed = [n for n in c.of("sequencer") if n != leader] or [leader]
    age = Stopwatch()
    last = c.fill("engine0", 5, "parcel")
    time.sleep(1)
    for name in failed:
        c.send(name, signal.SIGSTOP) if CONTROL else c.freeze(name)
    age.pause()
    end, answers = time.monotonic() + AGE + 5, []
    while time.monotonic() < end:
        answers.append(c.append("engine0", timeout=1)[0])
    given(not {200, 201} & set(answers), f"it was no outage: {answers}")
    print(c.cli("status", "--timeout", "2").stdout)
    age.resume()
    for name in failed:
        c.send(name, signal.SIGCONT) if CONTROL else c.thaw(name)
    given(c.serves_within(["engine0"], 8), "it didn't serve again")
    time.sleep(1)
    status, page = c.http("engine0").get(tag="parcel")
    age.given_under(AGE / 2)
    verdict(
        status == 200 and len(page["records"]) == 5,
        f"all {len(answers)} appends of the outage failed, and then the read got {status} {str(page)[:150]}",
    )
