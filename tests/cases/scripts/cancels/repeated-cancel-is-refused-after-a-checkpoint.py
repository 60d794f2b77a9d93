"""A repeated cancel of a live workflow is answered as the first was. The first comes during a round's last
step, so the checkpoint carries it on. A trim has passed it by then. In the next round, the cancel is repeated
by the SDK and by the command line.
--control: there is no trim.
"""

import json

import metalog
from kit.case import CONTROL, finish, given
from kit.workflows import World
from metalog import workflow

with World() as w:
    findings = []

    def cancel_first(_):
        given(workflow.cancel(w.client, "account/1"), "the cancel was refused")
        if not CONTROL:
            w.trim()

    def repeat(_):
        try:
            answer = workflow.cancel(w.client, "account/1")
        except metalog.MetalogError as error:
            answer = error
        findings.append(("the SDK", answer is True, f"it was told {answer}"))
        done = w.cli("workflows", "cancel", "account/1", "--json")
        is_right = done.returncode == 0 and json.loads(done.stdout)["cancelled"]
        findings.append(("the command line", is_right, f"it was told {(done.stdout + done.stderr).strip()}"))

    def account(context, is_later):
        context.step("book", repeat if is_later else cancel_first, cancellable=False)
        return None if is_later else workflow.Checkpoint(True)

    workflow.run(w.client, "account/1", account)
    finish(findings)
