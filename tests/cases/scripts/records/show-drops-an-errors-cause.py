"""docs/deploying.md: if a workflow doesn't get anywhere, `show` says why. A step can't reach its database.
Node reports that as an AggregateError with no message if the name has two addresses, `fetch` has it as the
cause, and a Python library wraps it. Right: the refusal is named, both while the step retries and once it has
used up its attempts. --control: the errors have it in their own messages.
"""

from kit.case import CONTROL, finish, given, until
from kit.workflows import World

PYTHON = """
import socket
class GatewayError(Exception): pass
async def wrapped(context, given):
    def call(key):
        try:
            socket.create_connection(("127.0.0.1", 61001))
        except OSError as error:
            raise GatewayError(error if given["plain"] else "request failed") from error
    await context.step("call", call, retries=0, attempts=given["attempts"])
"""
TYPESCRIPT = """
const { connect } = await import("node:net");
const BOTH = [{ address: "::1", family: 6 }, { address: "127.0.0.1", family: 4 }];
const dial = (addresses) => new Promise((_, reject) => connect(
  { host: "db", port: 61001, autoSelectFamily: true, lookup: (_, __, give) => give(null, addresses) })
  .on("error", reject));
async function database(context, { plain, attempts }) {
  await context.step("call", () => dial(BOTH.slice(plain ? 1 : 0)),
    { retries: 0, attempts: attempts ?? undefined });
}
async function web(context, { plain, attempts }) {
  const call = () => fetch("http://127.0.0.1:61001/")
    .catch((error) => { throw plain ? error.cause : error; });
  await context.step("call", call, { retries: 0, attempts: attempts ?? undefined });
}
"""

with World() as w:
    w.serve("py", PYTHON)
    w.serve("ts", TYPESCRIPT)
    findings = []
    for name in "ts/database", "ts/web", "py/wrapped":
        for attempts in None, 1:
            w.start(id := f"{name}/{attempts}", {"plain": CONTROL, "attempts": attempts})
            given(until(lambda: w.show(id).error, 20), w.describe(id))
            findings.append((id, "refused" in w.show(id).error.lower(), w.describe(id)))
    finish(findings)
