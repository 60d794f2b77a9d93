// test_managing.py's stories for TypeScript.
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { buffer } from "node:stream/consumers";
import { setTimeout as pause } from "node:timers/promises";

import { Client, workflow } from "metalog";

async function ship(context, plan) {
  if (plan === "begin") return new workflow.Checkpoint("wait");
  if (plan === "await") return context.child(`${context.id}/parcel`, "wait");
  if (plan === "limited") return context.step("label", () => context.id, { limit: "dhl" });
  if (plan !== "wait")
    return context.step("charge", () => Promise.reject(new workflow.TerminalError("declined")));
  await context.start(`${context.id}/child`, "decline");
  return context.waitFor("go");
}

const client = new Client({ timeoutMs: 60_000 });
const handler = workflow.lambdaHandler(client, { "js/": ship });
let calls = 0;
const server = createServer(async (request, response) => {
  const [call, shape, signature] = [await buffer(request), calls++ % 3, request.headers["metalog-signature"]];
  const lists = { httpMethod: "POST", multiValueHeaders: { "metalog-signature": [signature] } };
  const events = [
    { requestContext: { http: { method: "POST" } }, headers: request.headers, body: String(call) },
    { ...lists, headers: { "Metalog-Signature": signature }, body: String(call), isBase64Encoded: false },
    { ...lists, body: call.toString("base64"), isBase64Encoded: true },
  ];
  const result = await handler(events[shape]);
  response.writeHead(result.statusCode, shape ? result.multiValueHeaders : result.headers).end(result.body);
}).listen(0, "127.0.0.1");
await once(server, "listening");
await workflow.register(client, "js/", `http://127.0.0.1:${server.address().port}`, {
  callTimeoutMs: 90_000,
});

async function awaitRows(count, filters) {
  for (; ; await pause(10)) {
    const rows = [];
    for await (const row of workflow.list(client, "js/", filters)) rows.push(row);
    if (rows.length === count) return rows.sort((one, other) => one.id.localeCompare(other.id));
  }
}

const labels = { customer: "acme & söhne=1" };
await workflow.start(client, "js/1", "begin", { labels, fairKey: "acme" });
await workflow.start(client, "js/2", "wait");
await awaitRows(2, { state: "waiting" });
assert.deepEqual((await awaitRows(1, { labels }))[0].labels, labels);
assert.deepEqual((await workflow.show(client, "js/1")).labels, labels);
const failed = await awaitRows(2, { state: "failed" });
assert.deepEqual(
  failed.map((it) => `${it.id} ${it.fairKey} ${it.step}`),
  ["js/1/child acme charge", "js/2/child undefined charge"],
);
assert.equal((await workflow.show(client, "js/1/child")).step, "charge");
for (const bad of [{ "a=b": "c" }, { a: 1 }, new Map([["a", "b"]]), ["a"], { a: "x".repeat(254) }])
  await assert.rejects(workflow.start(client, "js/bad", null, { labels: bad }), /labels/);

await assert.rejects(workflow.cancelAll(client, "js/", { label: labels }), TypeError);
assert.deepEqual(await workflow.cancelAll(client, "js/", { idleForMs: 86_400_000 }), []);
assert.deepEqual(await workflow.cancelAll(client, "js/", { dryRun: true }), ["js/1", "js/2"]);
assert.deepEqual(await workflow.cancelAll(client, "js/", { labels, reason: "closed" }), ["js/1"]);
assert.match((await awaitRows(1, { state: "cancelled", labels }))[0].error, /closed/);
assert.equal(await workflow.retry(client, "js/1"), false);

for (const id of ["unserved/1", "unserved/2"]) await workflow.start(client, id);
assert.equal(await workflow.closeSignals(client, "unserved/1"), true);
assert.equal(await workflow.signal(client, "unserved/1", "go"), false);
assert.equal(await workflow.closeSignals(client, "js/1"), false);
assert.equal(await workflow.cancel(client, "unserved/1", "", { stopSteps: true }), true);
assert.deepEqual(await workflow.cancelAll(client, "unserved/2", { stopSteps: true }), ["unserved/2"]);
const { cancelled, pendingSteps, signalsClosed } = await workflow.show(client, "unserved/1");
assert.deepEqual([cancelled, pendingSteps, signalsClosed], [true, [], true]);
for (const id of ["unserved/1", "unserved/2"]) assert.ok(await client.byId(id, "workflow/cancel/steps"));

await client.append("js/2", '{"step": "step/new", "run": "killed"}', { id: "call/0123456789abcdef/1" });
await workflow.signal(client, "js/2", "go", "on");
await awaitRows(1, { state: "halted" });
assert.deepEqual(await workflow.retryAll(client, "js/", { abandonClaims: true }), ["js/2"]);
assert.equal(await workflow.result(client, "js/2"), "on");

assert.equal(await workflow.restart(client, "js/1/child", { fromStep: "charge", newId: "js/3" }), "js/3");
assert.equal((await awaitRows(3, { state: "failed" }))[0].restartedAs, "js/3");

await workflow.setLimit(client, "js/", "dhl", { concurrency: 1, perSecond: 100 });
await assert.rejects(workflow.schedule(client, "js/s/", "@daily", null, { tz: "Asia/Tokyo" }), TypeError);
const options = { timeZone: "Asia/Tokyo", fairKey: "acme", catchUpMs: 3_600_000, labels };
const { next, ...made } = await workflow.schedule(client, "js/s/", "* * * * * *", "limited", options);
const first = `js/s/${new Date(next).toISOString().replace(".000", "")}`;
assert.equal(await workflow.result(client, first), first);
await workflow.pauseSchedule(client, "js/s/");
const paused = (await workflow.schedules(client, "js/").next()).value;
delete paused.last;
assert.deepEqual(paused, { ...options, prefix: "js/s/", cron: made.cron, input: "limited", paused: true });
await workflow.resumeSchedule(client, "js/s/");
await workflow.unschedule(client, "js/s/");
assert.equal((await workflow.schedules(client, "js/").next()).done, true);
await workflow.removeLimit(client, "js/", "dhl");

await workflow.start(client, "js/parent", "await", { labels: { has: "child" } });
const [parent] = await awaitRows(1, { state: "waiting", labels: { has: "child" } });
for (const { children } of [parent, await workflow.show(client, "js/parent")])
  assert.deepEqual(children, ["js/parent/parcel"]);

const own = async () =>
  (await client.api("GET", "/v1/functions")).functions.find((it) => it.prefix === "js/");
assert.equal((await own()).call_timeout, 90);
await workflow.unregister(client, "js/");
assert.equal(await own(), undefined);
process.exit(0);
