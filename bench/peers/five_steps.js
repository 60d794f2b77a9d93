// The same five-step workflow for Metalog and for Restate, and a closed loop that runs it. See README.md.
//
//   five_steps.js serve SYSTEM PORT PROCESSES
//   five_steps.js load SYSTEM ADDRESS IN_FLIGHT WARMUP_SECONDS SECONDS
//
// With CHILDREN=N in its environment, the load is one workflow that awaits so many. Restate's counter is for objects.js.
import assert from "node:assert/strict";
import cluster from "node:cluster";
import { Agent, createServer, request } from "node:http";
import { createServer as createHttp2Server } from "node:http2";
import { createRequire } from "node:module";
import { json } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";

const { Client, workflow } = await import(`${process.env.CHECKOUT}/clients/typescript/dist/index.js`);

const STEPS = ["reserve", "charge", "label", "pack", "ship"];
const CHILDREN = Number(process.env.CHILDREN ?? 0);

async function fiveSteps(step, number) {
  for (const name of STEPS) number = await step(name, () => number + 1);
  return number;
}

async function parent(context, count) {
  const ones = await Promise.all(
    Array.from({ length: count }, (_, n) => context.child(`order/child/${n}`, 1)),
  );
  return ones.reduce((sum, one) => sum + one);
}

const systems = {
  metalog: {
    server() {
      const options = process.env.LIMIT ? { limit: "carrier" } : undefined;
      const order = (context, number) => fiveSteps((name, fn) => context.step(name, fn, options), number);
      const functions = { "order/": order, "order/parent": parent, "order/child/": async (_, one) => one };
      return createServer(workflow.nodeHandler(new Client(), functions));
    },
    caller(address) {
      const client = new Client({ endpoints: address });
      return async (number, id = `order/${number}`) => {
        await workflow.start(client, id, number);
        return workflow.result(client, id);
      };
    },
  },
  /** It writes the same records with no workflow SDK, and so can't replay, or check anything. */
  bare: {
    server() {
      const client = new Client();
      async function run({ id }) {
        const { records } = await client.read(id);
        let ifLast = records.at(-1).seq;
        async function write(name, fields, release) {
          ifLast = (await client.append(id, JSON.stringify(fields), { id: name, ifLast, release })).seq;
          return fields.value;
        }
        async function step(name, fn) {
          await write(`call/${name}/1`, { step: `step/${name}`, run: "51b0a7c2e4d86f390", patches: [] });
          return write(`step/${name}`, { value: fn(), in_step: false });
        }
        await write(
          "result",
          { value: await fiveSteps(step, JSON.parse(records[0].data).value) },
          "workflow",
        );
      }
      return createServer((request, response) => {
        request.on("data", (call) => run(JSON.parse(call)).then(() => response.end()));
      });
    },
  },
  restate: {
    server() {
      const restate = createRequire(new URL("../../.tools/peers/restate/", import.meta.url))(
        "@restatedev/restate-sdk",
      );
      const run = (context, number) => fiveSteps((name, fn) => context.run(name, fn), number);
      const add = async (context, amount) => {
        const total = ((await context.get("total")) ?? 0) + amount;
        context.set("total", total);
        return total;
      };
      const services = [
        restate.workflow({ name: "order", handlers: { run } }),
        restate.object({ name: "counter", handlers: { add } }),
      ];
      return createHttp2Server(restate.createEndpointHandler({ services }));
    },
    caller(address) {
      return (number) => post(address, `/order/${number}/run`, number);
    },
  },
};

const agent = new Agent({ keepAlive: true });

function post(address, path, number) {
  const [host, port] = address.split(":");
  const headers = { "content-type": "application/json" };
  return new Promise((resolve, reject) => {
    request({ host, port, path, headers, method: "POST", agent }, (response) => resolve(json(response)))
      .on("error", reject)
      .end(String(number));
  });
}

function checkedCalls(system, address) {
  const call = system.caller(address);
  if (CHILDREN) return async () => assert.equal(await call(CHILDREN, "order/parent"), CHILDREN);
  return async (number) => assert.equal(await call(number), number + STEPS.length);
}

function serve(system, port, processes) {
  if (cluster.isPrimary && processes > 1) for (let index = 0; index < processes; index++) cluster.fork();
  else system.server().listen({ port: Number(port), host: "127.0.0.1", backlog: 4096 });
}

/** Prints a line when the measuring begins, and JSON at its end. */
async function load(system, address, inFlight, warmupSeconds, seconds) {
  const call = checkedCalls(system, address);
  let [next, latencies] = [0, []];
  async function timedCall() {
    const [number, began] = [next++, performance.now()];
    await call(number);
    latencies.push(performance.now() - began);
  }
  async function loop() {
    for (;;) await timedCall();
  }
  for (let index = 0; index < inFlight && !CHILDREN; index++) void loop();
  await sleep(warmupSeconds * 1000);
  console.log("measuring");
  latencies = [];
  const began = performance.now();
  await (CHILDREN ? timedCall() : sleep(seconds * 1000));
  const workflows = CHILDREN || latencies.length;
  const rate = (workflows * 1000) / (performance.now() - began);
  const sorted = Float64Array.from(latencies).sort();
  const [p50, p99] = [0.5, 0.99].map((part) => sorted[Math.floor(part * sorted.length)]);
  console.log(JSON.stringify({ workflows, rate, p50, p99 }));
}

const [role, name, ...words] = process.argv.slice(2);
await { serve, load }[role](systems[name], ...words);
