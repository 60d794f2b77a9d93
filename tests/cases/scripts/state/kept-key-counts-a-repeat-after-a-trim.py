"""A delivery is added to a busy key. Trims and the window of IDs pass, and its sender repeats it. The key's
state still has that delivery. Right: the repeat is answered or refused, and doesn't count. --control: there
is no trim.
"""

import metalog
from kit.case import CONTROL, until, verdict
from kit.local import client_of, small_cluster
from kit.secured import refused

with small_cluster(set=["retention.ids=1s"]) as c:
    client = client_of(c)
    stock = metalog.State(client, "stock/", lambda count, more: (count + more, None), initial=0)

    def deliver():
        return stock.apply("leeds", 5, id="delivery-1")

    deliver()
    for _ in range(200):
        stock.apply("leeds", 0)

    def counts_twice():
        if not CONTROL:
            client.trim(client.append("filler", "").seq + 1)
        refused(deliver)
        return stock.get("leeds") != 5

    verdict(not until(counts_twice, 60, 2), f"one delivery of 5 made a stock of {stock.get('leeds')}")
