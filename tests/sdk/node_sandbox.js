import assert from "node:assert/strict";
import { test } from "node:test";

import { workflow } from "metalog";
import { Sandbox } from "metalog/testing";

const DAY_MS = 86_400e3;

async function order(context) {
  await context.sleep("cooling off", DAY_MS);
  return context.waitFor("paid", { timeoutMs: 2 * DAY_MS }).catch(() => "unpaid");
}

test("a wait of days times out, in the code that is served by then", async (t) => {
  const box = await Sandbox.start({ "order/": order });
  t.after(() => box.close());
  await workflow.start(box.client, "order/1", null);
  await box.advance({ days: 2, hours: 23 });
  assert.deepEqual((await workflow.show(box.client, "order/1")).events, ["paid"]);
  box.serve({ "order/": async (context) => [await order(context)] });
  await box.advance({ hours: 2 });
  assert.deepEqual((await workflow.show(box.client, "order/1")).result, ["unpaid"]);
  for (const skip of [3, { day: 3 }, { days: -1 }]) await assert.rejects(box.advance(skip), /a skip/);
});

test("a program that is missing is named", async () => {
  await assert.rejects(Sandbox.start({}, { binary: "/nowhere/metalog" }), /nowhere/);
  await assert.rejects(Sandbox.start({}, { binary: "false" }), /has failed/);
});
