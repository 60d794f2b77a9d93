"""docs/workflows.md: "A workflow then stays with the version that began it, so you can change the code
freely", and `--share 10` is "a tenth of the new workflows". `order/` is at its version 1, and
`order/express/old` waits in that code. Another team registers the first version of a service of its own for
`order/express/`, also called 1, as a canary with a tenth. Right: the waiting workflow ends in the code that
began it, and about a tenth of the new ones go to the canary. A refusal of that registration is right too.
--control: the canary's version has another name.
"""

from kit.case import CONTROL, finish, given, until, verdict
from kit.functions import serve, state_of
from kit.local import client_of, run_metalog, small_cluster
from metalog import workflow


def code_of(name):
    def order(context, waits):
        reserved = context.step("reserve", lambda key: name)
        waits and context.wait_for("paid")
        return [reserved, context.step("charge", lambda key: name)]

    return {"order/": order}


with small_cluster() as c:
    client = client_of(c)
    c.run("functions", "register", "order/", serve(client, code_of("plain")), "--version", "1")
    workflow.start(client, "order/express/old", True)
    given(until(lambda: state_of(client, "order/express/old") == "waiting"), "the old workflow doesn't wait")
    url, version = serve(client, code_of("canary")), "x1" if CONTROL else "1"
    words = ["order/express/", url, "--version", version, "--share", 10, "--dir", c.dir]
    if (done := run_metalog("functions", "register", *words)).returncode:
        verdict(not CONTROL, f"the registration is refused: {done.stderr}")
    workflow.signal(client, "order/express/old", "paid", None)
    old = workflow.result(client, "order/express/old", timeout=30)
    for number in range(100):
        workflow.start(client, f"order/express/{number}", False)
    new = [workflow.result(client, f"order/express/{number}", timeout=30)[0] for number in range(100)]
    finish(
        [
            ("the waiting workflow", old == ["plain", "plain"], f"its two steps ran in {old}"),
            (
                "the share",
                new.count("canary") <= 25,
                f"the canary with a tenth got {new.count('canary')} of 100",
            ),
        ]
    )
