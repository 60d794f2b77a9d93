"""A hold covers the records that the tag still has, and no trim takes those. Here a tag's first hold has been
released, both wholly and with `before`. The tag still has its records, and is held anew. Then a trim comes.
"at once": the new hold follows the release directly. "after a trim": a trim has passed the release, so
nothing of the first hold is left. --control: there is no release with `before`.
"""

from kit.callers import ids_of
from kit.case import CONTROL, finish, given
from kit.lifetime import cluster, trim_all

c, log = cluster()


def hold_anew(label, tag, after):
    given(not list(log.held(tag)), "the first hold hasn't ended")
    log.append(tag, "", id="second hold", hold=True)
    covered = ids_of(log, tag, after)
    given(covered == ["a", "b", "second hold"], f"the tag has {covered}")
    trim_all(log)
    given(list(log.held(tag)), "the tag isn't held")
    kept = ids_of(log, tag, after)
    return label, kept == covered, f"the held tag read as {covered}, and after a trim as {kept}"


def at_once(tag):
    log.append(tag, "", id="a", hold=True)
    last = log.append(tag, "", id="b").seq
    if not CONTROL:
        log.release(tag, before=last + 1)
    log.release(tag)
    return hold_anew("at once", tag, 0)


def after_a_trim(tag):
    released = log.append(tag, "", id="first hold", hold=True).seq
    log.release(tag)
    log.append(tag, "", id="a")
    last = log.append(tag, "", id="b").seq
    if not CONTROL:
        log.release(tag, before=last + 1)
    log.trim(released + 1)
    given(ids_of(log, tag) == "trimmed", "the first hold still keeps its record")
    return hold_anew("after a trim", tag, released)


finish([at_once("case/1"), after_a_trim("case/2")])
