// A client's options, checked once.
import { X509Certificate } from "node:crypto";
import { readFileSync } from "node:fs";

import { invalid } from "./errors.js";
import { checkedMs } from "./request.js";
import type { ClientOptions } from "./values.js";

export const DEFAULT_TIMEOUT_MS = 10_000;

export interface Endpoint {
  name: string;
  address: { host: string; port: number } | { path: string };
  /** For TLS, the only authority that is trusted. */
  ca?: Buffer;
}

export interface Settings extends Required<Omit<ClientOptions, "endpoints" | "caFile">> {
  endpoints: Endpoint[];
}

/** What editors and web pages put round a value: blanks, line ends, no-break and zero-width spaces, and a BOM. */
const PADDING = /^[ \t\r\n\v\f\u00a0\u200b\ufeff]+|[ \t\r\n\v\f\u00a0\u200b\ufeff]+$/g;
const MAX_SOCKET_PATH_BYTES = 107;
const CAUSES: [RegExp, string][] = [
  [/[^ -~]/, ": it has a character that is invisible or isn't ASCII"],
  [/["']/, ": it has quotes"],
  [/[ ;,]/, ": separate endpoints with commas, or give each as an item of the list"],
  [/^https?:\/\//, ": give the engine's own address, not its HTTP URL"],
  [/^(tls:\/\/)?([^[/:]*:){2}[^[/]*$/, ": put an IPv6 address in brackets"],
];

export function settingsOf(options: ClientOptions): Settings {
  const { env } = process;
  const { endpoints = env.METALOG_ENDPOINT ?? "", caFile = env.METALOG_CA } = options;
  const items = typeof endpoints === "string" ? endpoints.split(",") : endpoints;
  const names = items.join("\n").split("\n").map(unpadded).filter(Boolean);
  if (names.length === 0) throw invalid("no endpoint was given, and METALOG_ENDPOINT names none");
  return {
    endpoints: names.map((name) => parseEndpoint(name, unpadded(caFile ?? ""))),
    token: unpadded(options.token ?? env.METALOG_TOKEN ?? ""),
    timeoutMs: checkedMs("timeoutMs", options.timeoutMs ?? DEFAULT_TIMEOUT_MS),
    silenceLimitMs: Math.max(checkedMs("silenceLimitMs", options.silenceLimitMs ?? 1000), 2),
    retry: options.retry ?? true,
    maxPending: options.maxPending ?? 200_000,
    maxPendingBytes: options.maxPendingBytes ?? 256 << 20,
  };
}

function unpadded(pasted: string): string {
  return pasted.replace(PADDING, "");
}

function parseEndpoint(name: string, caFile: string): Endpoint {
  const path = /^unix:([^\0]+)$/.exec(name)?.[1];
  if (path && Buffer.byteLength(path) > MAX_SOCKET_PATH_BYTES) {
    throw invalid(`the socket path of '${name}' has more than ${MAX_SOCKET_PATH_BYTES} bytes`);
  }
  if (path) return { name, address: { path } };
  const [, tls, bracketed, plain, digits] =
    /^(tls:\/\/)?(?:\[([\w:.%-]+)\]|([\w.-]+)):(\d+)$/.exec(name) ?? [];
  const host = bracketed ?? plain;
  const port = Number(digits);
  if (!host || port === 0 || port > 65535) {
    const cause = CAUSES.find(([pattern]) => pattern.test(name))?.[1] ?? "";
    throw invalid(`the endpoint '${name}' is not host:port, tls://host:port or unix:PATH${cause}`);
  }
  return { name, address: { host, port }, ca: tls ? loadTrust(caFile) : undefined };
}

function loadTrust(caFile: string): Buffer {
  if (!caFile) throw invalid("a tls:// endpoint needs the cluster's CA file");
  try {
    const pem = readFileSync(caFile);
    new X509Certificate(pem);
    return pem;
  } catch (error) {
    throw invalid(`cannot load the CA file ${caFile}: ${String(error)}`);
  }
}
