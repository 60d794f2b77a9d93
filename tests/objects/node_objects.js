// State, queues, locks and positions through the TypeScript SDK. METALOG_ENDPOINT names the engine.
import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Client, Lock, Queue, State, workflow } from "../../clients/typescript/dist/index.js";

const PATIENCE_MS = 120_000;
const client = new Client({ timeoutMs: PATIENCE_MS, silenceLimitMs: PATIENCE_MS });
const add = (total, amount) => [total + amount, total + amount];
const range = (count) => [...Array(count).keys()];

test("no reducer runs the operations that are meant for another", async () => {
  const states = [(total) => [total, "ignored"], add].map(
    (it) => new State(client, "node/deploy/", it, { initial: 0 }),
  );
  await Promise.all(range(100).map((n) => states[n % 2].apply("k", 1)));
  assert.equal(await states[1].get("k"), 50);
});

test("a reducer that fails halfway harms no other caller, and repeats get their answers", async () => {
  const reducer = (items, n) => {
    items.push(n);
    if (n % 3 === 0) throw new RangeError(`no ${n}`);
    return [items, n === 50 ? NaN : n];
  };
  const state = new State(client, "node/failing/", reducer, { initial: [] });
  // A stall can cost an attempt its answer, and a failure is then in doubt.
  const call = (n) =>
    state.apply("k", n, { id: `${n}` }).catch((error) => (error.cause ? call(n) : error.name));
  const expected = range(100).map((n) => (n % 3 === 0 ? "RangeError" : n === 50 ? "TypeError" : n));
  for (let round = 0; round < 2; round++) assert.deepEqual(await Promise.all(range(100).map(call)), expected);
  assert.deepEqual(
    (await state.get("k")).sort((a, b) => a - b),
    expected.filter(Number.isInteger),
  );
  await assert.rejects(state.apply("k", 2, { id: "1" }), { code: "id_reused", outcome: "not_applied" });
  await assert.rejects(new State(client, "node/", async () => [1, 1]).apply("async", 1), TypeError);
});

test("an operation that hangs others' reducers is left to its own caller", async () => {
  let hasHung = false;
  const oldReducer = (total, amount) => {
    while (amount === 100) hasHung = true;
    return add(total, amount);
  };
  const [old, newer] = [oldReducer, add].map(
    (it) => new State(client, "node/hanging/", it, { initial: 0, reducerId: "one" }),
  );
  let rounds = 0;
  for (; !hasHung; rounds++) await Promise.all([old.apply("k", 1), old.apply("k", 1), newer.apply("k", 100)]);
  assert.equal(await old.get("k"), 102 * rounds);
});

test("competing transactions all count, and a new version keeps older callers out", async () => {
  const state = new State(client, "node/moving/", add, { initial: 0 });
  await Promise.all(range(8).map(() => state.transact(["b", "a"], ([b, a]) => [[b - 1, a + 1], null])));
  const newer = new State(client, "node/moving/", add, {
    initial: 0,
    version: 2,
    upgrade: (euros) => 100 * euros,
  });
  assert.deepEqual(await newer.getMany(["a", "b"]), [800, -800]);
  assert.equal(await newer.apply("a", 1), 801);
  await assert.rejects(state.get("a"), { code: "invalid" });
});

test("another language's large number is never written back rounded", async () => {
  const exact = '{"version":1,"state":[9007199254740993]}';
  await client.append("node/large", exact, { id: "$state/python" });
  const state = new State(client, "node/", (items, n) => [[...items, n], null], { initial: [] });
  await assert.rejects(state.apply("large", 1), RangeError);
  assert.equal(`${(await client.latest("node/large")).data}`, exact);
});

test("an erased key keeps nothing of its old state, however busy it is", async () => {
  const state = new State(client, "node/erased/", add, { initial: 0 });
  await state.apply("k", 1e9);
  let isErased = false;
  const writers = range(8).map(async () => {
    while (!isErased) await state.apply("k", 1).catch((error) => assert.equal(error.code, "trimmed"));
  });
  await state.erase("k").finally(() => (isErased = true));
  await Promise.all(writers);
  assert.ok((await state.get("k")) < 1e9);
  await assert.rejects(client.read("node/erased/k"), { code: "trimmed" });
});

