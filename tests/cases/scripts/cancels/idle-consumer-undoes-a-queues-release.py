"""docs/state.md: "`metalog release` lets the next trim delete one", and "Release its `$items` too, to delete
all its jobs". An empty queue has a consumer that waits, and gets nothing. The queue is released, and the log
is trimmed. Right: the release that succeeded has ended the hold, and the trim deletes the queue.
--control: no consumer waits.
"""

import threading
import time

import metalog
from kit.case import CONTROL, verdict
from kit.local import client_of, small_cluster
from kit.secured import refused

with small_cluster() as c:
    client = client_of(c)
    labels = metalog.Queue(client, "labels")
    labels.put("parcel")
    labels.take()[0].ack()
    if not CONTROL:
        threading.Thread(target=lambda: refused(lambda: labels.take(wait=30)), daemon=True).start()
    time.sleep(2)
    for _ in range(3):
        client.release("labels")
        time.sleep(1)
    client.release("labels/$items")
    client.trim(client.tail() + 1)
    held = [it.tag for it in client.held("labels")]
    verdict(not held, f"after three releases that succeeded, these are held: {held}")
