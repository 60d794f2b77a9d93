"""The console's Queues page, "each queue's backlog, live", is open while a queue's three jobs use up their
attempts. Right: once it shows that the jobs are gone, it soon shows three dead letters. With --control the
page is opened afterwards.
"""

import metalog
from kit.browser import Browser
from kit.case import CONTROL, given, until, verdict
from kit.secured import SecuredCluster

with SecuredCluster() as c:
    token, browser = c.tenant("acme/"), Browser()
    labels = metalog.Queue(c.client(token), "acme/labels", attempts=1)
    for parcel in range(3):
        labels.put(parcel)

    def shown():
        return dict(zip(browser.texts("th"), browser.texts("td"), strict=False))

    if not CONTROL:
        browser.sign_in(c.engine.http_port, token, "queues")
        given(until(lambda: shown().get("Jobs") == "3"), f"it shows {shown()}")
    for job in labels.take(3):
        job.retry()
    given(until(lambda: labels.dead_letters.size().depth == 3), "the jobs didn't die")
    if CONTROL:
        browser.sign_in(c.engine.http_port, token, "queues")
    given(until(lambda: shown().get("Jobs") == "0"), f"it shows {shown()}")
    verdict(until(lambda: shown()["Dead letters"] == "3", 20), f"with 3 dead letters, the page has {shown()}")
