// test_handover.py's stories for TypeScript.
import assert from "node:assert/strict";

import { Client, Lock, Queue, State, workflow } from "metalog";

const client = new Client({ timeoutMs: 60_000, silenceLimitMs: 30_000 });
const YEARLY = "0 0 1 1 *";
const keeping = (prefix) => new State(client, prefix, (_, op) => [op, op]);
const echo = (_, input) => Promise.resolve(input);
const inside = (call) => (tag, give) =>
  workflow.run(client, tag, async (context) => void (await give((it) => call(context, tag, it))));
const outside = (call) => (tag, give) => give((it) => call(tag, it));

async function stored(prefix) {
  let all = "";
  for await (const { data } of client.records(undefined, { prefix })) all += data;
  return all;
}

// Each gets a tag, and a function that makes the call with a value.
const SHARED = {
  apply: outside((tag, it) => keeping(tag).apply("", it)),
  put: outside((tag, it) => new Queue(client, tag).put(it)),
  initial: outside(async (tag, it) =>
    new State(client, tag, (old) => [old, null], { initial: it }).apply("", 1),
  ),
  "context.apply": inside((context, tag, it) => context.apply("a", keeping(tag), "/key", it, { retries: 0 })),
};
const RETURNED = {
  state: outside((tag, it) => new State(client, tag, () => [it, null]).apply("", 1)),
  answer: outside((tag, it) => keeping(tag).transact([""], () => [[1], it])),
  upgrade: outside(async (tag, it) => {
    await keeping(tag).apply("", 1);
    return new State(client, tag, (old) => [old, null], { version: 2, upgrade: () => it }).apply("", 1);
  }),
};
const WORKFLOWS = {
  run: outside((tag, it) => workflow.run(client, tag, echo, it)),
  start: outside((tag, it) => workflow.start(client, tag, it)),
  signal: outside((tag, it) => workflow.signal(client, tag, "go", it)),
  schedule: outside(async (tag, it) =>
    client.append(tag, JSON.stringify(await workflow.schedule(client, tag, YEARLY, it))),
  ),
  "context.signal": inside((context, tag, it) => context.signal(`${tag}/to`, "go", it)),
  "context.start": inside((context, tag, it) => context.start(`${tag}/child`, it)),
  "context.child": inside(async (context, tag, it) => {
    const child = context.child(`${tag}/child`, it);
    await context.step("serve", async () => {
      await client.read(`${tag}/child`, { waitMs: 60_000, signal: context.ended });
      await workflow.run(client, `${tag}/child`, echo);
    });
    return child;
  }),
  "an undo's signal": (tag, give) =>
    workflow
      .run(client, tag, async (context) => {
        const undo = () => give((it) => context.signal(`${tag}/to`, "go", it));
        await context.step("charge", () => null, { undo, retries: 0 });
        throw new workflow.TerminalError("declined");
      })
      .catch((error) => assert.equal(error.message, "declined", error)),
};

for (const [name, call] of Object.entries({ ...SHARED, ...WORKFLOWS })) {
  await call(`early/${name}/`, (make) => {
    const value = { lines: [["early"]] };
    const work = make(value);
    value.lines[0][0] = "later";
    return work;
  });
  const all = await stored(`early/${name}/`);
  assert.ok(all.includes("early") && !all.includes("later"), `${name}: ${all}`);
}

{
  const data = Buffer.from("early");
  const appends = [
    client.append("bytes/1", data, { release: true }),
    client.appendBatch("bytes/2", [{ data }]),
  ];
  data.write("later");
  await Promise.all(appends);
  assert.equal(await stored("bytes/"), "earlyearly");

  const keys = ["a", "b"];
  const transaction = keeping("keys/").transact(keys, () => [[1, 2], null]);
  keys.pop();
  await transaction;
  assert.deepEqual(await keeping("keys/").getMany(["a", "b"]), [1, 2]);

  const options = {};
  for (const data of "abc") options.before = (await client.append("held", data, { hold: true })).seq;
  const release = client.release("held", options);
  delete options.before;
  await release;
  assert.equal((await client.held("held").next()).value?.tag, "held");

  const range = { limit: 1 };
  const pages = client.pages("held", range);
  range.limit = 0;
  assert.equal((await pages.next()).value.records.length, 1);
}

