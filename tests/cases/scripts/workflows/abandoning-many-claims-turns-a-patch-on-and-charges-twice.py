"""docs/workflows.md: `patched` is false for a workflow that has gone on without the patch. An order sends
40 mails beside its charge. The mails keep failing, and the charge has had its effect but lost its answer. A
deploy removes the mails, and replaces the charge under `context.patched`. The workflow halts at the mails,
and the operator abandons those claims. Right: it is charged once. --control: there are 20 mails.
"""

from kit.case import CONTROL, finish, given, until
from kit.workflows import World, sdks
from metalog import workflow

BEFORE = {
    "aio": """
async def ship(context, mails):
    async def mail(key):
        raise OSError("the mail server is gone")
    async def charge(key):
        await bank("charge", key, context.id)
        raise OSError("the answer was lost")
    steps = [context.step(f"mail {n}", mail, retries=0) for n in range(mails)]
    await asyncio.gather(context.step("charge", charge, retries=0), *steps)
""",
    "ts": """
async function ship(context, mails) {
  const mail = () => { throw new Error("the mail server is gone"); };
  const charge = async (key) => { await bank("charge", key, context.id); throw new Error("lost"); };
  const charging = context.step("charge", charge, { retries: 0 });
  const steps = Array.from({ length: mails }, (_, n) => context.step(`mail ${n}`, mail, { retries: 0 }));
  await Promise.all([charging, ...steps]);
}
""",
}
AFTER = {
    "aio": """
async def ship(context, mails):
    name = "pay" if context.patched("pay") else "charge"
    await context.step(name, lambda key: bank(name, key, context.id))
""",
    "ts": """
async function ship(context) {
  const name = context.patched("pay") ? "pay" : "charge";
  await context.step(name, (key) => bank(name, key, context.id));
}
""",
}

with World() as w:
    findings = []
    for sdk in sdks("aio", "ts"):
        w.serve(sdk, BEFORE[sdk])
        retries = w.allow_one_run(id := f"{sdk}/ship/1")
        w.start(id, 20 if CONTROL else 40)
        given(retries.reached.wait(30) and until(lambda id=id: w.bank.effects(id)), w.describe(id))
        w.serve(sdk, AFTER[sdk])
        retries.open()
        given(until(lambda id=id: list(workflow.list(w.client, id, state="halted")), 30), w.describe(id))
        named = [it for it in w.cli("workflows", "show", id).stdout.splitlines() if "halts at" in it]
        given(named and "charge" not in str(named), f"it halts at {named}")
        workflow.retry(w.client, id, abandon_claims=True)
        given(until(lambda id=id: w.has_ended(id), 30), w.describe(id))
        effects = w.bank.effects(id)
        findings.append((sdk, effects == ["charge"], f"it is {w.describe(id)}, with {effects}"))
    finish(findings)
