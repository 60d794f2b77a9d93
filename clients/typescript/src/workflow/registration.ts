// Telling a running cluster which URL serves which workflows. It needs the admin right.
import type { Client } from "../client.js";
import { drawId } from "../request.js";

/** Has the cluster call `url` for the workflows with this prefix. It replaces an earlier registration. */
export function register(
  client: Client,
  prefix: string,
  url: string,
  { concurrency, callTimeoutMs }: { concurrency?: number; callTimeoutMs?: number } = {},
): Promise<void> {
  return change(client, "PUT", prefix, {
    url,
    concurrency,
    call_timeout: callTimeoutMs && callTimeoutMs / 1000,
  });
}

/** Its workflows wait until they have a function again. */
export function unregister(client: Client, prefix: string): Promise<void> {
  return change(client, "DELETE", prefix);
}

async function change(client: Client, method: string, prefix: string, more = {}): Promise<void> {
  if (typeof prefix !== "string") throw new TypeError("the prefix must be a string");
  await client.api(method, "/v1/functions", {
    parameters: { ...more, prefix: prefix || undefined },
    id: drawId(),
  });
}
