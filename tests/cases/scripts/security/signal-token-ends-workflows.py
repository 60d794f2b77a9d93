"""A token with only `--signal '*'` sends a "signal" to a dispatcher's table tag, whose data is a table that
calls a waiting workflow lost. Right: that is refused, or else the workflow still waits after the engine's
next restart, and ends with its own result.
"""

from kit.case import CONTROL, given, until, verdict
from kit.handlers import Handler
from kit.secured import SecuredCluster, note_tags, refused, result_of
from kit.wire import table_piece
from metalog import workflow


def main():
    handler = Handler()
    with SecuredCluster(shards=1, functions={"ship/": handler.url}) as c:
        root, signaller = c.client(), c.client(c.token("--signal", "*"))
        handler.serve(root, {"ship/": lambda context, order: context.wait_for("paid")})
        workflow.start(root, "ship/1", 1)
        given(
            until(lambda: workflow.show(root, "ship/1").state == "waiting", 20), "the workflow didn't begin"
        )
        given(
            refused(lambda: signaller.append("ship/1", b"{}", id="result")) == "forbidden",
            "a plain result wasn't refused",
        )
        tag = "other/table" if CONTROL else note_tags(c)[0] + "/table"
        refusal = refused(
            lambda: signaller.append(
                tag, table_piece(signaller.tail(), [("ship/1", 3, 1, b"")]), id="signal/1"
            )
        )
        c.restart_engines()
        c.await_health()
        until(lambda: result_of(root, "ship/1"), 8)
        taken = workflow.signal(root, "ship/1", "paid", "by the customer")
        result = until(lambda: result_of(root, "ship/1"), 20)
        return (result or {}).get("value") == "by the customer", (
            f"the signal to {tag} was {refusal or 'accepted'}; the real signal returned {taken}, and the "
            f"result is {result}"
        )


verdict(*main())
