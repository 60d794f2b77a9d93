// The HTTP handlers that a cluster calls to run workflows.
import type { IncomingMessage, ServerResponse } from "node:http";

import type { Client } from "../client.js";
import { type Answer, answerOf, Functions, MAX_BODY_BYTES } from "./functions.js";
import type { Workflow } from "./rounds.js";

const SIGNATURE = "metalog-signature";

/**
 * Runs the function with the longest prefix of the workflow's ID, for each call that the cluster signed.
 * It answers on any path. The client's token must read and append the prefixes that the cluster has.
 */
export function fetchHandler(
  client: Client,
  workflows: Record<string, Workflow>,
): (request: Request) => Promise<Response> {
  const functions = new Functions(client, workflows);
  return async (request) => {
    const chunks: Uint8Array[] = [];
    let size = 0;
    for await (const chunk of (request.body ?? []) as AsyncIterable<Uint8Array>) {
      chunks.push(chunk);
      if ((size += chunk.length) > MAX_BODY_BYTES) break;
    }
    const signature = request.headers.get(SIGNATURE) ?? "";
    const { status, headers, text } = await functions.answer(
      request.method,
      signature,
      Buffer.concat(chunks),
    );
    return new Response(text, { status, headers });
  };
}

/** `fetchHandler` for `node:http`, and for Express and the like. */
export function nodeHandler(
  client: Client,
  workflows: Record<string, Workflow>,
): (request: IncomingMessage, response: ServerResponse) => void {
  const functions = new Functions(client, workflows);
  return (request, response) => {
    const send = ({ status, headers, text }: Answer): void => {
      response.writeHead(status, { ...headers, "content-length": Buffer.byteLength(text) }).end(text);
    };
    if (request.readableEnded) {
      return send(answerOf(500, "the call's body was read already: put this handler before any body parser"));
    }
    const chunks: Buffer[] = [];
    let size = 0;
    request.on("data", (chunk: Buffer) => {
      if (size <= MAX_BODY_BYTES) chunks.push(chunk);
      size += chunk.length;
    });
    request.on("end", () => {
      const signature = String(request.headers[SIGNATURE]);
      void functions.answer(request.method, signature, Buffer.concat(chunks)).then(send);
    });
  };
}
