// Registering workflows' functions, and setting their steps' limits. It needs the admin right.
import type { Client } from "../client.js";
import { drawId } from "../request.js";

/** Has the cluster call `url` for the workflows with this prefix. It replaces an earlier registration. */
export function register(
  client: Client,
  prefix: string,
  url: string,
  { concurrency, callTimeoutMs }: { concurrency?: number; callTimeoutMs?: number } = {},
): Promise<void> {
  return change(client, "PUT", "functions", prefix, {
    url,
    concurrency,
    call_timeout: callTimeoutMs && callTimeoutMs / 1000,
  });
}

/** Its workflows wait until they have a function again. */
export function unregister(client: Client, prefix: string): Promise<void> {
  return change(client, "DELETE", "functions", prefix);
}

/** Limits the steps with `limit: name` in the workflows with this prefix, and each `name/KEY` by itself. */
export function setLimit(
  client: Client,
  prefix: string,
  name: string,
  { concurrency, perSecond }: { concurrency?: number; perSecond?: number },
): Promise<void> {
  return change(client, "PUT", "limits", prefix, { name, concurrency, per_second: perSecond });
}

export function removeLimit(client: Client, prefix: string, name: string): Promise<void> {
  return change(client, "DELETE", "limits", prefix, { name });
}

async function change(
  client: Client,
  method: string,
  kind: string,
  prefix: string,
  more = {},
): Promise<void> {
  if (typeof prefix !== "string") throw new TypeError("the prefix must be a string");
  await client.api(method, `/v1/${kind}`, {
    parameters: { ...more, prefix: prefix || undefined },
    id: drawId(),
  });
}
