"""`functions list` prints a prefix as `bill/*`, and a deploy script passes that to `workflows check --to 2`.
Version 2 doesn't fit the waiting workflow. `functions register` and `limits set` refuse such a `*`, and
`workflows move` refuses a prefix for which no function has the version. The check must fail too, and not
exit with 0 and "all fit". So must one with a prefix in another letter case, or a version that doesn't exist.

With --control the prefix is `bill/`, and the versions exist.
"""

from kit.case import BIN, CONTROL, finish, given, run, until
from kit.local import client_of, small_cluster
from kit.served import serve
from metalog import workflow


def version(step):
    return {"bill/": lambda context, _: [context.step(step, lambda key: 1), context.wait_for("paid")]}


with small_cluster(engines=1) as c:
    client = client_of(c)
    workflow.register(client, "bill/", serve(client, version("invoice")), version="1")
    workflow.register(client, "bill/", serve(client, version("renamed")), version="2", share=0)
    workflow.start(client, "bill/1", None)
    given(until(lambda: workflow.show(client, "bill/1").state == "waiting"), "it didn't wait")
    tries = [["bill/*", "--to", "2"], ["Bill/", "--to", "2"], ["bill/", "--from", "v1", "--to", "2"]]
    findings = []
    for words in [["bill/", "--from", "1", "--to", "2"]] if CONTROL else tries:
        status, said = run(BIN, "workflows", "check", *words, "--dir", c.dir)
        findings.append((" ".join(words), status not in (0, None), f"exit {status}: {said[:120]}"))
    finish(findings)
