// What only the TypeScript SDK has. No client is closed: the process must end by itself.
import assert from "node:assert/strict";
import { getEventListeners } from "node:events";

import { Client } from "metalog";

const client = new Client();
assert.deepEqual(await client.append("a", "text"), { seq: 1n, duplicate: false });
await assert.rejects(client.read("a", { after: 2 ** 53 }), { code: "invalid" });

const reused = Buffer.from("before");
const appending = client.append("a", reused);
reused.fill(0);
assert.equal((await client.bySeq((await appending).seq)).data.toString(), "before");

await assert.rejects(client.follow("b", { signal: AbortSignal.timeout(50) }).next(), {
  name: "TimeoutError",
});

await assert.rejects(client.byId("a", undefined), { code: "invalid" });

const shared = new AbortController();
const answered = client.tail({ signal: shared.signal });
const waiting = Array.from({ length: 20 }, () => client.read("b", { waitMs: 60_000, signal: shared.signal }));
assert.equal(getEventListeners(shared.signal, "abort").length, 1);
await answered;
shared.abort("enough");
for (const { reason } of await Promise.allSettled(waiting)) assert.equal(reason, "enough");
assert.equal(getEventListeners(shared.signal, "abort").length, 0);

// An abort that looked at every pending call would walk a table of them.
const owners = Array.from({ length: 20 }, () => new AbortController());
const calls = Promise.allSettled(owners.map(({ signal }) => client.read("b", { waitMs: 60_000, signal })));
const walk = Map.prototype[Symbol.iterator];
let walks = 0;
Map.prototype[Symbol.iterator] = function () {
  walks++;
  return walk.call(this);
};
for (const owner of owners) owner.abort();
Map.prototype[Symbol.iterator] = walk;
assert.equal(walks, 0);
for (const { reason } of await calls) assert.equal(reason.name, "AbortError");

const bounded = new Client({ maxPending: 2 });
const results = await Promise.allSettled([bounded.tail(), bounded.tail(), bounded.tail()]);
assert.deepEqual(
  results.map(({ value, reason }) => value ?? reason.code),
  [2n, 2n, "overloaded"],
);
