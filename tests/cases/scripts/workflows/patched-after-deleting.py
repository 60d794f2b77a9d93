"""After the old path and its call of `patched` are deleted, both releases serve for a while. A workflow
begins on the newer one, whose run ends after a slow first step, and goes on with the older one. Right: it
doesn't take the deleted path. --control: its first step is quick.
"""

from kit.case import CONTROL, given, until, verdict
from kit.workflows import World
from metalog import workflow

SOURCE = """
async function order(context, first_ms) {
  await context.step("first", () => new Promise((resolve) => setTimeout(resolve, first_ms, null)));
  if (%s) return await context.step("old", () => "old");
  return await context.step("new", () => "new");
}
"""
with World() as w:
    before, after = w.serve("ts", SOURCE % '!context.patched("change")'), w.serve("ts", SOURCE % "false")
    w.route = lambda id, headers, body: w.forward(after if w.calls[id] == 1 else before, headers, body)
    balancer = w.flags[w.flags.index("--function") + 1].removeprefix("=")
    w.run("functions", "register", "ts/", balancer, "--call-timeout", 4)
    # Past half of the timeout, so the run ends before the next step.
    w.start("ts/order/1", 0 if CONTROL else 2600)
    given(until(lambda: w.has_ended("ts/order/1"), 30), w.describe("ts/order/1"))
    path = workflow.result(w.client, "ts/order/1")
    verdict(path == "new", f"the workflow took the {path} path, in {w.calls.total()} calls")
