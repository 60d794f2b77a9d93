"""Seats are booked with `if_last=0`, each with a held customer as a further tag. The log is trimmed, and the
window passes. The customer still has the bookings. Right: a repeat fails with `trimmed`, as one does "whose
record only a further tag's hold still keeps", since "the ID is checked before the condition"
(docs/promises.md). It isn't told `conflict`, which says that the seat went to someone else and that the call
was not applied. --control: there is one shard.
"""

import collections
import time

from kit.case import CONTROL, given, verdict
from kit.lifetime import cluster, trim_all
from metalog import MetalogError

SEATS = 16
c, log = cluster("retention.ids=1s", shards=1 if CONTROL else 4)


def book(seat):
    try:
        made = log.append(f"seat/{seat}", "", id=f"booking-{seat}", also=["customer/7"], if_last=0)
        return "duplicate" if made.duplicate else "appended"
    except MetalogError as error:
        return error.code


def book_all():
    return dict(collections.Counter(map(book, range(SEATS))))


log.append("customer/7", "", id="open", hold=True)
given(book_all() == {"appended": SEATS}, "a booking failed")
trim_all(log)
end = time.monotonic() + 30
while (answers := book_all()) == {"trimmed": SEATS} and time.monotonic() < end:
    time.sleep(0.5)
kept = len(list(log.records("customer/7"))) - 1
verdict(answers == {"trimmed": SEATS}, f"the customer has {kept} bookings, and their repeats got {answers}")
