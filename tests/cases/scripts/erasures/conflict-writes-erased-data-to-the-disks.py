"""People sign up with `if_last=0`, each with a city as a further tag. The log is trimmed, the window passes,
and the people are erased. A job repeats the sign-ups, and each is refused. The erasure is then repeated with
`wait`. Right: "after the wait no member's files have it" (docs/promises.md), since no call has stored the
data again. --control: nothing is repeated but the erasure.
"""

import collections
import time

from kit.case import CONTROL, given, verdict
from kit.lifetime import attempt, cluster, trim_all

PEOPLE = [f"person/{number}" for number in range(8)]
DATA = b"1 Park Row, Leeds"
c, log = cluster("retention.ids=1s", shards=4)


def sign_up_all():
    calls = (
        lambda tag=tag: log.append(tag, DATA, id="sign-up", also=["city/leeds"], if_last=0) for tag in PEOPLE
    )
    answers = map(attempt, calls)
    return dict(collections.Counter(it if isinstance(it, str) else "appended" for it in answers))


def erase_all():
    for tag in PEOPLE:
        log.erase(tag, wait=True)


given(sign_up_all() == {"appended": len(PEOPLE)}, "a sign-up failed")
trim_all(log)
erase_all()
given(not c.nodes_with(DATA), "the first erasure left the data")
answers, end = {}, time.monotonic() + 60
while not CONTROL and answers != {"conflict": len(PEOPLE)} and time.monotonic() < end:
    answers = sign_up_all()
    given("appended" not in answers, "a repeat was appended")
    time.sleep(0.5)
erase_all()
found = c.nodes_with(DATA)
verdict(
    not found, f"the repeats got {answers}. After a second erasure with wait, these have the data: {found}"
)
