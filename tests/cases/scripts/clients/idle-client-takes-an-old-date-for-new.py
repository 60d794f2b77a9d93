"""A Python client reads a record by its number while the sequencers hesitate for a moment. It is then idle,
and a trim forgets its tag. A second after the trim was acknowledged, it makes a new call with the
record's ID. A new call after that is a new append, so it must succeed. The control leaves the read out,
and --plain the hesitation.
"""

import sys
import time

import metalog
from kit.callers import code_of
from kit.case import CONTROL, verdict
from kit.local import Cluster, client_of

PLAIN = "--plain" in sys.argv
ROUNDS = 20 if PLAIN else 3

with Cluster(engines=1, set="retention.ids=100ms") as c:
    other, sequencers, refused = client_of(c), c.nodes("sequencer"), []
    for turn in range(ROUNDS):
        with client_of(c) as client:
            tag = f"shipment-{turn}"
            first = client.append(tag, "charge", id="once").seq
            time.sleep(0.2)
            if not PLAIN:
                c.pause(*sequencers)
                time.sleep(0.02)
            if not CONTROL:
                client.by_seq(first)
            c.resume()
            time.sleep(0.2)
            other.trim(first + 1, forget=True, wait=True)
            time.sleep(1)
            try:
                client.append(tag, "charge", id="once")
            except metalog.MetalogError as error:
                refused.append(f"{code_of(error)}, retry={error.retry}: {error}")
verdict(not refused, f"{len(refused)} of {ROUNDS} new calls were refused {refused[:1]}")
