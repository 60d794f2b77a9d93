"""After `erase --wait`, no strong read gives the data, and no member's files have it. A tag has 17,000
records, and a trim has passed the first, which was written together with the next ones. A further tag on the
same shard holds that one, and it is erased. A refusal of the erasure is right too.
--control: the tag has 16,000 records.
"""

from kit.case import CONTROL, verdict
from kit.core_log import attempt, cluster
from metalog import Entry

SECRET = b"a card number that must go"
c, log = cluster("storage.segment=16MiB", shards=1)
log.append("account/7", "opened", hold=True)
entries = [Entry(SECRET, "card", also=["account/7"])]
entries += [Entry(b"scan", f"scan-{n}") for n in range(1, 16_000 if CONTROL else 17_000)]
for first in range(0, len(entries), 1000):
    log.append_batch("depot/leeds", entries[first : first + 1000])
upto = log.by_id("depot/leeds", "card").seq
log.trim(upto + 1)
if refusal := attempt(lambda: log.erase("depot/leeds", upto=upto, wait=True)):
    verdict(refusal.code == "conflict", refusal)
log.append("other", "")
read = attempt(lambda: log.latest("account/7").data)
left = c.nodes_with(SECRET)
verdict(read == b"" and not left, f"a strong read gives {read!r}, and {left} have the data")
