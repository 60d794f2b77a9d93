// Registering workflows' functions, and setting their steps' limits. It needs the admin right.
import type { Client } from "../client.js";
import { spellingOf } from "../naming.js";
import { checkOptions, checkedOptions, NONE } from "../options.js";
import { drawId } from "../request.js";
import type { ApiOptions } from "../values.js";

export interface RegisteredFunction {
  prefix: string;
  url: string;
  state: "configured" | "registered" | "overridden" | "paused" | "removed";
  /** This and the rest are missing unless its prefix has versions. */
  version?: string;
  share?: number;
  /** The unfinished ones, if they could be counted. */
  workflows?: number;
}

/**
 * Has the cluster call `url` for the workflows with this prefix. It replaces an earlier registration.
 * Each workflow stays with the `version` that begins it. A new one gets `share` percent of them, or all.
 */
export async function register(
  client: Client,
  prefix: string,
  url: string,
  options: { concurrency?: number; callTimeoutMs?: number; version?: string; share?: number } = {},
): Promise<void> {
  const { concurrency, callTimeoutMs, version, share } = checkedOptions(options, {
    concurrency: true,
    callTimeoutMs: true,
    version: true,
    share: true,
  });
  return await change(client, "PUT", "functions", prefix, {
    url,
    version,
    share,
    concurrency,
    call_timeout: callTimeoutMs && callTimeoutMs / 1000,
  });
}

/** Gives that version so many percent of the new workflows. With 100 it becomes the current one. */
export async function setShare(
  client: Client,
  prefix: string,
  version: string,
  share: number,
  none?: never,
): Promise<void> {
  checkOptions(none, NONE);
  return await change(client, "PUT", "functions", prefix, { version, share });
}

/** Its workflows wait until they have a function again. A version that has any needs `force`. */
export async function unregister(
  client: Client,
  prefix: string,
  options: { version?: string; force?: boolean } = {},
): Promise<void> {
  const { version, force } = checkedOptions(options, { version: true, force: true });
  return await change(client, "DELETE", "functions", prefix, { version, force: force || undefined });
}

export async function functions(client: Client, none?: never): Promise<RegisteredFunction[]> {
  checkOptions(none, NONE);
  const answer = (await client.api("GET", "/v1/functions")) as { functions: RegisteredFunction[] };
  return answer.functions.map(({ prefix, url, state, version, share, workflows }) => ({
    prefix,
    url,
    state,
    version: version ?? undefined,
    share: share ?? undefined,
    workflows: workflows ?? undefined,
  }));
}

export function spelledVersion(version: unknown): string | undefined {
  return version == null ? undefined : spellingOf("a version", version);
}

/** Limits the steps with `limit: name` in the workflows with this prefix, and each `name/KEY` by itself. */
export async function setLimit(
  client: Client,
  prefix: string,
  name: string,
  options: { concurrency?: number; perSecond?: number },
): Promise<void> {
  const { concurrency, perSecond } = checkedOptions(options, { concurrency: true, perSecond: true });
  return await change(client, "PUT", "limits", prefix, { name, concurrency, per_second: perSecond });
}

export async function removeLimit(client: Client, prefix: string, name: string, none?: never): Promise<void> {
  checkOptions(none, NONE);
  return await change(client, "DELETE", "limits", prefix, { name });
}

async function change(
  client: Client,
  method: string,
  kind: string,
  prefix: string,
  more: ApiOptions["parameters"] = {},
): Promise<void> {
  if (typeof prefix !== "string") throw new TypeError("the prefix must be a string");
  await client.api(method, `/v1/${kind}`, {
    parameters: { ...more, prefix: prefix || undefined, version: spelledVersion(more.version) },
    id: drawId(),
  });
}
