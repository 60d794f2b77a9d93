"""A clearing service moves money between its own key and the shops' keys, in transactions. Its engine is
killed. Each shop's token has the rights to the shop's key alone. Right: every shop can still change its key.
--control: the service has stopped before the kill.
"""

import contextlib
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import metalog
from kit.case import CONTROL, verdict
from kit.secured import SecuredCluster

SHOPS = range(16)
with SecuredCluster() as c, ThreadPoolExecutor(len(SHOPS)) as pool:

    def add(balance, amount):
        return (balance + amount, None)

    shops = metalog.State(c.client(c.tenant("shop/"), timeout=30), "shop/", add, initial=0)

    def clear(shop):
        accounts = metalog.State(c.client(timeout=1), "", add, initial=0)
        while not ended.is_set():
            with contextlib.suppress(metalog.MetalogError):
                accounts.transact(
                    [f"clearing/{shop}", f"shop/{shop}"], lambda it: ([it[0] - 1, it[1] + 1], None)
                )

    def error_of(shop):
        try:
            shops.apply(str(shop), 1)
        except metalog.MetalogError as error:
            return str(error)

    for _ in range(5):
        ended = threading.Event()
        services = [pool.submit(clear, shop) for shop in SHOPS]
        time.sleep(1)
        if not CONTROL:
            c.engine.stop()
        ended.set()
        for service in services:
            service.result()
        c.engine.stop()
        c.engine.start()
        c.await_health()
        if any([error_of(shop) for shop in SHOPS]):
            time.sleep(20)
            break
    errors = list(filter(None, map(error_of, SHOPS)))
    verdict(not errors, f"{len(errors)} of 16 shops can't change their keys: {errors[:1]}")
