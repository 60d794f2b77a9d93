"""`erase --upto N` erases the tag's records up to N, and under a held tag all promises still apply. A held
tag has two records, and a trim has passed both. A new call, which nothing delays, erases the first. Its data
must be gone, and the second must stay. --control: there is no trim.
"""

from kit.callers import ids_of
from kit.case import CONTROL, given, verdict
from kit.lifetime import cluster, trim_all

c, log = cluster()
old = log.append("account/7", "the old address", id="old", hold=True).seq
log.append("account/7", "the new address", id="new")
if not CONTROL:
    trim_all(log)
given(ids_of(log, "account/7") == ["old", "new"], "the hold didn't keep the records")
status, said = c.cli("erase", "account/7", "--upto", old, "--wait")
left = c.nodes_with(b"the old address")
verdict(
    status == 0 and not left and ids_of(log, "account/7", old) == ["new"],
    f"the erasure exited with {status}: {said}. These nodes have the data: {left}",
)
