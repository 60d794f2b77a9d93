// The SDK reads a workflow's text only to choose what a live run calls. No replay may depend on that.
import assert from "node:assert/strict";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { Session } from "node:inspector";
import { tmpdir } from "node:os";
import { test } from "node:test";
import { runInThisContext } from "node:vm";

import { Client, workflow } from "metalog";
import ts from "typescript";

const client = new Client({ timeoutMs: 60_000, silenceLimitMs: 30_000 });
const UNDO = ["recall", "refund", "close"];

/** One branch compensates, and the other ends the workflow: by the cancel, or by an error of its own. */
const SHIP = `
  async function ship(context, book, mark) {
    async function undo() {
      await book("refund", mark);
      await book("close", mark);
    }
    async function parcel() {
      try {
        await context.waitFor("customs", { timeoutMs: 0 });
      } catch (error) {
        await book("recall", mark);
        await undo();
        throw error;
      }
    }
    await Promise.all([parcel(), context.waitFor("invoice").then(() => context.step("fail", book.fail))]);
  }`;

function withoutInspector(work) {
  const { connect } = Session.prototype;
  Session.prototype.connect = () => assert.fail("it is forbidden");
  return work().finally(() => (Session.prototype.connect = connect));
}

const FORMS = {
  plain: { text: SHIP },
  minified: { text: SHIP.replace(/\s*([{}(),;:]|=>)\s*/g, "$1").replaceAll(";}", "}") },
  hidden: { text: SHIP, around: withoutInspector },
  ES5: { text: ts.transpile(SHIP, { target: ts.ScriptTarget.ES5, ignoreDeprecations: "6.0" }) },
};
let scripts = 0;

function load(text) {
  // The SDK keeps what it has learnt of a script, so each is new.
  return runInThisContext(`(() => { ${text}; return ship })() // ${++scripts}`, {
    filename: `/${scripts}.js`,
  });
}

/** The trigger comes during the recall. The run crashes at the step `crashAt`. */
function runAs(form, id, { trigger, mark, books, crashAt }) {
  const { text, around = (work) => work() } = FORMS[form];
  const ship = load(text);
  async function bank(what) {
    if (what === crashAt) throw new Error("a crash");
    books.add(what);
    if (what !== "recall") return;
    if (trigger === "cancel") return workflow.cancel(client, id);
    await workflow.signal(client, id, "invoice", null, { id: "1" });
    await client.byId(id, "step/fail", { waitMs: 60_000 });
  }
  function body(context) {
    const book = (what, options) => context.step(what, () => bank(what), { retries: 0, ...options });
    book.fail = () => Promise.reject(new workflow.TerminalError("no stock"));
    return ship(context, book, mark);
  }
  return around(() => workflow.run(client, id, body).catch((error) => error));
}

for (const trigger of ["cancel", "error"]) {
  for (const mark of [{ cancellable: false }, {}]) {
    for (const first of Object.keys(FORMS)) {
      for (const second of Object.keys(FORMS)) {
        const id = `text/${trigger}/${JSON.stringify(mark)}/${first}/${second}`;
        test(id, async () => {
          const scene = { trigger, mark, books: new Set() };
          await runAs(first, id, { ...scene, crashAt: "close" });
          const end = await runAs(second, id, scene);
          assert.ok(end instanceof workflow.TerminalError, end);
          const isSeen = [first, second].every((it) => it === "plain" || it === "minified");
          if (isSeen || "cancellable" in mark) assert.deepEqual([...scene.books], UNDO);
        });
      }
    }
  }
}

test("without the inspector it reads a file, but only the text that runs", async (t) => {
  const folder = mkdtempSync(`${tmpdir()}/texts `);
  t.after(() => rmSync(folder, { recursive: true }));
  const text = `async (context, book) => {
    try { await context.waitFor("paid", { timeoutMs: 0 }) } catch { await book("né"); await book("refund") }
  }`;
  for (const [kind, head] of [
    ["mjs", "export default"],
    ["cjs", "module.exports ="],
  ]) {
    for (const [index, start] of ["", "\ufeff", "#!/bin/node\r\n", "/* changed */"].entries()) {
      const [file, id, books] = [`${folder}/${index}.${kind}`, `text/file/${kind}/${index}`, []];
      writeFileSync(file, `${start}${head} ${text}`);
      const { default: ship } = await import(file);
      if (start.includes("changed")) writeFileSync(file, `${start}${head} ${text};`);
      const bank = (what) => (books.push(what), workflow.cancel(client, id));
      const body = (context) => ship(context, (what) => context.step(what, () => bank(what)));
      await withoutInspector(() => workflow.run(client, id, body).catch((error) => error));
      assert.equal(books.includes("refund"), !start.includes("changed"), id);
    }
  }
});

test("a workflow with no cancel, and no branch that outlives it, opens no session", async (t) => {
  const { connect } = Session.prototype;
  let sessions = 0;
  Session.prototype.connect = function () {
    sessions++;
    connect.call(this);
  };
  t.after(() => (Session.prototype.connect = connect));
  const ship = load(`async function ship(context) {
    try { await context.waitFor("paid", { timeoutMs: 0 }) } catch { await context.step("remind", () => 1) }
    await Promise.all([context.step("a", () => 1), context.step("b", () => 1)]);
  }`);
  await workflow.run(client, "text/quiet", ship);
  assert.equal(sessions, 0);
});

test("it leaves a debugger's breakpoint and another's stack traces alone", async (t) => {
  const [debuggers, usual] = [new Session(), Error.prepareStackTrace];
  let pauses = 0;
  debuggers.connect();
  t.after(() => (debuggers.disconnect(), (Error.prepareStackTrace = usual)));
  debuggers.on("Debugger.paused", () => pauses++);
  debuggers.post("Debugger.enable");
  debuggers.post("Debugger.setBreakpointByUrl", { url: "later", lineNumber: 0 });
  Error.prepareStackTrace = () => "mapped"; // As source-map-support does.
  const scene = { trigger: "cancel", mark: {}, books: new Set() };
  await runAs("plain", "text/debugged", scene);
  runInThisContext("Math.random()", { filename: "later" });
  assert.deepEqual([[...scene.books], pauses, new Error().stack], [UNDO, 1, "mapped"]);
});
