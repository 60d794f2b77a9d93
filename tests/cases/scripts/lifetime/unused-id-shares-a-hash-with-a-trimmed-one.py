"""A tag gets 200,000 records, and a trim takes them. Calls that began before that append 300,000 IDs which
the tag never had. None is a repeat, so none may be told that it was appended before. The control has no
trim.
"""

from kit.case import CONTROL, given, verdict
from kit.local import Cluster, client_of
from metalog import Entry, MetalogError, request


def batch(name, number, since=None):
    return request.append_batch("t", [Entry(b"", f"{name}-{number}-{n}") for n in range(1000)], since=since)


with Cluster(engines=1, shards=1) as c, client_of(c) as log:
    since = log.call(request.date())
    unused = [batch("new", number, since) for number in range(300)]
    given(
        not any(isinstance(it, MetalogError) for it in log.gather(batch("old", n) for n in range(200))),
        "an append failed",
    )
    if not CONTROL:
        log.trim(log.tail() + 1)
    refused = [
        it for it in log.gather(unused) if isinstance(it, MetalogError) and "appended before" in it.message
    ]
    verdict(not refused, f"{len(refused)} batches were refused {refused[:1]}")
