// The TypeScript side of test_overload.py.
import { Client } from "metalog";

const [endpoint, length, timeout, wait] = process.argv.slice(2);
const client = new Client({ endpoints: [endpoint], timeoutMs: 120_000, silenceLimitMs: 120_000 });
await client.tail();
const options = { timeoutMs: timeout * 1000, waitMs: wait * 1000 };
const calls = Array.from({ length }, () => client.read("flood", options));
console.log(...new Set((await Promise.allSettled(calls)).map(({ reason }) => reason?.code ?? "served")));
