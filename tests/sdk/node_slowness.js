// The TypeScript side of test_slowness.py. No client is closed: a dial left behind would keep the process alive.
import assert from "node:assert/strict";
import dns from "node:dns";

import { Client } from "metalog";

const port = process.argv[2];
dns.lookup = (host, _, done) => {
  const addresses = [...Array(host === "silent.test" ? 5 : 0).fill("127.0.0.2"), "127.0.0.1"];
  const found = addresses.map((address) => ({ address, family: 4 }));
  if (host !== "stuck.test") setTimeout(done, host === "slow.test" ? 2500 : 0, null, found);
};
const clientOf = (hosts, options) =>
  new Client({ endpoints: hosts.map((host) => `${host}:${port}`), ...options });

await clientOf(["silent.test"], { retry: false, silenceLimitMs: 3000, timeoutMs: 60_000 }).tail();
assert(!process.getActiveResourcesInfo().includes("ConnectWrap"));
await clientOf(["slow.test"]).tail();
await clientOf(["stuck.test", "127.0.0.1"]).tail();
await assert.rejects(
  clientOf(["stuck.test"], { timeoutMs: 3000, silenceLimitMs: 100 }).tail(),
  /being looked up/,
);
await assert.rejects(clientOf(["127.0.0.2"], { timeoutMs: 100 }).tail(), { outcome: "not_applied" });

const blocked = clientOf(["127.0.0.1"], { timeoutMs: 5000, silenceLimitMs: 3000, retry: false });
const calls = Promise.all([blocked.append("blocked", ""), blocked.read("quiet", { waitMs: 1000 })]);
Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 6000);
const [{ duplicate }, { records }] = await calls;
assert.deepEqual([duplicate, records], [false, []]);
