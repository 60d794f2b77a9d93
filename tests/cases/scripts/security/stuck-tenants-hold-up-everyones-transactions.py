"""Twenty tenants are full, and 20 calls of each try a transaction on 32 new keys, with a timeout of 60 s.
Right: a tenant without a quota commits a transaction of two keys within 1 s. --control: three are full.
"""

import threading
import time

import metalog
from kit.case import CONTROL, given, until, verdict
from kit.secured import SecuredCluster, refused

with SecuredCluster() as c:

    def stock_of(name, timeout):
        token = c.token("--tenant", name, "--read", name + "/", "--append", name + "/")
        client = c.client(token, timeout=timeout)
        return client, metalog.State(client, name + "/stock/", lambda n, more: (n + more, None), initial=0)

    def transact(stock, n, keys):
        names = [f"{n}/{k}" for k in range(keys)]
        return refused(lambda: stock.transact(names, lambda counts: ([1] * len(counts), None)))

    def full_stock(name):
        c.cli("quota", "set", name, "--stored", "1MiB", "--prefix", name + "/", *c.target())
        client, stock = stock_of(name, 60)

        def fill():
            return refused(lambda: client.append(name + "/log", bytes(400_000), timeout=0.3)) == "disk_full"

        given(until(fill, gap=0.02), f"{name} isn't full")
        return stock

    _, bystander = stock_of("free", 1)
    given(transact(bystander, "before", 2) is None, "a transaction failed in a calm cluster")
    for stock in [full_stock(f"full{n}") for n in range(3 if CONTROL else 20)]:
        for n in range(20):
            threading.Thread(target=transact, args=(stock, n, 32), daemon=True).start()
            time.sleep(0.01)
    time.sleep(2)
    began = time.monotonic()
    code = transact(bystander, "beside", 2)
    verdict(code is None, f"the transaction gave {code or 'its answer'} in {time.monotonic() - began:.1f} s")
