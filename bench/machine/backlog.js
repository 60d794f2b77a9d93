// backlog.py's function, and its load: `backlog.js serve PORT PROCESSES`, `backlog.js start FIRST END DUE_MS`.
// `plant` is as `start`, but suspends each workflow itself, which is many times as fast as calling it.
import cluster from "node:cluster";
import { createServer } from "node:http";

import { Client, workflow } from "metalog";

const STARTS_AT_ONCE = 256;

const functions = {
  "job/sleep/": (context, due) => context.sleep("rest", Math.max(due - Date.now(), 0)),
  "job/probe/": (context) => context.waitFor("go"),
};

function serve(port, processes) {
  if (cluster.isPrimary) for (let index = 0; index < processes; index++) cluster.fork();
  else createServer(workflow.nodeHandler(new Client(), functions)).listen({ port, host: "127.0.0.1" });
}

function plantOne(client, id, due) {
  const records = {
    input: { value: due, workflow_format: 5 },
    "workflow/start": {},
    "workflow/suspend/0": { until: due },
  };
  const entries = Object.entries(records).map(([id, content]) => ({ id, data: JSON.stringify(content) }));
  return client.appendBatch(id, entries, { hold: true });
}

async function fill(begin, next, end, due) {
  const client = new Client({ timeoutMs: 120_000 });
  const loop = async () => {
    while (next < end) await begin(client, `job/sleep/${String(next++).padStart(35, "0")}`, due);
  };
  await Promise.all(Array.from({ length: STARTS_AT_ONCE }, loop));
  await client.close();
}

const [role, ...words] = process.argv.slice(2);
await { serve, start: fill.bind(null, workflow.start), plant: fill.bind(null, plantOne) }[role](
  ...words.map(Number),
);
