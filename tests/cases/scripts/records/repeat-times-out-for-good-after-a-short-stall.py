"""A booking has a held customer as its further tag, on another shard. The log is trimmed and forgotten, so a
repeat fails with `trimmed`. One repeat is sent while the customer's storage nodes are paused for 3 s. They
wake, and the cluster is healthy. Right: the next repeat fails with `trimmed` at once, as before, and doesn't
time out. --control: no repeat is sent during the pause.
"""

import signal
import time

from kit.case import CONTROL, given, until, verdict
from kit.network import Net
from metalog import MetalogError

PINS = {f"storage{n}": [n // 3] for n in range(6)}

with Net(storage=6, engines=1, shards=2, pinned=PINS, settings='[retention]\nids = "1s"') as c:
    (seat,), (customer,) = (tags[:1] for tags in c.tags_by_shard("engine0"))
    log = c.client("engine0")

    def book(timeout):
        try:
            made = log.append(seat, "", id="booking", also=[customer], timeout=timeout)
            return "duplicate" if made.duplicate else "appended"
        except MetalogError as error:
            return error.code

    log.append(customer, "", id="open", hold=True)
    given(book(10) == "appended", "the booking failed")
    log.trim(log.tail() + 1, forget=True, wait=True)
    given(book(10) == "trimmed", "the first repeat wasn't refused")

    paused = ["storage3", "storage4", "storage5"]
    for _ in range(5):  # It doesn't show every time.
        for name in paused:
            c.send(name, signal.SIGSTOP)
        time.sleep(3) if CONTROL else given(
            book(3) == "unavailable", "the repeat didn't need the paused shard"
        )
        for name in paused:
            c.send(name, signal.SIGCONT)
        given(until(lambda: c.cli("status", "--check").returncode == 0, 30), "the cluster didn't heal")
        if (answers := [book(10) for _ in range(2)]) != ["trimmed"] * 2:
            break
    verdict(
        answers == ["trimmed"] * 2, f"in a healthy cluster, two repeats with a timeout of 10 s got {answers}"
    )
