"""A repeat of an append begins while its record is kept. Its engine is paused for half a second, and a trim
takes the record meanwhile. The contract says that an append whose ID's record existed at any time during the
call makes no second record. The control has no trim.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from kit.case import CONTROL, given, scratch, verdict
from kit.nodes import nodes_from_up
from kit.proxies import Link
from metalog import Client, MetalogError


def case():
    c = nodes_from_up(scratch(), "--storage", 3, "--shards", 1, "--engines", 2)
    first, second = (c.nodes[name]["address"] for name in c.named("engine"))
    link = Link(first)
    with Client([link.address]) as log, Client([second]) as admin, ThreadPoolExecutor() as pool:
        made = log.append("invoice", b"12.50", id="charge")
        time.sleep(0.3)
        paused = link.on_request(b"", lambda: c.send(signal.SIGSTOP, "engine0"))
        repeat = pool.submit(log.append, "invoice", b"12.50", id="charge")
        given(paused.wait(30), "the repeat didn't begin")
        time.sleep(0.3)
        if not CONTROL:
            admin.trim(made.seq + 1)
        c.send(signal.SIGCONT, "engine0")
        try:
            answer = repeat.result()
        except MetalogError as error:
            return error.code == "trimmed", repr(error)
        return answer.seq == made.seq, f"the first call got {made}, and its repeat {answer}"


verdict(*case())
