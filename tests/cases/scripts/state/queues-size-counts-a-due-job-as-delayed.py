"""A job is put with a delay of a second, and nobody takes any. Right: some seconds later, the queue's size no
longer counts it as delayed. --control: a consumer takes it.
"""

import time

from kit.case import CONTROL, given, until, verdict
from kit.workflows import World
from metalog import Queue

with World() as w:
    labels = Queue(w.client, "labels")
    labels.put("order/1", delay=1)
    time.sleep(2)
    if CONTROL:
        given(labels.take(wait=10), "the job isn't due")
    until(lambda: labels.size().delayed == 0, 5)
    size = labels.size()
    verdict((size.depth, size.delayed) == (1, 0), size)
