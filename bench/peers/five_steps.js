// The same five-step workflow for Metalog and for Restate, and a closed loop that runs it. See README.md.
//
//   five_steps.js serve SYSTEM PORT PROCESSES
//   five_steps.js load SYSTEM ADDRESS IN_FLIGHT WARMUP_SECONDS SECONDS
import assert from "node:assert/strict";
import cluster from "node:cluster";
import { Agent, createServer, request } from "node:http";
import { createServer as createHttp2Server } from "node:http2";
import { createRequire } from "node:module";
import { json } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";

import { Client, workflow } from "metalog";

const STEPS = ["reserve", "charge", "label", "pack", "ship"];

async function fiveSteps(step, number) {
  for (const name of STEPS) number = await step(name, () => number + 1);
  return number;
}

const systems = {
  metalog: {
    server() {
      const order = (context, number) => fiveSteps((name, fn) => context.step(name, fn), number);
      return createServer(workflow.nodeHandler(new Client(), { "order/": order }));
    },
    caller(address) {
      const client = new Client({ endpoints: address });
      return async (number) => {
        await workflow.start(client, `order/${number}`, number);
        return workflow.result(client, `order/${number}`);
      };
    },
  },
  restate: {
    server() {
      const restate = createRequire(new URL("../../.tools/peers/restate/", import.meta.url))(
        "@restatedev/restate-sdk",
      );
      const run = (context, number) => fiveSteps((name, fn) => context.run(name, fn), number);
      const services = [restate.workflow({ name: "order", handlers: { run } })];
      return createHttp2Server(restate.createEndpointHandler({ services }));
    },
    caller(address) {
      const [host, port] = address.split(":");
      const headers = { "content-type": "application/json" };
      const options = { host, port, headers, method: "POST", agent: new Agent({ keepAlive: true }) };
      return (number) =>
        new Promise((resolve, reject) => {
          request({ ...options, path: `/order/${number}/run` }, (response) => resolve(json(response)))
            .on("error", reject)
            .end(String(number));
        });
    },
  },
};

function serve(system, port, processes) {
  if (cluster.isPrimary && processes > 1) for (let index = 0; index < processes; index++) cluster.fork();
  else system.server().listen({ port: Number(port), host: "127.0.0.1", backlog: 4096 });
}

/** Prints a line when the measuring begins, and JSON at its end. */
async function load(system, address, inFlight, warmupSeconds, seconds) {
  const call = system.caller(address);
  let [next, latencies] = [0, []];
  async function loop() {
    for (;;) {
      const [number, began] = [next++, performance.now()];
      assert.equal(await call(number), number + STEPS.length);
      latencies.push(performance.now() - began);
    }
  }
  for (let index = 0; index < inFlight; index++) void loop();
  await sleep(warmupSeconds * 1000);
  console.log("measuring");
  latencies = [];
  const began = performance.now();
  await sleep(seconds * 1000);
  const rate = (latencies.length * 1000) / (performance.now() - began);
  const sorted = Float64Array.from(latencies).sort();
  const [p50, p99] = [0.5, 0.99].map((part) => sorted[Math.floor(part * sorted.length)]);
  console.log(JSON.stringify({ workflows: sorted.length, rate, p50, p99 }));
}

const [role, name, ...words] = process.argv.slice(2);
await { serve, load }[role](systems[name], ...words);
