"""docs/managing-workflows.md: a limit bounds how many steps call an outside system "each second", with
"bursts of a tenth of a second's worth, or of one call, for each engine". A carrier takes 10 calls a second,
and 150 shipments wait for their turn, on one engine. The function's platform then needs 5 s for a cold start,
during which it queues the requests. Right: no second has many more than 11 calls. --control: there is no cold
start. --sdk=py,aio,ts.
"""

import signal
import time

from kit.case import CONTROL, finish, given, option, send_signal, until
from kit.workflows import World, sdks
from metalog import workflow

PYTHON = """
async def ship(context, _):
    await context.step("label", lambda key: bank(f"label {time.monotonic()}", key, "carrier"),
        limit="carrier")
"""
TYPESCRIPT = """
async function ship(context) {
  const now = () => Number(process.hrtime.bigint()) / 1e9;
  await context.step("label", (key) => bank(`label ${now()}`, key, "carrier"), { limit: "carrier" });
}
"""
MOST = option("--most", 30)
findings = []
for sdk in sdks("py", "ts"):
    with World() as w:
        process = w.serve(sdk, TYPESCRIPT if sdk == "ts" else PYTHON)
        workflow.set_limit(w.client, sdk + "/", "carrier", per_second=10)
        for number in range(150):
            w.start(f"{sdk}/ship/{number}")
        given(until(lambda: len(w.bank.effects("carrier")) >= 30, 30), "the steps don't begin")
        if not CONTROL:
            send_signal(signal.SIGSTOP, process)
            time.sleep(5)
            send_signal(signal.SIGCONT, process)
        given(until(lambda: len(w.bank.effects("carrier")) == 150, 40), "the steps don't end")
        times = sorted(float(it.split()[1]) for it in w.bank.effects("carrier"))[25:]  # Past the warming up.
        most = max(sum(first <= it < first + 1 for it in times) for first in times)
        findings.append(
            (sdk, most <= MOST, f"{most} steps called the carrier in one second, under a limit of 10")
        )
finish(findings)
