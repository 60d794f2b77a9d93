"""A read of an erased tag fails with `trimmed`, whose `seq` "is the first number kept", and "you can read
forward from the number that the error names". Here the tag has 3,000 erased records, and then a new one.
Reading on from the error's number must give that one.
--control: it has 300 erased records.
"""

from kit.callers import ids_of
from kit.case import CONTROL, given, verdict
from kit.core_log import attempt, cluster
from metalog import Entry, Trimmed

c, log = cluster("storage.segment=4MiB")
for first in range(0, 300 if CONTROL else 3000, 300):
    log.append_batch("person/1", [Entry(b"data", f"old-{first + n}") for n in range(300)])
log.erase("person/1", wait=True)
kept = log.append("person/1", "", id="kept").seq

error = attempt(lambda: log.read("person/1"))
given(isinstance(error, Trimmed), f"the read gave {error}")
rest = ids_of(log, "person/1", error.seq - 1)
verdict(
    rest == ["kept"],
    f"the first record kept is {kept}, the error names {error.seq}, and reading on from there gives {rest}",
)
