// One process of objects.py's callers: a closed loop of one job on one system. It checks every answer.
//
//   objects.js SYSTEM ADDRESS JOB NAMES BYTES BATCH IN_FLIGHT FIRST_NUMBER WARMUP_SECONDS SECONDS
import assert from "node:assert/strict";
import { Agent, request } from "node:http";
import { createRequire } from "node:module";
import { json } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";

const { Client, Lock, Queue, State } = await import(
  `${process.env.CHECKOUT}/clients/typescript/dist/index.js`
);

const [system, address, job, ...numbers] = process.argv.slice(2);
const [names, bytes, batch, inFlight, firstNumber, warmupSeconds, seconds] = numbers.map(Number);
const [host, port] = address.split(":");
const pad = "x".repeat(bytes);
const nameOf = (number) => (number * 7919) % names;
const numbersOf = (number) => Array.from({ length: batch }, (_, index) => number * batch + index);

const seen = new Set();
const checkNew = (value) => assert.ok(seen.size < seen.add(value).size);
const checkTotal = (number, total) => (assert.ok(total > 0), checkNew(total * names + nameOf(number)));
const checkJob = (body) => (assert.equal(body.pad.length, bytes), checkNew(body.number));

const agent = new Agent({ keepAlive: true });

/** Nothing after a conflict. */
function post(path, body, id) {
  const headers = { "content-type": "application/json", ...(id && { "idempotency-key": id }) };
  return new Promise((resolve, reject) => {
    request({ host, port, path, headers, method: "POST", agent }, (response) => {
      json(response).then((answer) => {
        if (response.statusCode < 300) resolve(answer);
        else if (response.statusCode === 409) resolve(undefined);
        else reject(new Error(JSON.stringify(answer)));
      }, reject);
    })
      .on("error", reject)
      .end(JSON.stringify(body));
  });
}

