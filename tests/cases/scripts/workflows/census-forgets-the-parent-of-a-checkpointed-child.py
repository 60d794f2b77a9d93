"""A parent awaits a child that has passed a checkpoint and sleeps. The functions are taken out of the
configuration, the log is trimmed, and they are put back, so that the dispatcher finds the workflows among the
held tags. The child is then erased. Right: the parent gets its TerminalError within 20 s. The control's child
has no checkpoint.
"""

import time

from kit.case import CONTROL, given, option, until, verdict
from kit.handlers import Handler
from kit.secured import SecuredCluster, note_tags, result_of
from metalog import workflow


def parent(context, _):
    try:
        return context.child("child/1", "last round" if CONTROL else "first round")
    except workflow.TerminalError:
        return "the child is gone"


def child(context, state):
    return workflow.Checkpoint("last round") if state == "first round" else context.sleep("wait", 3600)


def main():
    handler = Handler()
    functions = {"parent/": handler.url, "child/": handler.url}
    with SecuredCluster(functions=functions) as c:
        root = c.client()
        handler.serve(root, {"parent/": parent, "child/": child})
        note_tags(c)

        def waiting():
            return c.cli("workflows", "list", "--state", "waiting", *c.target()).count("waiting")

        def configure(wanted):
            c.functions = wanted
            c.write_config()
            c.restart_engines()
            c.await_health()

        c.cli("workflows", "start", "parent/1", *c.target())
        given(until(lambda: waiting() == 2), "the workflows didn't come to wait")
        configure({})
        given(until(lambda: not list(root.held("$workflows/"))), "the dispatchers' tags stayed held")
        root.trim(root.tail() + 1)
        configure(functions)
        time.sleep(5)
        given(until(lambda: waiting() == 2), "the dispatcher didn't find both workflows")
        root.erase("child/1")
        result = until(lambda: result_of(root, "parent/1"), option("--seconds", 20))
        listed = c.cli("workflows", "list", *c.target())
        return result == {"value": "the child is gone"}, f"the parent's result is {result}; listed: {listed}"


verdict(*main())
