"""docs/workflows.md: the workflows of a version that was removed by force "wait until you move them or
register it again". Version 42 has had all new workflows for a while. The operator removes 41, sees that one
of its workflows still waits, and registers it again. Right: that workflow ends on 41, and new ones still go
to 42. --control: 41 isn't removed before it is registered again.
"""

from kit.case import CONTROL, given, until, verdict
from kit.functions import serve, state_of
from kit.local import client_of, small_cluster
from metalog import workflow


def code_of(version):
    return {"order/": lambda context, waits: (waits and context.wait_for("paid"), version)[1]}


with small_cluster() as c:
    client = client_of(c)
    urls = {version: serve(client, code_of(version)) for version in ("41", "42")}

    def metalog(*words):
        return c.run(*words)

    metalog("functions", "register", "order/", urls["41"], "--version", "41")
    workflow.start(client, "order/old", True)
    given(until(lambda: state_of(client, "order/old") == "waiting"), "the old workflow doesn't wait")
    metalog("functions", "register", "order/", urls["42"], "--version", "42")
    if not CONTROL:
        metalog("functions", "remove", "order/", "--version", "41", "--force")
    before = metalog("functions", "list")
    metalog("functions", "register", "order/", urls["41"], "--version", "41")
    workflow.signal(client, "order/old", "paid", None)
    given(workflow.result(client, "order/old", timeout=30) == "41", "the old workflow left its version")
    for number in range(20):
        workflow.start(client, f"order/{number}", False)
    ran = [workflow.result(client, f"order/{number}", timeout=30) for number in range(20)]
    verdict(
        set(ran) == {"42"}, f"{ran.count('41')} of 20 new workflows ran the old code. The list had: {before}"
    )
