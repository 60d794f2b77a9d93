"""`shop/` has one schedule, for every second. Then a token for `acme/` sets 20,000 such schedules, which is
more than the cluster can start. Then "those that use the most are slowed down". Right: 30 s later `shop/`'s
schedule is at most 10 s behind. With --control `acme/`'s schedules are yearly.
"""

import time

from kit.case import CONTROL, verdict
from kit.handlers import Handler
from kit.secured import SecuredCluster
from metalog import request, workflow

handler = Handler()
with SecuredCluster(functions={"shop/": handler.url}) as c:
    shop, acme = c.client(c.tenant("shop/")), c.client(c.tenant("acme/"), timeout=60)
    handler.serve(shop, {"shop/": lambda context, _: "done"})
    workflow.schedule(shop, "shop/poll/", "* * * * * *")
    cron = "@yearly" if CONTROL else "* * * * * *"
    acme.gather(
        request.api("PUT", "/v1/schedules", {"prefix": f"acme/{i}/", "cron": cron}) for i in range(20_000)
    )
    behind = []
    for _ in range(3):
        time.sleep(10)
        behind.append(round(time.time() - next(workflow.schedules(shop)).last / 1000))
    verdict(behind[-1] <= 10, f"after 10, 20 and 30 s, shop/'s schedule was {behind} s behind")
