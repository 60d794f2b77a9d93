// Every public call of the TypeScript SDK refuses an option that it doesn't know, before it does anything.
import assert from "node:assert/strict";

import { Client, Lock, Queue, State, workflow } from "metalog";
import { Sandbox } from "metalog/testing";

const client = new Client({ timeoutMs: 120_000, silenceLimitMs: 120_000 });
const [queue, lock] = [new Queue(client, "options/q"), new Lock(client, "options/l")];
const state = new State(client, "options/", (_, op) => [op, op]);
const nothing = () => null;
await queue.put(1);
const [job] = await queue.take();

// The arguments before the options. Null is for what has no arguments at all.
const owners = [
  [
    Client.prototype,
    client,
    {
      append: ["t", ""],
      appendBatch: ["t", [{ data: "" }]],
      read: ["t"],
      latest: ["t"],
      byId: ["t", "i"],
      bySeq: [1],
      tail: [],
      date: [],
      trim: [1],
      release: ["t"],
      erase: ["t"],
      held: [""],
      functionKeys: [""],
      api: ["GET", "/v1/tail"],
      pages: ["t"],
      records: ["t"],
      follow: ["t"],
      followPages: ["t"],
      position: ["p"],
      restoredAt: null,
      clusterName: null,
      close: null,
    },
  ],
  [
    Queue.prototype,
    queue,
    { put: [1], putMany: [[]], ackMany: [[]], take: [], size: [], jobs: [], deadLetters: null },
  ],
  [Lock.prototype, lock, { hold: [nothing], acquire: [], renew: [1], release: [1] }],
  [
    State.prototype,
    state,
    {
      get: ["k"],
      getMany: [["k"]],
      apply: ["k", 1],
      transact: [["k"], nothing],
      erase: ["k"],
      through: null,
    },
  ],
  [{}, job, { retry: [], extend: [] }],
  [{}, Sandbox, { start: [{}] }],
  [
    workflow,
    workflow,
    Object.fromEntries(
      Object.entries({
        run: ["w", nothing, null],
        start: ["w", null],
        signal: ["w", "e", null],
        result: ["w"],
        cancel: ["w", ""],
        check: ["w", nothing],
        list: ["w"],
        retry: ["w"],
        restart: ["w"],
        retryAll: ["w"],
        cancelAll: ["w"],
        moveAll: ["w"],
        move: ["w", "2"],
        closeSignals: ["w"],
        show: ["w"],
        unfinished: ["w"],
        functions: [],
        register: ["w", "http://127.0.0.1:1/"],
        unregister: ["w"],
        setShare: ["w", "2", 1],
        setLimit: ["w", "l"],
        removeLimit: ["w", "l"],
        schedule: ["w", "* * * * *", null],
        schedules: ["w"],
        pauseSchedule: ["w"],
        resumeSchedule: ["w"],
        unschedule: ["w"],
        fetchHandler: [{}],
        nodeHandler: [{}],
        lambdaHandler: [{}],
      }).map(([name, given]) => [name, [client, ...given]]),
    ),
  ],
];

async function assertRefused(name, call) {
  for (const options of [{ if_last: 0 }, 1000, nothing]) {
    const begin = async () => {
      const result = await call(options);
      await result?.next?.();
    };
    await assert.rejects(
      begin,
      { name: "TypeError", message: /options.*(if_last|a number|a function)$/ },
      name,
    );
  }
}

const tail = await client.tail();
for (const [listed, owner, calls] of owners) {
  const names = Object.getOwnPropertyNames(listed).filter((it) => /^[a-z]/.test(it) && it !== "constructor");
  assert.deepEqual(
    names.filter((it) => !(it in calls)),
    [],
    "a new call needs a line here",
  );
  for (const [name, given] of Object.entries(calls))
    if (given) await assertRefused(name, (options) => owner[name](...given, options));
}
await assertRefused("Client", (options) => new Client(options));
await assertRefused("Queue", (options) => new Queue(client, "q", options));
await assertRefused("Lock", (options) => new Lock(client, "l", options));
await assertRefused("State", (options) => new State(client, "s", nothing, options));
await assert.rejects(client.append("t", "", { release: true, if_last: 0 }), /if_last/);
await assert.rejects(client.appendBatch("t", [{ data: "", ID: "a" }]), /not ID/);
await assert.rejects(queue.putMany([{ body: 1, delay: 60 }]), /not delay/);
assert.equal(
  (await client.read(undefined, { after: tail, prefix: "t", other: undefined })).records.length,
  0,
);

// What the SDK has given out fits where its type does, as when dead letters are put back.
assert.deepEqual(await queue.putMany([job]), [{ duplicate: true }]);
await assert.rejects(queue.putMany([{ ...job, delay: 60 }]), /not delay/);
await assert.rejects(queue.putMany([{ body: 1, retry: 3 }]), /not retry/);
await client.append("options/original", "a");
await client.appendBatch("options/copy", (await client.read("options/original")).records);
assert.equal(String((await client.latest("options/copy")).data), "a");
await assert.rejects(client.appendBatch("t", [{ data: "", tag: "another" }]), /not tag/);

// No `catch` in the workflow hides it.
let runs = 0;
for (const [name, given] of Object.entries({
  step: ["s", assert.fail],
  apply: ["a", state, "k", 1],
  waitFor: ["e"],
  signal: ["w", "e", null],
  sleep: ["s", 1],
  start: ["w", null],
  child: ["w", null],
})) {
  await assertRefused(name, (options) =>
    workflow.run(client, `options/${runs++}`, (context) => context[name](...given, options).catch(nothing)),
  );
}
client.close();
