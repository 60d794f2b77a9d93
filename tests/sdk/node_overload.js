// The TypeScript side of test_overload.py.
import { Client } from "metalog";

const [endpoint, length, timeout] = process.argv.slice(2);
const client = new Client({ endpoints: [endpoint], timeoutMs: 120_000, silenceLimitMs: 120_000 });
await client.tail();
const calls = Array.from({ length }, () => client.latest("flood", { timeoutMs: timeout * 1000 }));
console.log(...new Set((await Promise.allSettled(calls)).map(({ reason }) => reason?.code ?? "served")));
