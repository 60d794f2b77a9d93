"""A function runs now and then, follows a quiet prefix from a saved position until it has caught up, and
ends. A trim then takes only what that run had passed. Right: the next run goes on where that one stopped, and
gets the next record. --control: the run had a record to handle.
"""

import metalog
from kit.case import CONTROL, given, verdict
from kit.local import client_of, small_cluster

with small_cluster() as c:
    client = client_of(c)

    def run():
        """It leaves only at its third empty page, so it has handled the two before."""
        tags, ends = [], []
        for page in client.follow_pages(prefix="ship/", position="feeds/analytics"):
            tags += [record.tag for record in page.records]
            ends += [] if page.records else [page.next]
            if len(ends) == 3:
                return tags, ends[0]

    client.append("ship/1", "sent")
    run()
    last = client.append("ship/2" if CONTROL else "visit/1", "").seq
    _, handled = run()
    given(handled >= last, "the follower didn't catch up")
    client.trim(last + 1)
    client.append("ship/3", "sent")
    try:
        got = run()[0]
    except metalog.MetalogError as error:
        got = str(error)
    verdict(
        got == ["ship/3"], f"it had handled the log up to {handled}. After a trim up to {last}, it got {got}"
    )
