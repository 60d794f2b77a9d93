// Makes the conformance cases' calls with the TypeScript SDK.
import { randomUUID } from "node:crypto";
import { createInterface } from "node:readline";

import { Client, MetalogError, workflow } from "metalog";

import { runProgram } from "./programs.js";
import { tellStory } from "./stories.js";

const clients = new Map();

/** From the cases' names and units to this SDK's. */
function native(written) {
  const entries = Object.entries(written).map(([key, value]) => {
    const name = key.replace(/_(.)/g, (_, letter) => letter.toUpperCase());
    if (["timeout", "wait", "silence_limit"].includes(key) && value !== true)
      return [`${name}Ms`, value * 1000];
    if (key === "data") return [key, Buffer.from(value, "latin1")];
    if (key === "entries") return [key, value.map(native)];
    const isBig = ["after", "upto", "if_last"].includes(key) && typeof value === "string";
    return [name, isBig ? BigInt(value) : value];
  });
  return Object.fromEntries(entries);
}

function plain(key, value) {
  if (Buffer.isBuffer(this[key])) return this[key].toString("latin1");
  return typeof value === "bigint" ? Number(value) : (value ?? null);
}

function described(error) {
  const { code, name, message, outcome, retry, seq } = error;
  if (error instanceof MetalogError) return { error: code, message, outcome, retry, seq };
  return {
    error:
      error instanceof workflow.TerminalError || ["TimeoutError", "HistoryMismatch"].includes(name)
        ? name
        : "other",
    message,
  };
}

async function collect(client, records, { take, appendEach }) {
  const found = [];
  for await (const record of records) {
    if (appendEach) await client.append(appendEach, "");
    if (
      found.push("also" in record ? { ...record, continues: record.batchContinues ?? false } : record) ===
      take
    )
      break;
  }
  return found;
}

async function runScript(client, { id, input, name, hold, script }) {
  const calls = [];
  async function work(context, line, key) {
    calls.push([line.step, key]);
    if (line.gate) {
      await client.append(`${line.gate}/reached`, "");
      await client.read(line.gate, { waitMs: 600_000 });
    }
    if (calls.filter(([name]) => name === line.step).length <= (line.fails ?? 0))
      throw new Error("it failed");
    if (line.inner) await begin(context, line.inner);
    if (line.awaits) await workflow.result(client, line.awaits);
    if (line.terminal) throw new workflow.TerminalError(line.terminal);
    return line.returns ?? randomUUID();
  }
  async function begin(context, line) {
    if (line.step)
      return context.step(line.step, (key) => work(context, line, key), {
        retries: line.retries === null ? undefined : (line.retries ?? 0),
        attempts: line.attempts,
      });
    if (line.wait) return context.waitFor(line.wait, { timeoutMs: native(line).timeoutMs });
    if (line.signal) return context.signal(line.signal, line.event, line.value);
    if (line.sleep) return context.sleep(line.sleep, line.seconds * 1000);
    if (line.child) return context.child(line.child);
    throw new Error("crash");
  }
  async function body(context, input = null) {
    const results = [];
    for (let line of script) {
      if (line.rounds) {
        const earlier = input ?? [];
        if (earlier.length + 1 < line.rounds) return new workflow.Checkpoint([...earlier, results]);
        continue;
      }
      if (line.patched) line = context.patched(line.patched) ? line.then : line.else;
      const caught = (error) => (line.catch ? { caught: described(error).error } : Promise.reject(error));
      results.push(await begin(context, line).catch(caught));
    }
    return { input, results };
  }
  return {
    ...(await workflow.run(client, id, body, input, { name, hold }).then((value) => ({ value }), described)),
    calls,
  };
}

const operations = {
  append: (client, { tag, data, ...options }) => client.append(tag, data, options),
  append_batch: (client, { tag, entries, ...options }) => client.appendBatch(tag, entries, options),
  read: (client, { tag, ...options }) => client.read(tag, options),
  latest: (client, { tag, ...options }) => client.latest(tag, options),
  by_id: (client, { tag, id, ...options }) => client.byId(tag, id, options),
  by_seq: (client, { seq, ...options }) => client.bySeq(seq, options),
  tail: (client, options) => client.tail(options),
  trim: (client, { before, ...options }) => client.trim(before, options),
  erase: (client, { tag, ...options }) => client.erase(tag, options),
  release: (client, { tag, ...options }) => client.release(tag, options),
  held: (client, it) => collect(client, client.held(it.prefix), it),
  close: (client) => client.close(),
  records: (client, { tag, take, appendEach, ...options }) =>
    collect(client, client.records(tag, options), { take, appendEach }),
  follow: (client, { tag, take, appendEach, ...options }) =>
    collect(client, client.follow(tag, options), { take, appendEach }),
  first_followed_page: async (client, { tag, ...options }) =>
    (await client.followPages(tag, options).next()).value,
  async append_many(client, { tag, count }) {
    const results = await Promise.all(Array.from({ length: count }, () => client.append(tag, "x")));
    return { distinct: new Set(results.map(({ seq }) => seq)).size };
  },
  workflow: runScript,
  program: runProgram,
  call: runProgram,
  story: tellStory,
  start: (client, it) => workflow.start(client, it.id),
  signal: (client, it) => workflow.signal(client, it.workflow, it.event, it.value, { id: it.id }),
  cancel: (client, it) => workflow.cancel(client, it.workflow),
  show: (client, it) =>
    workflow
      .show(client, it.workflow)
      .then((status) => ({ error: null, ...status, untaken_count: status.untakenCount })),
  result: (client, it) => workflow.result(client, it.workflow, { timeoutMs: it.timeoutMs }),
};

async function perform({ do: verb, client, ...call }) {
  const name = JSON.stringify(client);
  if (!clients.has(name)) clients.set(name, new Client(native(client)));
  return operations[verb](clients.get(name), native(call));
}

createInterface({ input: process.stdin }).on("line", async (line) => {
  const [number, call] = JSON.parse(line);
  console.log(JSON.stringify([number, await perform(call).catch(described)], plain));
});
