// What only the TypeScript SDK has. No client is closed: the process must end by itself.
import assert from "node:assert/strict";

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

const bounded = new Client({ maxPending: 2 });
const results = await Promise.allSettled([bounded.tail(), bounded.tail(), bounded.tail()]);
assert.deepEqual(
  results.map(({ value, reason }) => value ?? reason.code),
  [2n, 2n, "overloaded"],
);
