"""One tenant uses a held tag as a queue of 100,000 records: it appends steadily, and has given up old
records with `release --before`, which a trim has taken. Then a dispatcher starts (a function is added).
Right: another tenant's workflow runs within seconds. The control has the same tag, but nobody appends to it
any more.
"""

import threading
import time

from kit.case import CONTROL, until, verdict
from kit.handlers import Handler
from kit.secured import SecuredCluster, refused, result_of
from metalog import Entry, workflow


def main():
    handler = Handler()
    with SecuredCluster() as c:
        root, queue_token, stop = c.client(), c.tenant("queue/"), threading.Event()
        tenant = c.client(queue_token)
        for _number in range(20):
            seq = tenant.append("queue/1", b"job", hold=True).seq
        tenant.release("queue/1", before=seq - 5)
        for _ in range(100):
            tenant.append_batch("queue/1", [Entry(b"job") for _ in range(1000)])
        root.trim(root.tail() + 1)

        def produce():
            client = c.client(queue_token)
            while not stop.wait(0.005):
                refused(lambda: client.append("queue/1", b"job"))

        for _ in range(0 if CONTROL else 4):
            threading.Thread(target=produce, daemon=True).start()
        time.sleep(3)
        c.functions["ship/"] = handler.url
        c.write_config()
        c.restart_engines()
        c.await_health()
        handler.serve(root, {"ship/": lambda context, order: "shipped"})
        began = time.monotonic()
        workflow.start(root, "ship/1", 1)
        ran = until(lambda: result_of(root, "ship/1"), 30)
        took, loading = time.monotonic() - began, c.engine.metric("dispatcher_loading_partitions")
        stop.set()
        if ran:
            return True, f"the workflow ran after {took:.1f} s"
        later = until(lambda: result_of(root, "ship/1"), 15)
        return False, (
            f"the workflow had not run after 30 s, with {loading:.0f} of 4 partitions still loading; "
            f"once the queue's appends stopped it {'ran' if later else 'still did not'}"
        )


verdict(*main())
