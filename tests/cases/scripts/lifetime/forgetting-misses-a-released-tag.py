"""`trim --before N --forget --wait` makes the tags whose records were all below N look as if they had never
been used. A held tag is trimmed and then released, so it has lost all its records. A late attempt of its
first append would look like a new call, so the forgetting must spare it. Right: the command names the tag,
and doesn't call it forgotten. It stays `trimmed` until a higher forgetting takes it.
--control: the tag is released before the first trim.
"""

from kit.callers import ids_of
from kit.case import CONTROL, given, verdict
from kit.lifetime import attempt, cluster

c, log = cluster("retention.ids=1s")
point = log.append("account/7", "", id="open", hold=True).seq + 1
if CONTROL:
    log.release("account/7")
log.trim(point)
log.release("account/7")
given(ids_of(log, "account/7") == "trimmed" and not list(log.held()), "the tag still has its record")
status, said = c.cli("trim", "--before", point, "--forget", "--wait")
given(status == 0, said)
told = ("  account/7" in said.splitlines(), "The tags are forgotten" in said)
read = ids_of(log, "account/7")
given(c.cli("trim", "--before", log.append("other", "").seq + 1, "--forget", "--wait")[0] == 0, "no second")
anew = attempt(lambda: log.append("account/7", "", id="open", if_last=0))
verdict(
    (told, read) == (((False, True), []) if CONTROL else ((True, False), "trimmed"))
    and not isinstance(anew, str),
    f"the forgetting said {said}; then a read gave {read}. After a higher one, an append gave {anew}",
)
