"""A held tag appends a summary and gives up what is older, again and again, while the log is trimmed a little
behind its tail, as a retention does. Its old IDs must not pile up, so many windows later the first one must
be free. The control releases only once.
"""

import time

from kit.case import CONTROL, given, verdict
from kit.local import Cluster, Engine, client_of


def case():
    with Cluster(shards=1, set="retention.ids=2s") as c, client_of(c) as log:
        first = log.append("account/7", b"", id="first", hold=True).seq
        summaries, engine, status = [], Engine(c.urls()[0]), None
        while status != 201 and len(summaries) < 160:  # Five passes come in this time.
            summaries.append(log.append("account/7", b"summary").seq)
            if len(summaries) == 1 or not CONTROL:
                log.release("account/7", before=summaries[-1])
            if len(summaries) > 2:
                log.trim(summaries[-3])
            time.sleep(0.5)
            status, body = engine.append("account/7", "first", b"")
        given(status in (201, 410), f"{status} {body}")
        return (
            status == 201,
            f"{len(summaries) - 2} trims after record {first} was given up, its ID gets {status} {body}",
        )


verdict(*case())
