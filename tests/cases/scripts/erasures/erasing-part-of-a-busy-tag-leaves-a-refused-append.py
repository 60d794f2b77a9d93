"""After `erase --wait`, no member's files have the data. Two callers race to append the same data with
`if_last=0` and further tags, and one gets `conflict`. The tag gets 17,000 later records, and its first one
is erased. Nothing is trimmed. --control: there are 16,000 later records.
"""

from kit.case import CONTROL, verdict
from kit.core_log import attempt, cluster
from metalog import Entry, request

SECRET = b"a card number that must go"
FURTHER = [f"account/{n}" for n in range(6)]
c, log = cluster("storage.segment=16MiB", shards=4)
log.gather([request.append("depot/leeds", SECRET, if_last=0, also=FURTHER) for _ in range(2)])
upto = log.tail()
for first in range(0, 16_000 if CONTROL else 17_000, 1000):
    log.append_batch("depot/leeds", [Entry(b"scan", f"scan-{first + n}") for n in range(1000)])
answer = attempt(lambda: log.erase("depot/leeds", upto=upto, wait=True))
left = c.nodes_with(SECRET)
verdict(answer is None and not left, f"the erasure answered {answer!r}, and {left} have the data")
