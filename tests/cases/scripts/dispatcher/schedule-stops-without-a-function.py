"""docs/managing-workflows.md: "At each time, [a schedule] starts one workflow", and `catch_up` applies only
"after an outage or a restore". docs/configuration.md: "A workflow that has no function stays `running` until
it gets one." A schedule runs each second, with `catch_up=5`. Its function is removed for 12 s, and registered
again, in a healthy cluster. Every time must have its workflow. --control: another prefix keeps a function.
"""

import time

from kit.case import CONTROL, given, until, verdict
from kit.functions import serve, state_of
from kit.local import client_of, small_cluster
from metalog import workflow

with small_cluster(cores=2, engines=1) as cluster:
    client = client_of(cluster)
    url = serve(client, {"report/": lambda context, _: "sent"})
    for prefix in ["report/", "other/"] if CONTROL else ["report/"]:
        workflow.register(client, prefix, url)
    first = workflow.schedule(client, "report/", "* * * * * *", catch_up=5).next // 1000
    given(until(lambda: next(workflow.schedules(client)).last), "the schedule has started nothing")
    workflow.unregister(client, "report/")
    time.sleep(12)
    workflow.register(client, "report/", url)
    ids = [
        time.strftime("report/%Y-%m-%dT%H:%M:%SZ", time.gmtime(it)) for it in range(first, int(time.time()))
    ]

    def missing():
        return [id for id in ids if state_of(client, id) != "completed"]

    until(lambda: not missing(), 10)
    verdict(not missing(), f"{len(missing())} of {len(ids)} times have no workflow")
