"""`cancel --force` ends a workflow without calling its function, and is meant for a function that is gone.
A shipment asks for a patch after its last wait, and has a signal that it never took. Its function dies for
good just as it sends the result. `cancel --force` must then end the shipment and release it, or fail. It
must not say that it had ended. --control: there is no patch.
"""

import time

from kit.case import CONTROL, finish, given, until
from kit.proxies import Link
from kit.workflows import World, sdks

PYTHON = """
async def ship(context, _):
    await context.wait_for("scan")
    return "shipped with a receipt" if PATCHED else "shipped"
"""
TS = """
async function ship(context) {
  await context.waitFor("scan");
  return PATCHED ? "shipped with a receipt" : "shipped";
}
"""
with World() as w:
    findings = []
    for sdk in sdks("py", "aio", "ts"):
        link, id = Link(w.addresses[0]), f"{sdk}/ship/1"
        source = (TS if sdk == "ts" else PYTHON).replace(
            "PATCHED", "1" if CONTROL else 'context.patched("receipts")'
        )
        process = w.serve(sdk, source, endpoint=link.address)
        died = link.on_request(
            b"shipped with a receipt",
            lambda link=link, process=process: (process.kill(), process.wait(), link.DROP)[-1],
        )
        w.signal(id, "scan")
        w.signal(id, "scan")  # The parcel is scanned twice.
        w.start(id)
        given(died.wait(15), "the result never came")
        time.sleep(0.5)
        given(not w.has_ended(id), "the result has landed")
        done = w.cli("workflows", "cancel", id, "--force")
        ended = until(lambda id=id: w.has_ended(id) and not list(w.client.held(id)))
        findings.append(
            (
                sdk,
                ended or done.returncode != 0,
                f"cancel --force exits with {done.returncode} and says "
                f"{(done.stdout + done.stderr).strip()!r}; "
                f"the shipment is {w.show(id).state}, "
                f"{'held' if list(w.client.held(id)) else 'released'}, with "
                f"{[it for it in w.ids(id) if '/' not in it or 'patch' in it]}",
            )
        )
    finish(findings)
