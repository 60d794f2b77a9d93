"""`trim --before N --forget --wait` makes the tags whose records were all below N look as if they had never
been used. A held tag is trimmed and then released, so it has lost all its records. After such a forgetting
has returned, the tag must read as new, or soon do so, and take its first record again. A refusal of the
forgetting is right too.
--control: the tag is released before the first trim.
"""

from kit.callers import ids_of
from kit.case import CONTROL, given, until, verdict
from lifetime_kit import attempt, cluster

c, log = cluster("retention.ids=1s")
point = log.append("account/7", "", id="open", hold=True).seq + 1
if CONTROL:
    log.release("account/7")
log.trim(point)
log.release("account/7")
given(ids_of(log, "account/7") == "trimmed" and not list(log.held()), "the tag still has its record")
status, said = c.cli("trim", "--before", point, "--forget", "--wait")
until(lambda: ids_of(log, "account/7") == [], 25)
read = ids_of(log, "account/7")
anew = attempt(lambda: log.append("account/7", "", id="open again", if_last=0))
verdict(
    status != 0 or (read == [] and not isinstance(anew, str)),
    f"the forgetting exited with {status} {said}; then a read gave {read}, and an append with "
    f"if_last=0 gave {anew}",
)