test("a workflow's step that is repeated gets its operation's first answer", async () => {
  const state = new State(client, "node/flowing/", add, { initial: 0 });
  const calls = [];
  const apply = async (key, op, options) => {
    const answer = await state.apply(key, op, options);
    if (calls.push(options) === 1) throw new Error("the answer is lost");
    return answer;
  };
  const flow = (context) => context.apply("add", { through: () => ({ apply }) }, "k", 5);
  assert.deepEqual([await workflow.run(client, "node/flow", flow, null), await state.get("k")], [5, 5]);
  assert.ok(calls[0].after > 0n);
  assert.deepEqual(calls[1], calls[0]);
});

test("a workflow's step whose answer was erased ends", async () => {
  const state = new State(client, "node/wiped/", add, { initial: 0 });
  const apply = async (key, op, options) => {
    await state.apply(key, op, options);
    await state.erase(key);
    throw new Error("the answer is lost");
  };
  const flow = (context) => context.apply("add", { through: () => ({ apply }) }, "k", 5);
  await assert.rejects(workflow.run(client, "node/wiping", flow, null), workflow.TerminalError);
  assert.equal(await state.get("k"), 0);
});

test("a job that uses up its attempts becomes a dead letter", async () => {
  const queue = new Queue(client, "node/jobs", { leaseMs: PATIENCE_MS, attempts: 2 });
  await queue.put({ n: 1 }, { id: "one" });
  assert.equal((await queue.put({ n: 1 }, { id: "one" })).duplicate, true);
  const [first] = await queue.take();
  assert.equal((await queue.size()).leased, 1);
  await first.extend({ leaseMs: 1 });
  assert.deepEqual(await queue.take({ waitMs: 100 }), []);
  await first.retry({ afterMs: 10 });
  await new Queue(client, "node/jobs", { leaseMs: 1, attempts: 2 }).take({ waitMs: PATIENCE_MS });
  await assert.rejects(first.extend(), { code: "conflict" });
  const [dead] = await queue.deadLetters.take({ waitMs: PATIENCE_MS });
  assert.deepEqual([dead.id, dead.body], ["one", { n: 1 }]);
});

test("an aborted take gets no job", async () => {
  const [queue, stop] = [new Queue(client, "node/aborted"), new AbortController()];
  const aborted = queue.take({ waitMs: PATIENCE_MS, signal: stop.signal });
  await queue.size();
  stop.abort();
  await assert.rejects(aborted);
  await queue.put(1);
  assert.equal((await queue.take()).length, 1);
});

test("a lock is renewed while it is held, and released after a failure", async () => {
  const isRenewed = (leaseMs) =>
    new Lock(client, "node/lock", { leaseMs }).hold(async (fence) => {
      await sleep(2 * leaseMs);
      return (await client.read("node/lock", { after: fence })).records.length >= 3; // One may be the lease's end.
    });
  // A stall may outlast a short lease.
  for (let leaseMs = 200; !(await isRenewed(leaseMs)); leaseMs *= 2) assert.ok(leaseMs < 50_000);
  const lasting = new Lock(client, "node/lock", { leaseMs: PATIENCE_MS });
  await assert.rejects(
    lasting.hold(() => Promise.reject(new RangeError())),
    RangeError,
  );
  assert.ok(await lasting.acquire({ waitMs: 0 }));
  assert.equal(await lasting.acquire({ waitMs: 10 }), undefined);
});

test("a follower goes on after the last page that it has handled", async () => {
  for (const n of range(5)) await client.append("node/feed", `${n}`);
  const follow = async () => {
    let seen = "";
    for await (const record of client.follow("node/feed", { position: "node/position", pageSize: 1 }))
      if ((seen += record.data).length === 3) return seen;
  };
  assert.deepEqual(
    [await follow(), await follow(), (await client.position("node/position")).lag],
    ["012", "234", 1],
  );
});

