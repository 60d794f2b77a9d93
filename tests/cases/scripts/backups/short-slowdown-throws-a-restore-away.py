"""S3 answers 503 SlowDown while it scales a prefix up, and asks clients to go on with longer pauses
(pgbackrest 622, cockroachdb/cockroach 148081). Here it does so for 10 s, when a restore has read nine tenths
of its objects. Right: the restore waits and ends well, or a second run goes on where the first was.
--control: no SlowDown.
"""

import os
import time

from kit.case import CONTROL, given, verdict
from kit.s3_store import Site, Store, error

PLACE = "s3://log/prod"
store = Store()
site = Site(PLACE)
with site.client() as client:
    for number in range(200):
        client.append(f"order/{number}", os.urandom(20_000))
        time.sleep(0.06)
site.catch_up()
site.must("down")
objects = len(store.keys("prod/life-1/stream"))
given(objects > 20, f"only {objects} objects")
read, slow_until = set(), []


def slows_down(request):
    if "/stream-" in request.path and "?" not in request.path and "Range" not in request.headers:
        if len(read) >= objects * 0.9 and not slow_until and not CONTROL:
            slow_until.append(time.monotonic() + 10)
        if slow_until and time.monotonic() < slow_until[0]:
            return error(503, "SlowDown")
        read.add(request.path)
    return request.forward()


store.rule = slows_down
copy = Site(None, start=False)
status, said = copy.run("restore", PLACE)
failed_after = time.monotonic() - (slow_until[0] - 10) if slow_until else 0
given(CONTROL or slow_until, f"it read only {len(read)} of {objects} objects: {said}")
if status == 0:
    verdict(True, "the restore ended well")
first = set(read)
read.clear()
time.sleep(max(slow_until[0] - time.monotonic(), 0))
copy.must("restore", PLACE)
verdict(
    len(first & read) < len(first) / 2,
    f"after {len(first)} of {objects} objects and {failed_after:.1f} s of SlowDown: "
    f"'{said.splitlines()[-1]}'."
    f" The second run read {len(first & read)} of them again",
)
