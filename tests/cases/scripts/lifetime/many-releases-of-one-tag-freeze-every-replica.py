"""`release --before N` lets a held tag give up its old records, and a busy key or queue does that by itself
up to four times a second. Here one tag has had 20,000 such releases, which is 90 minutes of that, and
16 KiB of records for each, with the default settings. Then nothing uses the tag any more. Appends to other
tags must be as quick as ever: those that take over 0.2 s may fill at most a twentieth of the time.
--control: the tag gives up the same records with one release. --releases N: another number of them.
"""

import time

from kit.callers import Prober, send_all
from kit.case import CONTROL, option, verdict
from kit.core_log import cluster
from metalog import Entry, request

TAG, RELEASES = "account/7", option("--releases", 20_000)
c, log = cluster(shards=2)

# The bytes come after the releases only to make the case quick.
first = log.append(TAG, "", hold=True).seq
for batch in range(RELEASES // 1000):
    log.append_batch(TAG, [Entry(b"", f"{batch}/{n}") for n in range(1000)])
upto = log.tail()
points = [upto] if CONTROL else range(first + 1, upto + 1)
for at in range(0, len(points), 20):
    send_all(log, [request.release(TAG, before=point, upto=upto) for point in points[at : at + 20]])
for _ in range(RELEASES // 100):
    log.append_batch(TAG, [Entry(bytes(16384)) for _ in range(100)])
time.sleep(5)

other = Prober(lambda: log.append(f"other/{time.monotonic()}", ""), 0.01)
time.sleep(20)
_, longest = other.stop()
stalled = sum(seconds for seconds in other.times if seconds > 0.2)
verdict(
    stalled < 1,
    f"in 20 s of an idle cluster, other tags' appends stalled for {stalled:.1f} s, "
    f"and the longest took {longest:.1f} s",
)
