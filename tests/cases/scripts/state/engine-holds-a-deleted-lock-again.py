"""A lock's holder and a queue's consumer have crashed, and an operator deletes both objects as docs/state.md
says: "`metalog release` lets the next trim delete one". Nobody calls them again. Right: they stay deleted,
also when the old leases end, or else the release is refused. --control: the leases have ended before the
release.
"""

import time

import metalog
from kit.case import CONTROL, Stopwatch, given, verdict
from kit.local import client_of, small_cluster

LEASE = 8

with small_cluster() as c:
    client = client_of(c)
    queue = metalog.Queue(client, "old/labels", lease=LEASE)
    queue.put("a job")
    watch = Stopwatch()
    given(
        metalog.Lock(client, "old/press", lease=LEASE).acquire(wait=0) and queue.take(), "nothing was leased"
    )
    if CONTROL:
        time.sleep(LEASE + 4)
    try:
        for held in list(client.held("old/")):
            client.release(held.tag)
    except metalog.MetalogError as error:
        given(not error.retry, error)
        verdict(True, f"the release was refused: {error}")
    client.trim(client.tail() + 1)
    given(not list(client.held("old/")), "the tags are still held")
    CONTROL or watch.given_under(LEASE)

    time.sleep(LEASE + 4)
    client.trim(client.tail() + 1)
    back = sorted(held.tag for held in client.held("old/"))
    verdict(not back, f"with no call since their release and trim, these tags are held: {back}")
