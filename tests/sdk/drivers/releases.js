// Serves every release of some workflows, each at the path /N, on the socket that is its input.
import { createServer } from "node:http";
import { setTimeout } from "node:timers/promises";

import { Client, workflow } from "metalog";

const client = new Client({ timeoutMs: 60e3 });

function book(context, step, what, options) {
  return context.step(
    step,
    async (key) => void (await client.append(`bank/${context.id}`, what, { id: key, hold: true })),
    options,
  );
}

function workflowsOf(release) {
  return {
    /** No other release fits its history. */
    async "shop/renamed/"(context) {
      await book(context, `charge ${release}`, `charge ${release}`);
      await context.waitFor("go");
      await book(context, `ship ${release}`, `ship ${release}`);
      return release;
    },

    /** Every release does. */
    async "shop/alike/"(context, failsIn) {
      await book(context, "charge", `charge ${release}`);
      await context.waitFor("go");
      await context.step("check", () => {
        if (release === failsIn) throw new workflow.TerminalError("refused");
      });
      await book(context, "ship", `ship ${release}`);
      return release;
    },

    /** Each release adds a fee. */
    async "shop/patched/"(context) {
      await book(context, "charge", "charge");
      for (let fee = 2; fee <= release; fee++)
        if (context.patched(`fee ${fee}`)) await book(context, `fee ${fee}`, `fee ${fee}`);
      await context.waitFor("go");
      await book(context, "ship", "ship");
      return release;
    },

    async "shop/limited/"(context) {
      for (const what of ["label", "pickup"]) await book(context, what, what, { limit: "dhl" });
    },

    /** From the third release on, it needs no approval. */
    async "shop/approved/"(context) {
      await book(context, "ask", "ask");
      if (release <= 2) await context.waitFor("go");
      await book(context, "pay", `pay ${release}`);
      return release;
    },

    /** It gives the release of the round that follows a long step. */
    async "shop/slow/"(context, isLater) {
      if (isLater) return release;
      await book(context, "open", "open");
      await context.step("linger", async () => {
        await client.read(`gate/${context.id}`, { waitMs: 600e3 });
        await setTimeout(2000);
      });
      return new workflow.Checkpoint(true);
    },

    /** It lists the release of each of its rounds. */
    async "shop/ledger/"(context, earlier) {
      await book(context, `open ${release}`, `open ${release}`);
      const releases = [...earlier, release];
      return (await context.waitFor("go")) ? new workflow.Checkpoint(releases) : releases;
    },
  };
}

console.error = () => undefined;
const handlers = [];
createServer((request, response) => {
  const release = Number(request.url.slice(1));
  (handlers[release] ??= workflow.nodeHandler(client, workflowsOf(release)))(request, response);
}).listen({ fd: 0 });
