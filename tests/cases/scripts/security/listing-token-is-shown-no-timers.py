"""A workflow is suspended until a time. An operator lists workflows with a token that has only
`--read '$workflows/'`, which docs/security.md says shows the states and timers of all tenants' workflows.
Right: the listing has its `until`. The control's token may read everything.
"""

import json
import time

from kit.case import CONTROL, given, until, verdict
from kit.handlers import Handler
from kit.secured import SecuredCluster, note_tags


def main():
    handler = Handler()
    with SecuredCluster(functions={"ship/": handler.url}) as c:
        handler.serve(c.client(), {"ship/": lambda context, _: context.sleep("wait", 3600)})
        note_tags(c)
        c.cli("workflows", "start", "ship/1", *c.target())

        def listed(token):
            return json.loads(c.cli("workflows", "list", "--json", *c.target(token)))

        given(until(lambda: "until" in listed(c.root)), "the workflow didn't go to sleep")
        token = c.token("--read", "*" if CONTROL else "$workflows/")
        time.sleep(3)
        shown = listed(token)
        return shown == listed(
            c.root
        ), f"the token is shown {shown}, and one with all rights {listed(c.root)}"


verdict(*main())
