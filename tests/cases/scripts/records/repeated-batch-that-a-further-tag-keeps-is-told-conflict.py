"""An order appends a batch of two lines with a condition. Both have a held feed as a further tag. The feed's
consumer has handled the first line, and releases the feed up to the second. A trim passes the order, and the
window of IDs ends. The feed still has the second line. Then the batch is sent again, as it was.

Right: the repeat fails with `trimmed`, as "one whose record only a further tag's hold still keeps" must.
A `conflict` that is `not_applied` tells its caller that the lines never got in.
With --control, the feed keeps both lines.
"""

import time

from kit.case import CONTROL, given, until, verdict
from kit.core_log import attempt, cluster
from metalog import Entry, MetalogError, Trimmed

c, log = cluster("retention.ids=1s", shards=8)
# Most feeds are on another shard than their order.
PAIRS = range(6)


def send(n, last):
    lines = [Entry(f"line {line}", id=f"line-{line}", also=[f"feed/{n}"]) for line in (1, 2)]
    return log.append_batch(f"order/{n}", lines, if_last=last)


opened, second = {}, {}
for n in PAIRS:
    log.append(f"feed/{n}", "begin", hold=True)
    opened[n] = log.append(f"order/{n}", "open").seq
    first = send(n, opened[n]).seq
    second[n] = first + 1
    log.release(f"feed/{n}", before=first if CONTROL else second[n])


def age():
    log.trim(log.append("other", "").seq + 1)
    time.sleep(0.5)


# A plain record shows when the shards have let go of the IDs of that time.
log.append("probe", "x", id="probe")
age()
given(
    until(
        lambda: age() or not isinstance(attempt(lambda: log.append("probe", "x", id="probe")), Trimmed), 90
    ),
    "the window never ended",
)
for _ in range(8):
    age()

wrong = []
for n in PAIRS:
    kept = [record.id for record in log.read(f"feed/{n}", after=second[n] - 1).records]
    given(kept == ["line-2"], f"the feed has {kept}")
    answer = attempt(lambda n=n: send(n, opened[n]))
    print(n, repr(answer), getattr(answer, "outcome", ""))
    if not isinstance(answer, MetalogError) or (answer.code != "trimmed" and answer.outcome == "not_applied"):
        wrong.append(answer)
verdict(not wrong, f"{len(wrong)} of {len(PAIRS)} repeats weren't told `trimmed`: {wrong[:1]}")