const systems = {
  typescript() {
    const client = new Client({ endpoints: address, timeoutMs: 60_000 });
    const add = ({ total }, amount) => [{ total: total + amount, pad }, total + amount];
    const counters = new State(client, "counter/", add, { initial: { total: 0 }, reducerId: "1" });
    return {
      key: async (number) =>
        checkTotal(number, await counters.apply(`${nameOf(number)}`, 1, { id: `${number}` })),
      async transfer(number) {
        const keys = [nameOf(number), nameOf(number + 1 + Math.floor(Math.random() * (names - 1)))];
        const move = (states) => [
          states.map(({ total }) => ({ total: total + 1, pad })),
          states[0].total + 1,
        ];
        checkTotal(number, await counters.transact(keys.map(String), move, { id: `${number}` }));
      },
      async queue(number) {
        const queue = new Queue(client, `queue/${nameOf(number)}`);
        const puts = numbersOf(number).map((it) => ({ body: { number: it, pad }, id: `${it}` }));
        const inBulk = batch > 1 && "putMany" in queue;
        await (inBulk
          ? queue.putMany(puts)
          : Promise.all(puts.map(({ body, id }) => queue.put(body, { id }))));
        for (let left = batch; left > 0;) {
          const jobs = await queue.take({ max: left, waitMs: 5000 });
          for (const { body } of jobs) checkJob(body);
          await (inBulk ? queue.ackMany(jobs) : Promise.all(jobs.map((it) => it.ack())));
          left -= jobs.length;
        }
      },
      lock: (number) => new Lock(client, `lock/${nameOf(number)}`).hold(checkNew),
    };
  },

  // The limit: the same records, by the log's own calls. It handles no repeat, offer or lease.
  log() {
    const client = new Client({ endpoints: address, timeoutMs: 60_000 });
    return {
      async key(number) {
        const tag = `counter/${nameOf(number)}`;
        for (;;) {
          const last = await client.latest(tag);
          const total = (last ? JSON.parse(last.data).state.total : 0) + 1;
          const entries = [
            { id: `$op/${number}`, data: `{"op":1,"answer":${total}}` },
            {
              id: `$state/${number}-${total}/0`,
              data: JSON.stringify({ version: 1, state: { total, pad } }),
            },
          ];
          try {
            await client.appendBatch(tag, entries, { ifLast: last?.seq ?? 0n, hold: true });
            return checkTotal(number, total);
          } catch (error) {
            if (error.code !== "conflict") throw error;
          }
        }
      },
      async queue(number) {
        const tag = `queue/${nameOf(number)}/$items`;
        const data = JSON.stringify({ body: { number, pad } });
        const { seq } = await client.append(tag, data, { id: `${number}`, hold: true });
        checkJob(JSON.parse((await client.read(tag, { after: seq - 1n, limit: 1 })).records[0].data).body);
      },
    };
  },

  http: () => ({
    async key(number) {
      const key = `key=counter/${nameOf(number)}`;
      for (;;) {
        const given = await post(`/v1/state/apply?${key}`, 1, `${number}`);
        if ("answer" in given) return checkTotal(number, given.answer);
        let total = given.states[0].state?.total ?? 0;
        const operations = given.operations.map((it) => ({ ...it, answer: ++total }));
        const commit = { states: [{ total, pad }], operations };
        if (await post(`/v1/state/commit?${key}&turn=${given.turn}`, commit, `${number}`))
          return checkTotal(number, operations[0].answer);
      }
    },
    async queue(number) {
      const name = `name=queue/${nameOf(number)}`;
      const puts = numbersOf(number).map((it) => ({ body: { number: it, pad }, id: `${it}` }));
      if (batch > 1) await post(`/v1/queues/put-many?${name}&since=1`, { jobs: puts });
      else await post(`/v1/queues/put?${name}`, puts[0].body, puts[0].id);
      for (let left = batch; left > 0;) {
        const { jobs } = await post(`/v1/queues/take?${name}&max=${left}&wait=5`);
        for (const { body } of jobs) checkJob(body);
        const receipts = jobs.map((it) => it.receipt);
        if (batch > 1) await post(`/v1/queues/ack-many?${name}`, { receipts });
        else if (jobs.length > 0) await post(`/v1/queues/settle?${name}&action=ack&receipt=${receipts[0]}`);
        left -= jobs.length;
      }
    },
  }),

  restate: () => ({
    key: async (number) => checkTotal(number, await post(`/counter/${nameOf(number)}/add`, 1, `${number}`)),
  }),

  async redis() {
    const Redis = createRequire(new URL("../../.tools/peers/ioredis/", import.meta.url))("ioredis");
    const redis = new Redis({ host, port, enableAutoPipelining: true });
    redis.defineCommand("add", {
      numberOfKeys: 2,
      lua: `local total = redis.call('GET', KEYS[2])
            if total then return tonumber(total) end
            total = redis.call('HINCRBY', KEYS[1], 'total', 1)
            if #ARGV[1] > 0 then redis.call('HSET', KEYS[1], 'pad', ARGV[1]) end
            redis.call('SET', KEYS[2], total, 'EX', 86400)
            return total`,
    });
    redis.defineCommand("unlock", {
      numberOfKeys: 1,
      lua: "return redis.call('GET', KEYS[1]) == ARGV[1] and redis.call('DEL', KEYS[1]) or 0",
    });
    for (let name = 0; job === "queue" && name < names; name++) {
      await redis.xgroup("CREATE", `queue/${name}`, "all", "0", "MKSTREAM").catch((error) => {
        assert.match(error.message, /BUSYGROUP/);
      });
    }
    return {
      key: async (number) =>
        checkTotal(number, await redis.add(`counter/${nameOf(number)}`, `id/${number}`, pad)),
      async queue(number) {
        const name = `queue/${nameOf(number)}`;
        const put = (it) => redis.xadd(name, "*", "body", JSON.stringify({ number: it, pad }));
        await Promise.all(numbersOf(number).map(put));
        const [[, jobs]] = await redis.xreadgroup(
          "GROUP",
          "all",
          "one",
          "COUNT",
          batch,
          "STREAMS",
          name,
          ">",
        );
        for (const [, [, body]] of jobs) checkJob(JSON.parse(body));
        await redis.xack(name, "all", ...jobs.map(([id]) => id));
      },
      async lock(number) {
        const name = `lock/${nameOf(number)}`;
        while (!(await redis.set(name, number, "NX", "PX", 10_000)));
        assert.equal(await redis.unlock(name, number), 1);
      },
    };
  },
};

const call = (await systems[system]())[job];
let [next, latencies] = [firstNumber, []];
async function loop() {
  for (;;) {
    const began = performance.now();
    await call(next++);
    latencies.push(performance.now() - began);
  }
}
for (let index = 0; index < inFlight; index++) void loop();
await sleep(warmupSeconds * 1000);
console.log("measuring");
latencies = [];
const began = performance.now();
await sleep(seconds * 1000);
const rate = (latencies.length * batch * 1000) / (performance.now() - began);
const sorted = Float64Array.from(latencies).sort();
const [p50, p99] = [0.5, 0.99].map((part) => sorted[Math.floor(part * sorted.length)] ?? 0);
console.log(JSON.stringify({ rate, p50, p99 }));
