"""A follower with a saved position meets an engine that is paused for longer than the client's timeout, once.
The cluster is then healthy, and the follower handles 20 more pages and stops. Right: the next follower
repeats at most a page, since saves no longer timed out. --control: the engine isn't paused.
"""

import os
import signal
import threading

import metalog
from kit.case import CONTROL, given, verdict
from kit.local import small_cluster

with small_cluster(engines=1) as c:
    engine = c.nodes("engine")[0]
    patient = metalog.Client(engine["address"], timeout=30)
    seqs = [patient.append("ship/1", str(n)).seq for n in range(30)]

    def pages(client):
        return client.follow_pages("ship/1", page_size=1, position="feeds/analytics")

    handled = []
    for page in pages(metalog.Client(engine["address"], timeout=2)):
        handled += [record.seq for record in page.records]
        if len(handled) == 2 and not CONTROL:
            os.kill(engine["pid"], signal.SIGSTOP)
            threading.Timer(3, os.kill, (engine["pid"], signal.SIGCONT)).start()
        if len(handled) == 22:
            break
    given(handled == seqs[:22], "the follower didn't get its pages")
    first = next(pages(patient)).records[0].seq
    again = [seq for seq in handled if seq >= first]
    verdict(len(again) <= 1 and first <= seqs[22], f"the next follower repeats {len(again)} of 22 pages")
