// The HTTP handlers that a cluster calls to run workflows.
import type { IncomingMessage, ServerResponse } from "node:http";

import type { Client } from "../client.js";
import { checkOptions, NONE } from "../options.js";
import { type Answer, answerOf } from "./answers.js";
import { closeIfItsServerHas, closeIfServerHas, SIGNATURE, watchServers } from "./closing.js";
import { Functions, MAX_BODY_BYTES } from "./functions.js";
import type { Workflow } from "./rounds.js";

const API_GATEWAYS_TIMEOUT_MS = 29_000;
const WAS_READ = answerOf({
  status: 500,
  text: "the call's body was read before this handler, and not kept",
});
const BROKEN_OFF = answerOf({ status: 400, text: "the call's body broke off" });

/** Platforms and body parsers that read a request first leave its bytes here, or what they made of them. */
type NodeRequest = IncomingMessage & { rawBody?: unknown; body?: unknown };

/**
 * Runs the function with the longest prefix of the workflow's ID, for each call that the cluster signed.
 * It answers on any path. The client's token must read and append the prefixes that the cluster has.
 */
export function fetchHandler(
  client: Client,
  workflows: Record<string, Workflow>,
  none?: never,
): (request: Request) => Promise<Response> {
  checkOptions(none, NONE);
  const functions = new Functions(client, workflows);
  watchServers();
  return async (request) => {
    const body = request.bodyUsed
      ? WAS_READ
      : await collect((request.body ?? []) as AsyncIterable<Uint8Array>);
    const signature = request.headers.get(SIGNATURE) ?? "";
    const { status, headers, text } = Buffer.isBuffer(body)
      ? await functions.answer(request.method, signature, body)
      : body;
    closeIfServerHas(signature);
    return new Response(request.method === "HEAD" ? null : text, { status, headers });
  };
}

/** `fetchHandler` for `node:http`, and for Express and the like. Its promise never rejects. */
export function nodeHandler(
  client: Client,
  workflows: Record<string, Workflow>,
  none?: never,
): (request: IncomingMessage, response: ServerResponse) => Promise<void> {
  checkOptions(none, NONE);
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
      closeIfItsServerHas(request, response);
      response.writeHead(status, { ...headers, "content-length": Buffer.byteLength(text) });
      response.end(text);
    } catch (error) {
      console.error("a call of a workflow could not be answered:", error);
    }
  };
}

/** The parts that matter of the events of a function URL, of API Gateway, and of a load balancer. */
export interface LambdaEvent {
  httpMethod?: string;
  requestContext?: object;
  headers?: Record<string, string | undefined> | null;
  multiValueHeaders?: Record<string, string[] | undefined> | null;
  body?: string | null;
  isBase64Encoded?: boolean;
}

export interface LambdaResult {
  statusCode: number;
  headers?: Record<string, string>;
  multiValueHeaders?: Record<string, string[]>;
  body: string;
  isBase64Encoded: false;
}

/** `fetchHandler` for AWS Lambda, behind a function URL, API Gateway or an Application Load Balancer. */
export function lambdaHandler(
  client: Client,
  workflows: Record<string, Workflow>,
  none?: never,
): (event: LambdaEvent, context?: { getRemainingTimeInMillis?(): number }) => Promise<LambdaResult> {
  checkOptions(none, NONE);
  const functions = new Functions(client, workflows);
  return async (event, context) => {
    const method =
      event.httpMethod ?? (event.requestContext as { http?: { method: string } } | undefined)?.http?.method;
    const given = Object.entries<string | string[] | undefined>(
      event.headers ?? event.multiValueHeaders ?? {},
    );
    const signature = String(given.find(([name]) => name.toLowerCase() === SIGNATURE)?.[1]);
    const call = Buffer.from(event.body ?? "", event.isBase64Encoded ? "base64" : "utf8");
    const leftMs = Math.min(
      context?.getRemainingTimeInMillis?.() ?? Infinity,
      isFromApiGateway(event) ? API_GATEWAYS_TIMEOUT_MS : Infinity,
    );
    const { status, headers, text } = await functions.answer(method, signature, call, leftMs);
    // A load balancer takes headers only in the form in which it has given them.
    const form = event.multiValueHeaders
      ? { multiValueHeaders: Object.fromEntries(Object.entries(headers).map(([name, it]) => [name, [it]])) }
      : { headers };
    return { statusCode: status, body: method === "HEAD" ? "" : text, isBase64Encoded: false, ...form };
  };
}

/** A REST API's event looks like a load balancer's, and an HTTP API's like a function URL's. */
function isFromApiGateway({ httpMethod, requestContext }: LambdaEvent): boolean {
  const { elb, domainName } = (requestContext ?? {}) as { elb?: unknown; domainName?: string };
  return httpMethod ? !elb : !!domainName && !domainName.includes(".lambda-url.");
}

function bodyOf(request: NodeRequest): Buffer | Answer | Promise<Buffer | Answer> {
  if (request.readable && request.rawBody === undefined) return receive(request);
  const body = request.rawBody ?? request.body;
  if (body === undefined) return WAS_READ;
  // The cluster writes JSON as `stringify` does, and the signature shows whether this is the same again.
  return Buffer.from(body instanceof Uint8Array || typeof body === "string" ? body : JSON.stringify(body));
}

/** As `collect`. A Node stream's iterator costs as much as a step. The rest of a call that is too large is dropped. */
function receive(request: IncomingMessage): Promise<Buffer | Answer> {
  return new Promise((resolve) => {
    const chunks: Buffer[] = [];
    let size = 0;
    const finish = (): void => resolve(Buffer.concat(chunks));
    const fail = (): void => resolve(BROKEN_OFF);
    request.on("data", (chunk: Buffer | string) => {
      if (size > MAX_BODY_BYTES) return;
      chunks.push(typeof chunk === "string" ? Buffer.from(chunk) : chunk);
      if ((size += chunk.length) > MAX_BODY_BYTES) finish();
    });
    request
      .on("end", finish)
      .on("error", fail)
      .on("close", () => request.readableEnded || fail())
      .resume();
  });
}

async function collect(stream: AsyncIterable<Uint8Array>): Promise<Buffer | Answer> {
  const chunks: Uint8Array[] = [];
  let size = 0;
  try {
    for await (const chunk of stream) {
      chunks.push(chunk);
      if ((size += chunk.length) > MAX_BODY_BYTES) break;
    }
  } catch {
    return BROKEN_OFF;
  }
  return Buffer.concat(chunks);
}
