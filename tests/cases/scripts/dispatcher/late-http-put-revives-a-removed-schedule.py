"""An HTTP caller sets a schedule that bills a customer, with no date. That attempt is held up on its way, and
its retry is acknowledged. The customer leaves, and the schedule is removed. Then the first attempt arrives.
Right: the schedule stays removed. An undated change may be refused, as an erase is, or redirected, as an
append is. --control: both attempts have a date.
"""

from kit.case import CONTROL, given, verdict
from kit.local import Cluster, Engine, client_of, since_of
from kit.proxies import SlowWay
from metalog import workflow

with Cluster(shards=1, engines=1, cores=2) as c, client_of(c) as log:
    url = c.urls()[0]
    log.append("other", "")
    date = {"since": since_of(url), "upto": log.tail()}
    asked = {"prefix": "bill/7/", "cron": "@daily"} | (date if CONTROL else {})
    way = SlowWay(url)
    way.hold()
    given(
        Engine(way.url, timeout=0.3).call("PUT", "/v1/schedules", "{}", **asked)[0] == 0, "it wasn't held up"
    )
    if Engine(url).call("PUT", "/v1/schedules", "{}", **asked)[0] // 100 != 2:
        Engine(url).call("PUT", "/v1/schedules", "{}", **asked | date)
    given(list(workflow.schedules(log)), "the schedule wasn't set")
    workflow.unschedule(log, "bill/7/")
    given(not list(workflow.schedules(log)), "the schedule wasn't removed")
    way.deliver()
    left = [it.prefix for it in workflow.schedules(log)]
    verdict(not left, f"after the confirmed removal, the schedules are {left}")