class Money {
  #cents = 4711;
  get cents() {
    return this.#cents;
  }
}
class Price extends Money {
  currency = "EUR";
}
// What tsc, esbuild and Babel make of a private field for an older target, also minified.
const cents = new WeakMap();
const add = (instance, map, value) => map.set(instance, value);
const define = (instance, name, value) => (instance[name] = value);
const COMPILED = [
  class {
    constructor() {
      cents.set(this, 4711);
      this.currency = "EUR";
    }
  },
  class {
    constructor() {
      add(this, cents, 4711);
      define(this, "currency", "EUR");
    }
  },
].flatMap((It) => [new It(), new (class extends It {})()]);
const loop = {};
loop.again = [loop, loop];
const LOST = [
  ...[
    new ArrayBuffer(4),
    new Uint8Array(4),
    new Blob(["a"]),
    new URLSearchParams("a=1"),
    new Error("a"),
    /a/,
  ],
  ...[new Map([[1, 2]]), new Set([1]), Promise.resolve(), () => 1, Symbol("a"), NaN, new Date(NaN), 1n],
  ...[new Money(), new Price(), Object.create({ inherited: 1 }), loop],
  ...COMPILED,
];
let count = 0;
for (const [name, call] of Object.entries({ ...SHARED, ...RETURNED, ...WORKFLOWS })) {
  for (const [index, value] of LOST.entries()) {
    const refusal = call(`lost/${count++}/`, (make) => make({ value }));
    await assert.rejects(refusal, /must be JSON/, `${name} took value ${index}`);
  }
}

class Parcel {
  id = 7;
  get label() {
    return `parcel ${this.id}`;
  }
}
class CompiledParcel {
  constructor(fields) {
    define(this, "id", 7);
    Object.assign(this, fields);
  }
}
const kept = [
  new Parcel(),
  new CompiledParcel({ to: "Oslo" }),
  new Date(0),
  Buffer.from("a"),
  new URL("http://a/"),
  -0,
  Object.create(null),
];
assert.deepEqual(await keeping("kept/").apply("", kept), JSON.parse(JSON.stringify(kept)));

const NAMED = {
  lock: (it) => new Lock(client, it).acquire({ waitMs: 0 }),
  queue: (it) => new Queue(client, it).put(1),
  "dead letters": (it) => new Queue(client, it).deadLetters.size(),
  prefix: (it) => keeping(it).apply("key", 1),
  key: (it) => keeping("names/").apply(it, 1),
  tag: (it) => client.append(it, ""),
  position: (it) => client.position(it),
  follower: (it) => client.followPages("held", { position: it }).next(),
  limit: (it) => workflow.setLimit(client, "names/", it, { concurrency: 1 }),
  "removed limit": (it) => workflow.removeLimit(client, "names/", it),
  "fair key": (it) => workflow.schedule(client, "names/", YEARLY, null, { fairKey: it }),
  schedule: (it) => workflow.schedule(client, it, YEARLY),
  schedules: (it) => workflow.schedules(client, it).next(),
  pause: (it) => workflow.pauseSchedule(client, it),
  resume: (it) => workflow.resumeSchedule(client, it),
  unschedule: (it) => workflow.unschedule(client, it),
  register: (it) => workflow.register(client, it, "http://127.0.0.1:1/"),
  state: (it) => workflow.cancelAll(client, "names/", { state: it }),
  label: (it) => workflow.cancelAll(client, "names/", { labels: { region: it } }),
  retry: (it) => workflow.retry(client, it),
  restart: (it) => workflow.restart(client, "names/1", { newId: it }),
  event: (it) => workflow.signal(client, "names/1", it),
};
for (const [name, call] of Object.entries(NAMED)) {
  for (const value of [{}, Promise.resolve("a"), new Uint8Array(1), new Date(0), () => "a"])
    await assert.rejects(async () => call(value), /must be|not valid/, `${name} took ${String(value)}`);
}
for (const name of ["lock", "queue", "dead letters", "prefix"]) {
  for (const value of [undefined, null, NaN])
    await assert.rejects(async () => NAMED[name](value), /must be text/);
}
for (const name of [7, new URL("http://a/b")]) {
  assert.ok(await new Lock(client, name, { leaseMs: 3_600_000 }).acquire({ waitMs: 0 }));
  assert.equal(await new Lock(client, String(name)).acquire({ waitMs: 0 }), undefined);
}
