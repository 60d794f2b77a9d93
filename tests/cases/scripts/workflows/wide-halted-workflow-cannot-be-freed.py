"""docs/managing-workflows.md: a workflow halts if a run died inside a step that the deployed code no longer
reaches, and `retry --state halted --abandon-claims` lets it go on. A run dies with 150 parallel steps under
way, and the next deploy has none of them. The workflow must be listed as halted, and that command must free
it, if need be in several goes. --control: there are 90 steps.
"""

import time

from kit.case import CONTROL, finish, given, until
from kit.workflows import World, sdks
from metalog import workflow

STEPS = 90 if CONTROL else 150
OLD = {
    "aio": """
async def ship(context, count):
    await asyncio.gather(*(context.step(f"notify {n}", lambda key: asyncio.sleep(600)) for n in range(count)))
""",
    "ts": """
async function ship(context, count) {
  await Promise.all([...Array(count).keys()].map((n) => context.step(`notify ${n}`,
      () => new Promise(() => {}))));
}
""",
}
NEW = {"aio": "async def ship(context, count):\n    return 'sent'", "ts": "async function ship(context) {}"}

with World() as w:
    findings = []
    for sdk in sdks("aio", "ts"):
        old, id = w.serve(sdk, OLD[sdk]), f"{sdk}/ship/1"
        w.start(id, STEPS)
        given(
            until(lambda id=id: sum(it.startswith("call/") for it in w.ids(id)) == STEPS),
            "not all steps began",
        )
        w.serve(sdk, NEW[sdk])
        old.kill()
        given(until(lambda id=id: "HistoryMismatch" in (w.show(id).error or ""), 30), w.describe(id))
        is_listed = bool(until(lambda id=id: list(workflow.list(w.client, id, state="halted")), 3))
        for _ in range(10):
            w.run("workflows", "retry", "--state", "halted", "--abandon-claims")
            w.run("workflows", "retry", id, "--abandon-claims")
            time.sleep(0.5)
        has_ended = bool(until(lambda id=id: w.has_ended(id), 5))
        findings.append(
            (
                sdk,
                is_listed and has_ended,
                f"listed as halted: {is_listed}. After 10 goes it is {w.describe(id)}",
            )
        )
    finish(findings)