test("a position never lies inside a batch, and passes a first page that is empty", async () => {
  const after = await client.tail();
  for (const size of [2, 5])
    await client.appendBatch(
      "node/batches/1",
      range(size).map((n) => ({ data: "", id: `${size}.${n}` })),
    );
  const lastOf = async (count, items) => {
    for await (const item of items) if (--count === 0) return item;
  };
  const options = { prefix: "node/batches/", after, batches: true, position: "node/whole", pageSize: 3 };
  const follow = async (count) => (await lastOf(count, client.follow(undefined, options))).id;
  assert.deepEqual([await follow(7), await follow(1)], ["5.4", "5.0"]);
  await lastOf(2, client.followPages(undefined, { prefix: "node/quiet/", after, position: "node/idle" }));
  assert.ok((await client.position("node/idle")).seq > after);
});

test("another language's large numbers are read exactly", async () => {
  const body = "[1234567890123456789]";
  await client.api("POST", "/v1/queues/put", { parameters: { name: "node/exact" }, body });
  await client.append("node/exact/k", `{"version":1,"state":${body}}`, { id: "$state/1/0" });
  const [job] = await new Queue(client, "node/exact").take();
  const state = await new State(client, "node/exact/").get("k");
  assert.deepEqual([job.body, state], [[1234567890123456789n], [1234567890123456789n]]);
});

test("the undo of an operation in doubt gets its answer", async () => {
  const [ids, answers] = [[], []];
  const apply = async (key, op, { id }) => (ids.push(id) === 1 ? assert.fail("its answer is lost") : "taken");
  const options = { attempts: 1, undo: (key, done) => answers.push(done.value) };
  const flow = (context) => context.apply("add", { through: () => ({ apply }) }, "k", 5, options);
  await assert.rejects(workflow.run(client, "undone apply", flow), /used up its attempts/);
  assert.deepEqual([ids, answers], [[ids[0], ids[0]], ["taken"]]);
});

test("an operation that keeps failing holds up no undo", async () => {
  const undone = [];
  const stock = new State(client, "node/empty/", () => assert.fail("out of stock"), { initial: 0 });
  const flow = async (context) => {
    await context.step("charge", () => null, { undo: () => undone.push("charge") });
    await context.apply("take", stock, "k", 1, { attempts: 1, undo: () => undone.push("take") });
  };
  await assert.rejects(workflow.run(client, "ruled out", flow), workflow.TerminalError);
  assert.deepEqual(undone, ["charge"]);
});

test("calls that wait may be a client's first, and so have to ask for their date", async () => {
  // The tokens shift the questions, so that some question ends just where a buffer does.
  for (let size = 1; size < 33; size += 3) {
    const fresh = new Client({
      token: "t".repeat(size),
      timeoutMs: PATIENCE_MS,
      silenceLimitMs: PATIENCE_MS,
    });
    const takes = range(600).map(() => new Queue(fresh, "node/empty").take({ waitMs: PATIENCE_MS }));
    await fresh.tail();
    fresh.close();
    for (const { reason } of await Promise.allSettled(takes)) assert.equal(reason.code, "unavailable");
  }
});

test("many jobs go in one call, and those that have died are named", async () => {
  const queue = new Queue(client, "node/many", { attempts: 1, leaseMs: 3_000_000 });
  const puts = await queue.putMany([{ body: 1, id: "é" }, { body: null }, { body: 3, delayMs: 3_000_000 }]);
  puts.push(...(await queue.putMany([{ body: 1, id: "é" }])));
  assert.deepEqual(
    puts,
    [false, false, false, true].map((duplicate) => ({ duplicate })),
  );
  await assert.rejects(queue.putMany([1]), { code: "invalid" });
  await assert.rejects(queue.putMany([{ body: 1, delayMs: NaN }]), { code: "invalid" });
  const jobs = await queue.take({ max: 9 });
  assert.deepEqual(
    jobs.map(({ body }) => body),
    [1, null],
  );
  await jobs[0].retry();
  await assert.rejects(queue.deadLetters.ackMany(jobs), { code: "invalid" });
  assert.deepEqual(await queue.ackMany(jobs), [jobs[0]]);
});
