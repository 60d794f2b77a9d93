// A Node server that has been closed goes on serving its busy connections, and under load the cluster would keep
// them busy until the process is killed. So the answers of such a server end their connections.
import { subscribe } from "node:diagnostics_channel";
import type { IncomingMessage, Server, ServerResponse } from "node:http";

import { ChurningMap } from "../churning-map.js";

export const SIGNATURE = "metalog-signature";

/** The calls that this process's HTTP/1 servers have yet to answer, by signature. */
const open = new ChurningMap<string, { server: Server; response: ServerResponse }>();
let isWatching = false;

/** A framework gives its handlers no server, but Node announces each request. */
export function watchServers(): void {
  if (isWatching) return;
  isWatching = true;
  subscribe("http.server.request.start", (message) => {
    const call = message as { request: IncomingMessage; response: ServerResponse; server: Server };
    const signature = call.request.headers[SIGNATURE];
    if (typeof signature !== "string") return;
    open.set(signature, call);
    call.response.once("close", () => open.delete(signature));
  });
}

/** Call it just before the answer. */
export function closeIfServerHas(signature: string): void {
  const call = open.get(signature);
  if (call) closeUnlessListening(call.server, call.response);
}

/** The same, for a handler that has the request. */
export function closeIfItsServerHas(request: IncomingMessage, response: ServerResponse): void {
  const server = (request.socket as { server?: Server } | undefined)?.server;
  if (server && request.httpVersionMajor === 1) closeUnlessListening(server, response);
}

function closeUnlessListening(server: Server, response: ServerResponse): void {
  if (!server.listening && !response.headersSent) response.setHeader("connection", "close");
}
