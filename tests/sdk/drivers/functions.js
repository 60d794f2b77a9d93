// Serves test_dispatched.py's workflows on the socket that is its standard input: `functions.js node|fetch`.
// What a workflow does outside goes to the tag `effects/ID`.
import { createServer } from "node:http";
import { Readable } from "node:stream";

import { Client, workflow } from "metalog";

const kind = process.argv[2];
const client = new Client({ timeoutMs: 60_000, silenceLimitMs: 30_000 });

function act(context, name, gated = false) {
  const work = async () => {
    await client.append(`effects/${context.id}`, name, { id: name });
    if (gated) await client.read(`gate/${context.id}`, { waitMs: 600_000 });
    return name;
  };
  return context.step(name, work, { cancellable: name === "ship" || undefined });
}

const functions = {
  async ship(context, price) {
    const charged = await act(context, "charge");
    const clearance = await context.waitFor("customs", { timeoutMs: 3_600_000 });
    await context.sleep("pack", 200);
    return context.waitFor("complaint", { timeoutMs: 200 }).catch(() => [price, charged, clearance]);
  },

  async guarded(context) {
    try {
      for (;;) {
        try {
          return await context.waitFor("go");
        } catch {
          await client.append(`effects/${context.id}`, "caught", { id: "caught" });
        }
      }
    } finally {
      await act(context, "finally");
    }
  },

  swallowing: (context) => context.waitFor("go").catch(() => "swallowed"),

  flaky(context, retries) {
    async function work() {
      if (!(await client.latest(`gate/${context.id}`))) throw new RangeError("the bank is down: £");
    }
    return context.step("charge", work, { retries });
  },

  async saga(context, gated) {
    const done = [];
    try {
      done.push(await act(context, "reserve"));
      done.push(await act(context, "charge", gated));
      if (!gated) await context.sleep("for ever", 1e9);
      await act(context, "ship");
    } catch (error) {
      for (const name of error instanceof workflow.Cancelled ? done.reverse() : []) {
        await context.sleep(`before undoing ${name}`, 100);
        await act(context, `undo ${name}`);
      }
      throw error;
    }
  },

  async parent(context, prefix) {
    const results = [await context.start(`${prefix}double/${context.id}/alone`, 1)];
    for (const [name, input] of Object.entries({ a: 21, b: "no number", taken: 1 })) {
      const child = context.child(`${prefix}double/${context.id}/${name}`, input);
      results.push(await child.catch(({ message }) => message));
    }
    return results;
  },

  async double(context, number) {
    if (typeof number !== "number") throw new workflow.TerminalError(number);
    if (number === 21) return new workflow.Checkpoint(22);
    await context.sleep("think", 100);
    return 2 * number;
  },

  account: (context, balance) =>
    context.waitFor("deposit").then(
      (deposit) => new workflow.Checkpoint(balance + deposit),
      () => balance,
    ),

  branches(context) {
    const branch = (event) => context.waitFor(event).then(() => act(context, event));
    return Promise.all([branch("a"), branch("b"), act(context, "slow", true)]);
  },
};

/** What a platform does for a function that takes a Request. */
function served(handler) {
  return async (incoming, outgoing) => {
    const { method, headers } = incoming;
    const body = method === "POST" ? Readable.toWeb(incoming) : null;
    const response = await handler(
      new Request("http://function/", { method, headers, body, duplex: "half" }),
    );
    outgoing.writeHead(response.status, [...response.headers]).end(await response.text());
  };
}

console.error = () => undefined;
const workflows = Object.fromEntries(Object.entries(functions).map(([name, fn]) => [`${kind}/${name}/`, fn]));
const handler =
  kind === "node"
    ? workflow.nodeHandler(client, workflows)
    : served(workflow.fetchHandler(client, workflows));
createServer(handler).listen({ fd: 0 });
