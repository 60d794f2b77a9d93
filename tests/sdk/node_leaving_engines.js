// The TypeScript side of test_leaving_engines.py.
import dns from "node:dns";
import { setTimeout as sleep } from "node:timers/promises";

import { Client } from "metalog";

const [count, silenceLimit, thenWaits, ...endpoints] = process.argv.slice(2);
const found = ["127.0.0.1", "127.0.0.2"].map((address) => ({ address, family: 4 }));
dns.lookup = (_host, _options, done) => setImmediate(done, null, found);

const client = new Client({ endpoints, timeoutMs: 30_000, silenceLimitMs: silenceLimit * 1000 });
for (let i = 0; i < count; i++) {
  for (let reads = 0; reads < 3; reads++) await client.tail();
  await client.append("t", "x");
  await sleep(50);
}
if (thenWaits === "True") await client.read("awaited", { waitMs: 100 });
