"""docs/standby.md: if a planned promotion doesn't happen within `--timeout`, "the command cancels, and the
old site goes on". The store takes the command's first put, the asking, but its answer is lost, and the
standby's way to the store is down for 8 s. Right: once that is over, either the standby is promoted or the
old site serves. At the least, the command says that the old site may be stopped. --control: the way goes down
just before that put arrives.
"""

import time

from kit.case import CONTROL, given, until, verdict
from kit.s3_store import Site, Standby, Store

PLACE = "s3://log/prod"
store = Store()
site = Site(PLACE)
site.must("append", "orders", "first")
site.catch_up()
door = store.another_door()
standby = Standby(PLACE, "--s3-endpoint", door.url)
down_until = []


def fails_at_the_asking(request):
    if not down_until and request.method == "PUT" and "/handovers/" in request.path:
        down_until.append(time.monotonic() + 8)
        if not CONTROL:
            request.forward()
    return None if down_until and time.monotonic() < down_until[0] else request.forward()


door.rule = fails_at_the_asking
status, said = standby.promote("--timeout", 20)
given(down_until, f"it never asked: {said}")
time.sleep(max(down_until[0] - time.monotonic(), 0))
serves = status != 0 and until(site.appends, 30)
verdict(
    status == 0 or serves or "--cancel" in said,
    f"promote gave {status}: '{said}'. The old site serves: {serves}."
    f" Its problems: {site.run('status')[1][-250:]}",
)
