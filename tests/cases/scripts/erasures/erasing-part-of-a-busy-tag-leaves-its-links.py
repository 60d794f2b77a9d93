"""After `erase --wait`, no member's files have the data, and no strong read ever gives it. A record has a
further tag on another shard, which is held. A trim passes the record, its home tag gets 17,000 later ones,
and it is erased with `upto`. Then other tags are erased, so that the metalog no longer lists that erasure.
A refusal of the erasure is right too. --control: there are 16,000 later records.
"""

from kit.callers import send_all
from kit.case import CONTROL, until, verdict
from kit.core_log import attempt, cluster
from metalog import Entry, request

SECRET = b"a card number that must go"
FURTHER = [f"account/{n}" for n in range(6)]
c, log = cluster("storage.segment=16MiB", shards=4)
for tag in FURTHER:
    log.append(tag, "opened", hold=True)
upto = log.append("depot/leeds", SECRET, also=FURTHER).seq
log.trim(upto + 1)
for first in range(0, 16_000 if CONTROL else 17_000, 1000):
    log.append_batch("depot/leeds", [Entry(b"scan", f"scan-{first + n}") for n in range(1000)])
if refusal := attempt(lambda: log.erase("depot/leeds", upto=upto, wait=True)):
    verdict(refusal.code == "conflict", refusal)
left = c.nodes_with(SECRET)


def readable():
    return [tag for tag in FURTHER if any(record.data == SECRET for record in log.records(tag))]


for first in range(0, 22_000, 1000):
    send_all(log, [request.erase(f"user/{first + n}") for n in range(1000)])
shown = until(readable, 40, 1)
verdict(not left and not shown, f"after the purge, {left} had the data. Strong reads of {shown} give it")
