// The HTTP handlers that a cluster calls to run workflows.
import type { IncomingMessage, ServerResponse } from "node:http";

import type { Client } from "../client.js";
import { type Answer, answerOf, Functions, MAX_BODY_BYTES } from "./functions.js";
import type { Workflow } from "./rounds.js";

const SIGNATURE = "metalog-signature";
const WAS_READ = answerOf(500, "the call's body was read before this handler, and not kept");
const BROKEN_OFF = answerOf(400, "the call's body broke off");

/** Platforms and body parsers that read a request first leave its bytes here, or what they made of them. */
type NodeRequest = IncomingMessage & { rawBody?: unknown; body?: unknown };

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
    const body = request.bodyUsed
      ? WAS_READ
      : await collect((request.body ?? []) as AsyncIterable<Uint8Array>);
    const signature = request.headers.get(SIGNATURE) ?? "";
    const { status, headers, text } = Buffer.isBuffer(body)
      ? await functions.answer(request.method, signature, body)
      : body;
    return new Response(request.method === "HEAD" ? null : text, { status, headers });
  };
}

/** `fetchHandler` for `node:http`, and for Express and the like. Its promise never rejects. */
export function nodeHandler(
  client: Client,
  workflows: Record<string, Workflow>,
): (request: IncomingMessage, response: ServerResponse) => Promise<void> {
  const functions = new Functions(client, workflows);
  return async (request, response) => {
    try {
      const body = await bodyOf(request);
      const signature = String(request.headers[SIGNATURE]);
      const { status, headers, text } = Buffer.isBuffer(body)
        ? await functions.answer(request.method, signature, body)
        : body;
      // A time limit around this handler may have answered. The cluster goes by the log anyway.
      if (response.headersSent) return;
      response.writeHead(status, { ...headers, "content-length": Buffer.byteLength(text) });
      response.end(text);
    } catch (error) {
      console.error("a call of a workflow could not be answered:", error);
    }
  };
}

async function bodyOf(request: NodeRequest): Promise<Buffer | Answer> {
  if (request.readable && request.rawBody === undefined) {
    // What is left of a call that is too large must not take the connection, and the answer, with it.
    return await collect(request.iterator({ destroyOnReturn: false })).finally(() => request.resume());
  }
  const body = request.rawBody ?? request.body;
  if (body === undefined) return WAS_READ;
  // The cluster writes JSON as `stringify` does, and the signature shows whether this is the same again.
  return Buffer.from(body instanceof Uint8Array || typeof body === "string" ? body : JSON.stringify(body));
}

async function collect(stream: AsyncIterable<Uint8Array | string>): Promise<Buffer | Answer> {
  const chunks: Uint8Array[] = [];
  let size = 0;
  try {
    for await (const chunk of stream) {
      chunks.push(typeof chunk === "string" ? Buffer.from(chunk) : chunk);
      if ((size += chunk.length) > MAX_BODY_BYTES) break;
    }
  } catch {
    return BROKEN_OFF;
  }
  return Buffer.concat(chunks);
}
