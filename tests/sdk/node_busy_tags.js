// The twin of test_busy_tags.py.
import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { test } from "node:test";

import { Client, workflow } from "metalog";

const options = { timeoutMs: 60_000, silenceLimitMs: 30_000 };
const client = new Client(options);

/** Before each of its reads and appends, another client appends to the tag. */
function overtaken(tag, kind = "plain") {
  const slow = new Client(options);
  let calls = 0;
  for (const method of ["read", "latest", "byId", "append", "appendBatch"]) {
    const call = slow[method].bind(slow);
    slow[method] = async (...given) => {
      assert.ok(++calls < 200, "the call never ends");
      await client.append(tag, '{"event": "e"}', { id: `${kind}/${randomUUID()}` });
      return call(...given);
    };
  }
  return slow;
}

test("a queue that has lost records is no workflow", async () => {
  await client.append("node/queue", "", { hold: true });
  const { seq: kept } = await client.append("node/queue", "");
  await client.release("node/queue", { before: kept });
  await client.trim(kept + 1n);
  assert.equal(await workflow.cancel(overtaken("node/queue"), "node/queue"), false);
  await assert.rejects(workflow.start(overtaken("node/queue"), "node/queue"), { code: "trimmed" });
});

test("steady signals keep no start out", async () => {
  assert.equal(await workflow.start(overtaken("node/new", "signal"), "node/new"), true);
  assert.equal(await workflow.start(client, "node/new"), false);
});

test("steady signals keep no hand-over out", async () => {
  await client.append("node/own", '{"workflow_format": 2}', { id: "input", hold: true });
  assert.equal(await workflow.start(overtaken("node/own", "signal"), "node/own"), false);
  assert.ok(await client.byId("node/own", "workflow/start"));
});

test("steady signals stop no unheld run", async () => {
  const [id, ship] = ["node/unheld", (context) => context.step("label", () => "done")];
  await client.append(id, '{"workflow_format": 2, "hold": false}', { id: "input" });
  assert.equal(await workflow.run(overtaken(id, "signal"), id, ship, null, { hold: false }), "done");
});

test("a record with the ID input makes no workflow", async () => {
  await client.append("node/form/plain", '{"field": 1}', { id: "input", hold: true });
  await workflow.start(client, "node/form/started");
  assert.equal(await workflow.show(client, "node/form/plain"), undefined);
  const listed = [];
  for await (const { id } of workflow.unfinished(client, "node/form/")) listed.push(id);
  assert.deepEqual(listed, ["node/form/started"]);
});
