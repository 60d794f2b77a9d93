"""`erase --upto N` "erases the tag's records up to" N, and docs/limits.md has no limit on the later ones.
Here a tag has one record that must go, and 17,000 later ones that must stay. Nothing is trimmed.
--control: it has 16,000 later ones.
"""

from kit.case import CONTROL, verdict
from kit.core_log import attempt, cluster
from metalog import Entry

SECRET = b"a card number that must go"
c, log = cluster("storage.segment=4MiB")
upto = log.append("depot/leeds", SECRET).seq
later = 16_000 if CONTROL else 17_000
for first in range(0, later, 1000):
    log.append_batch("depot/leeds", [Entry(b"scan", f"scan-{first + n}") for n in range(1000)])

answers = [attempt(lambda: log.erase("depot/leeds", upto=upto, wait=True)) for _ in range(3)]
kept = sum(record.data == b"scan" for record in log.records("depot/leeds", after=upto))
verdict(
    answers[-1] is None and kept == later and not c.nodes_with(SECRET),
    f"the third try answers {answers[-1]!r}; {kept} later records are kept; "
    f"the data is on {c.nodes_with(SECRET)}",
)
