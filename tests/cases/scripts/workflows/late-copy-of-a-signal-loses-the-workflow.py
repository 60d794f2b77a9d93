"""Overlapping runs are harmless, and a checkpoint keeps untaken signals. Before a checkpoint, a run appends
copies of the untaken signals. That append is delayed on the network for a few seconds, while the next run
makes two checkpoints and takes one of those signals. Then it lands. The workflow must still finish. Nothing
is trimmed. --control: the link delays nothing.
"""

import time

from kit.case import CONTROL, finish, until
from kit.proxies import SlowLink
from kit.workflows import World, sdks

PYTHON = """
async def ship(context, round):
    if round == 0:
        await context.step("label", lambda key: "x" * 20_000)
    elif round == 1:
        await context.wait_for("paid")
        await context.wait_for("invoice")
    elif round == 2:
        await context.wait_for("scan")
    else:
        return [await context.wait_for("delivered"), await context.wait_for("note"),
            len(await context.wait_for("photo"))]
    return workflow.Checkpoint(round + 1)
"""
TS = """
async function ship(context, round) {
  if (round === 0) await context.step("label", () => "x".repeat(20_000));
  else if (round === 1) await context.waitFor("paid").then(() => context.waitFor("invoice"));
  else if (round === 2) await context.waitFor("scan");
  else return [await context.waitFor("delivered"), await context.waitFor("note"),
      (await context.waitFor("photo")).length];
  return new workflow.Checkpoint(round + 1);
}
"""
with World(set="dispatcher.timeout=2s") as w:
    findings = []
    for sdk in sdks("py", "aio", "ts"):
        source, id, link = TS if sdk == "ts" else PYTHON, f"{sdk}/ship/1", SlowLink(w.addresses[0])
        healthy = w.serve(sdk, source)
        w.serve(sdk, source, endpoint=link.address)
        w.signal(id, "note", "fragile")
        w.signal(id, "paid", 100)
        if not CONTROL:
            first, second = link.delay(b"kept/"), link.delay(b"kept/")
        w.start(id, 0)
        if not CONTROL:
            first.await_it("the append of the copies")
        w.signal(
            id, "invoice", "x" * 30_000
        )  # So the condition of that append fails, and the run sends it again without one.
        w.routes[sdk] = healthy
        if not CONTROL:
            first.open()
            second.reached.wait(3)
        w.await_waiting(id, "scan")
        if not CONTROL:
            second.open()
        time.sleep(1)
        w.signal(id, "photo", "x" * 30_000)
        w.signal(id, "scan")
        until(lambda id=id: w.is_waiting(id, "delivered"))
        w.signal(id, "delivered", "at the door")
        status = until(lambda id=id: w.has_ended(id))
        failures = [
            record.data.decode()
            for record in w.client.records(id)
            if record.id.startswith("workflow/failure/")
        ]
        findings.append(
            (
                sdk,
                status and status.result == ["at the door", "fragile", 30_000],
                f"the shipment is {w.describe(id)}; last failure: {failures[-1:]}",
            )
        )
    finish(findings)
