"""A tag that was held seconds ago, and has not changed since, must take a releasing append over HTTP with
201. Here a caller tries each of three quiet engines once, as a round-robin proxy would. With --control each
engine has had another HTTP request since the hold.
"""

import time

from kit.case import CONTROL, given, verdict
from kit.local import Engine, small_cluster

with small_cluster(engines=3) as c:
    urls = c.urls()
    time.sleep(1)
    c.run("append", "order/1", "opened", "--id", "open", "--hold")
    upto = int(c.run("tail"))
    time.sleep(5)
    if CONTROL:
        given(all(Engine(url).get("/v1/tail")[0] == 200 for url in urls), "an engine didn't answer")
    answers = []
    for url in urls:
        answers.append(Engine(url).append("order/1", "close", b"closed", release="true", upto=upto))
        if answers[-1][0] in (200, 201):
            break
    statuses = [status for status, _ in answers]
    verdict(
        statuses == [201],
        f"5 s after the tag's last change, the releasing append got {statuses}: {answers[0][1]}",
    )
