// The TypeScript SDK's rate and latency from one process, against METALOG_ENDPOINT: `bench.js [SECONDS]`.
import { randomBytes } from "node:crypto";

import { Client } from "metalog";

const SECONDS = Number(process.argv[2] ?? 3);
const FUNCTIONS = 1000;
const REPLAY_RECORDS = 100_000;
const PREFIX = `sdk/${randomBytes(4).toString("hex")}/`;
const DATA = randomBytes(256);
const LARGE = randomBytes(1 << 20);
// The main job's mix: two appends to five strong reads.
const IS_APPEND = [true, false, false, true, false, false, false];
const client = new Client();

function print(name, figure, rest) {
  console.log(`${`node, ${name}`.padEnd(32)}${figure.padStart(10)} ${rest}`);
}

async function latency(name, times, operation) {
  const ms = [];
  while (ms.length < times) {
    const start = performance.now();
    await operation();
    ms.push(performance.now() - start);
  }
  ms.sort((a, b) => a - b);
  print(`one ${name}`, ms[times >> 1].toFixed(2), `ms   p99 ${ms[Math.floor(times * 0.99)].toFixed(2)} ms`);
}

async function rate(name, work) {
  const [start, cpu] = [performance.now(), process.cpuUsage()];
  const count = await work();
  const perSecond = Math.round((count * 1000) / (performance.now() - start));
  const { user, system } = process.cpuUsage(cpu);
  print(name, perSecond.toLocaleString("en"), `/s   ${((user + system) / count).toFixed(1)} us of CPU each`);
}

async function runFunction(tag, end) {
  let done = 0;
  for (; performance.now() < end; done++) {
    await (IS_APPEND[done % 7] ? client.append(tag, DATA, { id: String(done) }) : client.latest(tag));
  }
  return done;
}

await latency("append", 2000, () => client.append(`${PREFIX}one`, DATA));
await latency("latest", 2000, () => client.latest(`${PREFIX}one`));
await latency("append 1 MiB", 50, () => client.append(`${PREFIX}large`, LARGE));
await latency("latest 1 MiB", 50, () => client.latest(`${PREFIX}large`));

await rate(`${FUNCTIONS} tasks`, async () => {
  const end = performance.now() + SECONDS * 1000;
  const counts = await Promise.all(
    Array.from({ length: FUNCTIONS }, (_, index) => runFunction(PREFIX + index, end)),
  );
  return counts.reduce((sum, count) => sum + count);
});

for (let count = 0; count < REPLAY_RECORDS; count += 1000) {
  await client.appendBatch(`${PREFIX}long`, Array(1000).fill({ data: DATA }));
}
await rate("replay (records)", async () => {
  let count = 0;
  for await (const record of client.records(`${PREFIX}long`))
    count += Number(record.data.length === DATA.length);
  return count;
});
