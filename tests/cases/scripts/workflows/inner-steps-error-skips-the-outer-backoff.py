"""A step has `backoff=(600, 3600)`, since its provider locks out callers that retry quickly. It makes its
request in an inner step, which may have no backoff of its own. The provider is down. Right: after the inner
step's three quick retries, the step pauses for minutes, and the workflow is `waiting`. --control: the step
makes the request itself. --sdk=py,aio,ts.
"""

import time

from kit.case import CONTROL, finish, given, until
from kit.workflows import World, sdks

PYTHON = """
async def ship(context, is_inner):
    request = lambda key: bank("label", key, context.id)
    book = (lambda key: context.step("request", request)) if is_inner else request
    await context.step("book", book, backoff=(600, 3600))
"""
TS = """
async function ship(context, isInner) {
  const request = (key) => bank("label", key, context.id);
  await context.step("book", isInner ? () => context.step("request", request) : request,
      { backoffMs: [600_000, 3_600_000] });
}
"""

with World() as w:
    ids = {sdk: f"{sdk}/ship/1" for sdk in sdks("py", "aio", "ts")}
    for sdk, id in ids.items():
        w.serve(sdk, TS if sdk == "ts" else PYTHON)
        w.bank.fail("label", id, 1000)
        w.start(id, not CONTROL)
        given(until(lambda id=id: w.bank.calls["label", id], 30), w.describe(id))
    time.sleep(15)
    counts = {sdk: w.bank.calls["label", id] for sdk, id in ids.items()}
    finish(
        [
            (sdk, it <= 4, f"{it} requests in 15 s, and it is {w.describe(ids[sdk])}")
            for sdk, it in counts.items()
        ]
    )
