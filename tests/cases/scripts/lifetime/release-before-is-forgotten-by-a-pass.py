"""A tag has one trimmed record. It is then held, and released before B. A trim passes B but not the hold.
The `trimmed_before` of its reads is B, and must stay so. The control has a record below B that is given up.
"""

import time

from kit.case import CONTROL, given, scratch, until, verdict
from kit.nodes import nodes_from_up
from metalog import Client, Trimmed, request

c = nodes_from_up(scratch(), "--engines", 1, "--shards", 1, "--set", "storage.segment=1MiB")
log = Client(c.nodes["engine0"]["address"])


def fill():
    log.gather([request.append(f"fill/{i}", bytes(5000)) for i in range(200)])
    return log.tail()


def point():
    try:
        log.read("tag")
    except Trimmed as error:
        return error.seq


log.append("tag", "old")
log.trim(fill())
if CONTROL:
    log.append("tag", "given up")
given_up, later = fill(), fill()
fill()
log.append("tag", "summary", hold=True)
log.release("tag", before=given_up)
log.trim(later)
given(point() == given_up, "the release didn't show")
time.sleep(18)
log.trim(log.tail())
until(lambda: point() != given_up, 25, 0.5)
verdict(point() == given_up, f"trimmed_before was {given_up}, and is {point()}")
