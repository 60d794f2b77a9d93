// A client's options, checked once.
import { X509Certificate } from "node:crypto";
import { readFileSync } from "node:fs";

import { invalid } from "./errors.js";
import { checkedMs } from "./request.js";
import type { ClientOptions } from "./values.js";

export interface Endpoint {
  name: string;
  address: { host: string; port: number } | { path: string };
  /** For TLS, the only authority that is trusted. */
  ca?: Buffer;
}

export interface Settings extends Required<Omit<ClientOptions, "endpoints" | "caFile">> {
  endpoints: Endpoint[];
}

export function settingsOf(options: ClientOptions): Settings {
  const { env } = process;
  const { endpoints = env.METALOG_ENDPOINT ?? "", caFile = env.METALOG_CA } = options;
  const names = typeof endpoints === "string" ? (endpoints.match(/[^,]+/g) ?? []) : endpoints;
  if (names.length === 0) throw invalid("no endpoint was given, and METALOG_ENDPOINT names none");
  return {
    endpoints: names.map((name) => parseEndpoint(name.trim(), caFile)),
    token: (options.token ?? env.METALOG_TOKEN ?? "").trim(),
    timeoutMs: checkedMs("timeoutMs", options.timeoutMs ?? 10_000),
    silenceLimitMs: Math.max(checkedMs("silenceLimitMs", options.silenceLimitMs ?? 1000), 2),
    retry: options.retry ?? true,
    maxPending: options.maxPending ?? 200_000,
    maxPendingBytes: options.maxPendingBytes ?? 256 << 20,
  };
}

function parseEndpoint(name: string, caFile: string | undefined): Endpoint {
  const path = /^unix:([^\0]+)$/.exec(name)?.[1];
  if (path) return { name, address: { path } };
  const [, tls, bracketed, plain, digits] =
    /^(tls:\/\/)?(?:\[([\w:.%]+)\]|([\w.-]+)):(\d+)$/.exec(name) ?? [];
  const host = bracketed ?? plain;
  const port = Number(digits);
  if (!host || port === 0 || port > 65535) {
    throw invalid(`the endpoint '${name}' is not host:port, tls://host:port or unix:PATH`);
  }
  return { name, address: { host, port }, ca: tls ? loadTrust(caFile) : undefined };
}

function loadTrust(caFile: string | undefined): Buffer {
  if (!caFile) throw invalid("a tls:// endpoint needs the cluster's CA file");
  try {
    const pem = readFileSync(caFile);
    new X509Certificate(pem);
    return pem;
  } catch (error) {
    throw invalid(`cannot load the CA file ${caFile}: ${String(error)}`);
  }
}
