"""An operator looks at a dead letter six times with `metalog jobs take`, and never acknowledges it. Right: it
is still among the queue's dead letters, and can be put back as docs/state.md says.
--control: the looks go through the SDK's `dead_letters`.
"""

import metalog
from kit.case import CONTROL, given, until, verdict
from kit.local import client_of, small_cluster

with small_cluster(engines=1) as c, client_of(c) as client:
    labels = metalog.Queue(client, "labels", lease=0.5, attempts=1)
    labels.put({"parcel": 42}, id="parcel-42")
    labels.take()[0].retry()
    given(until(lambda: labels.dead_letters.size().depth == 1), "the job didn't die")
    for _ in range(6):
        if CONTROL:
            labels.dead_letters.take(wait=5)
        else:
            c.run("jobs", "take", "labels/$dead", "--lease", 0.5, "--wait", 5)
    letters = labels.dead_letters.take(wait=5)
    try:
        outcome = labels.put({"parcel": 42}, id="parcel-42")
    except metalog.MetalogError as error:
        outcome = error
    verdict(
        len(letters) == 1 and labels.size().depth == 1,
        f"{len(letters)} dead letters are left, and putting it back gave: {outcome}",
    )
