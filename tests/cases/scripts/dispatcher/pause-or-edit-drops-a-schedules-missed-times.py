"""docs/managing-workflows.md: "After an outage or a restore, all missed times get their workflows", and only
"times during a pause are skipped". Sixteen schedules start a workflow each second. One of two engines is
killed, and before the other has taken over, half of the schedules are paused and half get another expression.
All are resumed later. Each time that had passed before its schedule was changed must have its workflow.
--control: no engine is killed.
"""

import time

import metalog
from kit.case import CONTROL, finish, given, until
from kit.workflows import World
from metalog import workflow

with World(engines=2) as w:
    doomed, other = w.nodes("engine")
    client = w.client = metalog.Client(other["address"])
    w.serve("py", "async def report(context, _):\n    return 'sent'", endpoint=other["address"])
    changes = {
        "pause": lambda prefix: workflow.pause_schedule(client, prefix),
        "edit": lambda prefix: workflow.schedule(client, prefix, "@yearly"),
    }
    schedules = [(kind, f"py/report/{kind}{n}/") for n in range(8) for kind in changes]
    first = {prefix: workflow.schedule(client, prefix, "* * * * * *").next // 1000 for _, prefix in schedules}
    time.sleep(3)
    given(all(it.last for it in workflow.schedules(client)), "a schedule has started nothing")
    if not CONTROL:
        time.sleep((0.9 - time.time()) % 1)
        w.kill(doomed)
        time.sleep(1.15)
    due = {kind: [] for kind in changes}
    for kind, prefix in schedules:
        times = range(first[prefix], int(time.time() - 0.3) + 1)
        due[kind] += [prefix + time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(it)) for it in times]
        changes[kind](prefix)
    time.sleep(5)
    for _, prefix in schedules:
        workflow.resume_schedule(client, prefix)

    def missing(kind):
        return [id for id in due[kind] if not w.show(id)]

    until(lambda: not any(map(missing, changes)), 15, 1)
    finish(
        [
            (
                kind,
                not missing(kind),
                f"{len(missing(kind))} of {len(due[kind])} never started: {missing(kind)[:2]}",
            )
            for kind in changes
        ]
    )
