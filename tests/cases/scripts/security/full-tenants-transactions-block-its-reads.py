"""docs/quotas.md: "A full tenant can still read". A tenant is full, and 60 of its calls each try a
transaction on 32 new keys, with a timeout of 30 s. Its `get_many` of two other keys must still be answered
in 3 s, as in 0.4.0. With --others three tenants do that, and a fourth without a quota reads 32 keys.
--control: only 4 calls of each try a transaction.
"""

import sys
import threading
import time

import metalog
from kit.case import CONTROL, given, until, verdict
from kit.secured import SecuredCluster, refused

OTHERS = "--others" in sys.argv
FULL = ["acme", "bolt", "cargo"] if OTHERS else ["acme"]

with SecuredCluster() as c:

    def stock_of(name, **options):
        token = c.token("--tenant", name, "--read", name + "/", "--append", name + "/")
        client = c.client(token, **options)
        return client, metalog.State(client, name + "/stock/", lambda n, more: (n + more, None), initial=0)

    def transact(stock, n):
        keys = [f"{n}/{k}" for k in range(32)]
        refused(lambda: stock.transact(keys, lambda counts: ([1] * len(counts), None)))

    _, reader = stock_of("dash" if OTHERS else "acme", timeout=3)
    reader.apply("0", 1)
    writers = []
    for name in FULL:
        c.cli("quota", "set", name, "--stored", "1MiB", "--prefix", name + "/", *c.target())
        client, stock = stock_of(name, timeout=30)

        def fill(client=client, name=name):
            return refused(lambda: client.append(name + "/log", b"x" * 100_000, timeout=1)) == "disk_full"

        given(until(fill, gap=0.02), "the tenant isn't full")
        writers.append(stock)
    for stock in writers:
        for n in range(4 if CONTROL else 60):
            threading.Thread(target=transact, args=(stock, n), daemon=True).start()
            time.sleep(0.01)
    time.sleep(1)
    began = time.monotonic()
    code = refused(lambda: reader.get_many([str(k) for k in range(32 if OTHERS else 2)]))
    verdict(code is None, f"get_many gave {code or 'its answer'} after {time.monotonic() - began:.1f} s")
