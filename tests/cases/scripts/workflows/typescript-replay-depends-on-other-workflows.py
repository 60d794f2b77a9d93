"""A deterministic workflow must replay alike in every run, whatever else its process runs. One branch passes
the cancel on. Another tries a recall, which is refused, and then refunds, notifies and closes the order. The
bank is down for the last of these, so the first run fails. Many such workflows are cancelled together, and
then run again one by one. None may halt with `HistoryMismatch`.
--control: they run one by one from the start.
"""

import json
import os

from kit.case import CONTROL, TS_SDK, given, run, scratch, verdict
from kit.local import small_cluster

PROGRAM = """
import { Client, workflow } from %s;
const client = new Client();
let isDown = true;
const booked = {};
async function ship(context) {
  const book = (what, options) => context.step(what,
    () => void (booked[context.id] ??= new Set()).add(what), options);
  const parcel = async () => {
    await book("charge");
    try {
      await context.waitFor("customs");
    } catch (error) {
      const recall = () => { throw new workflow.TerminalError("the van has left"); };
      const isBack = await context.step("recall", recall).catch(() => false);
      await book(isBack ? "refund" : "refund in part");
      await book("notify", { cancellable: false });
      await context.step("close", () => { if (isDown) throw new Error("down"); }, { cancellable: false,
        retries: 0 });
      throw error;
    }
  };
  await Promise.all([parcel(), context.waitFor("invoice")]);
}
async function other(context) {
  for (let n = 0; n < 20; n++) {
    try {
      await (async () => await (async () =>
        await context.step(`try ${n}`, () => { throw new workflow.TerminalError("no"); }))())();
    } catch {}
  }
}
const ids = Array.from({ length: 40 }, (_, n) => `ship/${n}`);
const runIt = (id) => workflow.run(client, id, ship).catch((error) => error.name);
async function cancelOnce(id) {
  const running = runIt(id);
  while (!(await workflow.show(client, id))?.steps.length);
  await workflow.cancel(client, id);
  await running;
}
if (process.argv[2] === "alone") for (const id of ids) await cancelOnce(id);
else await Promise.all([...ids.map(cancelOnce), ...ids.map((id) => workflow.run(client, `other/${id}`,
  other))]);
isDown = false;
const ends = {};
for (const id of ids) {
  const end = `${await runIt(id)} after ${[...booked[id]]}`;
  ends[end] = (ends[end] ?? 0) + 1;
}
console.log(JSON.stringify(ends));
"""
with small_cluster() as c:
    path = os.path.join(scratch(), "ship.mjs")
    with open(path, "w") as file:
        file.write(PROGRAM % json.dumps(TS_SDK))
    env = os.environ | {"METALOG_ENDPOINT": c.nodes("engine")[0]["address"]}
    status, out = run("node", path, "alone" if CONTROL else "together", env=env)
    given(status == 0, out[-300:])
    verdict("HistoryMismatch" not in out, out)
