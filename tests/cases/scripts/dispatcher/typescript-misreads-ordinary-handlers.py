"""A step in a `catch` block, "or in one that those await", is a compensation. The only exceptions named are
ES5 and a forbidden inspector. "stored": the block keeps its helpers' promises, and awaits them in its next
statement. "helper" is compiled for ES2016 (`__awaiter`).
--control: the promises aren't stored, and the target is ES2017.
"""

import subprocess

from kit.case import CONTROL, finish, given, until
from kit.workflows import World
from metalog import workflow

SOURCE = """
const book = (context, what) => context.step(what, (key) => bank(what, key, context.id));
const undo = async (context) => { await book(context, "recall"); await book(context, "refund"); };
const stored_ = async (context, control) => {
  const parcel = async () => {
    await book(context, "charge");
    try { await context.waitFor("customs"); } catch (error) {
      if (control) await undo(context);
      else {
        const undos = [1].map(() => undo(context));
        await Promise.all(undos);
      }
      throw error;
    }
  };
  await Promise.all([parcel(), context.waitFor("invoice")]);
};
"""
COMPILED = """
const undoC = async (context) => { await book(context, "recall"); await book(context, "refund"); };
const helper_ = async (context) => {
  await book(context, "charge");
  try { await context.waitFor("customs", { timeoutMs: 10 }); }
  catch (error) { await undoC(context); throw error; }
  await context.waitFor("delivery");
};
"""
compile = "process.stdout.write(require('typescript').transpile(process.argv[1], {target: process.argv[2]}))"
SOURCE += subprocess.check_output(
    ["node", "-e", compile, COMPILED, "es2017" if CONTROL else "es2016"], text=True
)
SOURCE += "".join(
    f"async function {it}(context, control) {{ await {it}_(context, control); }}\n"
    for it in ("stored", "helper")
)
with World() as w:
    w.serve("ts", SOURCE)
    w.start(stored := "ts/stored/1", CONTROL)
    w.await_waiting(stored)
    workflow.cancel(w.client, stored)
    gate = w.bank.delay("recall", helper := "ts/helper/1")
    w.start(helper)
    gate.await_it("the recall")
    workflow.cancel(w.client, helper)
    gate.open()
    given(until(lambda: w.has_ended(stored) and w.has_ended(helper)), "they didn't end")
    effects = w.bank.effects
    finish(
        [
            (id, right, f"{effects(id)}")
            for id, right in ((stored, "refund" in effects(stored)), (helper, "refund" in effects(helper)))
        ]
    )
