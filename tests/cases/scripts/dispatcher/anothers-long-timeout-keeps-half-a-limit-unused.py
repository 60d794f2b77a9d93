"""shop's function has a timeout of 3 s, and a limit of 8 that is far from full. Another tenant's function,
which has no limit and no workflows, has a timeout of an hour. The engine is killed and started again.

Right: 25 s later, which is past shop's timeout and ten seconds, shop can use all 8 places. `--control` gives
the other function a timeout of 3 s too.
"""

import time

from kit.case import CONTROL, verdict
from kit.handlers import Handler
from kit.limited_tenant import LIMIT, Shop
from kit.secured import SecuredCluster
from metalog import workflow


def main():
    with SecuredCluster() as c:
        workflow.register(c.client(), "acme/", Handler().url, call_timeout=3 if CONTROL else 3600)
        shop = Shop(c)
        shop.trickle(4)
        c.engine.stop()
        c.engine.start()
        c.await_health()
        time.sleep(25)
        most = shop.most_in_a_burst(10)
        return (
            most == LIMIT,
            f"25 to 35 s after the crash, at most {most} of shop's {LIMIT} places were in use",
        )


verdict(*main())
