"""docs/workflows.md: "`patched` is false in a workflow that had already passed this point, and true in all
others". A deploy renames a step that has failed, so the workflow halts, and the operator frees it with
`--abandon-claims`, as docs/managing-workflows.md says. Much further on, behind a wait, the code has a patch.

- `after a wait`: the patch adds a check for fraud. Right: the check is made.
- `after a step`: the same follows a step, and the check's first run fails. Right: it is retried, and the
  workflow completes.

In the control the step keeps its name, so that no claim is abandoned.
"""

from kit.case import CONTROL, finish, given, until
from kit.workflows import World, sdks

PYTHON = """
async def ship(context, packs):
    call = lambda what: lambda key: bank(what, key, context.id)
    await context.step("LABEL", call("label"), retries=0)
    await context.wait_for("ordered")
    if packs:
        await context.step("pack", call("pack"))
    if context.patched("check for fraud"):
        await context.step("check", call("check"), retries=0)
    await context.step("charge", call("charge"))
"""
TYPESCRIPT = """
async function ship(context, packs) {
  const call = (what) => (key) => bank(what, key, context.id);
  await context.step("LABEL", call("label"), { retries: 0 });
  await context.waitFor("ordered");
  if (packs) await context.step("pack", call("pack"));
  if (context.patched("check for fraud")) await context.step("check", call("check"), { retries: 0 });
  await context.step("charge", call("charge"));
}
"""

with World() as w:
    findings = []
    for sdk in sdks("py", "ts"):
        source = TYPESCRIPT if sdk == "ts" else PYTHON
        w.serve(sdk, source.replace("LABEL", "label"))
        ids = {"after a wait": f"{sdk}/ship/0", "after a step": f"{sdk}/ship/1"}
        gates = [w.allow_one_run(id) for id in ids.values()]
        for packs, id in enumerate(ids.values()):
            w.bank.fail("label", id)
            w.bank.fail("check", id, packs)
            w.start(id, packs)
        given(all(it.reached.wait(30) for it in gates), "the first runs didn't end")
        w.serve(sdk, source.replace("LABEL", "label" if CONTROL else "label v2"))
        for gate in gates:
            gate.opened.set()
        for way, id in ids.items():
            if not CONTROL:
                given(until(lambda id=id: "has begun" in w.describe(id), 30), w.describe(id))
                freed = w.cli("workflows", "retry", id, "--abandon-claims")
                given(freed.returncode == 0, freed.stderr)
            w.await_waiting(id, "ordered")
            w.signal(id, "ordered")
            if not until(lambda id=id: w.has_ended(id), 8):
                w.cli("workflows", "retry", id, "--abandon-claims")
                until(lambda id=id: w.has_ended(id), 8)
            effects = w.bank.effects(id)
            seen = f"it is {w.describe(id)}, with {effects}"
            findings.append((f"{sdk} {way}", effects[-2:] == ["check", "charge"], seen))
    finish(findings)
