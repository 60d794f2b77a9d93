// Finding workflows, and repairing them. The engines do the work.
import type { Client } from "../client.js";
import { inDoubt } from "../errors.js";
import { spellingOf } from "../naming.js";
import { checkOptions, checkedOptions, type Known, NONE } from "../options.js";
import type { ApiOptions } from "../values.js";
import { spelledVersion } from "./registration.js";
import { spelledLabels } from "./starting.js";
import type { Status } from "./status.js";
import { current, replaceIfRestored, withCurrent } from "./successors.js";

const PAGE_ROWS = 200;

export interface Row extends Pick<
  Status,
  "id" | "state" | "labels" | "events" | "children" | "until" | "error" | "step" | "limit" | "version"
> {
  /** When it last did more than fail, in Unix milliseconds. */
  active: number;
  fairKey?: string;
  /** Whether its code doesn't reach a step that may have had its effect. */
  halted: boolean;
  restartedAs?: string;
}

export interface Filters {
  state?: Status["state"] | "halted" | "ended";
  labels?: Record<string, string>;
  idleForMs?: number;
  version?: string;
}

const FILTERS: Known<Filters> = { state: true, labels: true, idleForMs: true, version: true };

type Query = ApiOptions["parameters"];

/** By default those that haven't ended, mostly in the order of their IDs. Ended ones come newest first. */
export async function* list(client: Client, prefix = "", filters: Filters = {}): AsyncGenerator<Row> {
  checkOptions(filters, FILTERS);
  const used = current(client);
  try {
    yield* rows(used, "", queryOf(prefix, filters));
  } catch (error) {
    await replaceIfRestored(client, used, error);
    throw error;
  }
}

/**
 * Has its function called now, whatever its backoff. False if it has ended.
 * With `abandonClaims`, a halted workflow goes on without the steps that its code doesn't reach.
 */
export async function retry(
  client: Client,
  workflow: string,
  options: { abandonClaims?: boolean } = {},
): Promise<boolean> {
  const { abandonClaims = false } = checkedOptions(options, { abandonClaims: true });
  return await withCurrent(client, async (client) => {
    const parameters = { id: workflow, abandon_claims: abandonClaims };
    return ((await client.api("POST", "/v1/workflows/retry", { parameters })) as { retried: boolean })
      .retried;
  });
}

/** Has it refuse further signals, and keep those that it has. False if it has ended. */
export async function closeSignals(client: Client, workflow: string, none?: never): Promise<boolean> {
  checkOptions(none, NONE);
  return await withCurrent(client, async (client) => {
    const parameters = { id: workflow, upto: await client.tail() };
    return ((await client.api("POST", "/v1/workflows/close-signals", { parameters })) as { closed: boolean })
      .closed;
  });
}

/**
 * Continues a failed workflow from a step, as a new one, and gives that one's ID.
 * Without `force`, it is refused if an effect could be repeated.
 */
export async function restart(
  client: Client,
  workflow: string,
  options: { fromStep?: string; newId?: string; force?: boolean } = {},
): Promise<string> {
  const { fromStep, newId, force } = checkedOptions(options, { fromStep: true, newId: true, force: true });
  return await withCurrent(client, async (client) => {
    const parameters = { id: workflow, from_step: fromStep, new_id: newId, force };
    return ((await client.api("POST", "/v1/workflows/restart", { parameters })) as { id: string }).id;
  });
}

/** Retries those that `list` gives, and gives their IDs. */
export async function retryAll(
  client: Client,
  prefix = "",
  options: Filters & { abandonClaims?: boolean; dryRun?: boolean } = {},
): Promise<string[]> {
  const { abandonClaims, dryRun, ...filters } = checkedOptions(options, {
    ...FILTERS,
    abandonClaims: true,
    dryRun: true,
  });
  return await act(client, "/retry-all", prefix, filters, { abandon_claims: abandonClaims, dry_run: dryRun });
}

/** Cancels those that `list` gives, and gives their IDs. It spares those that start meanwhile. */
export async function cancelAll(
  client: Client,
  prefix = "",
  options: Filters & { reason?: string; stopSteps?: boolean; dryRun?: boolean } = {},
): Promise<string[]> {
  const {
    reason = "",
    stopSteps,
    dryRun,
    ...filters
  } = checkedOptions(options, { ...FILTERS, reason: true, stopSteps: true, dryRun: true });
  return await act(client, "/cancel-all", prefix, filters, {
    reason: reason || undefined,
    stop_steps: stopSteps || undefined,
    dry_run: dryRun,
  });
}

/** Has the version `to` of their function serve those that `list` gives, and gives their IDs. */
export async function moveAll(
  client: Client,
  prefix: string,
  options: Filters & { to: string; dryRun?: boolean },
): Promise<string[]> {
  const { to, dryRun, ...filters } = checkedOptions(options, { ...FILTERS, to: true, dryRun: true });
  return await act(client, "/move-all", prefix, filters, { to: spelledVersion(to), dry_run: dryRun });
}

/** Has the version `to` of its function serve it. False if it has that one, or isn't the cluster's to run. */
export async function move(client: Client, workflow: string, to: string, none?: never): Promise<boolean> {
  checkOptions(none, NONE);
  const options = { to: spelledVersion(to) };
  return (await act(client, "/move-all", workflow, {}, options, JSON.stringify([workflow]))).length > 0;
}

function act(
  client: Client,
  action: string,
  prefix: string,
  filters: Filters,
  options: Query,
  body?: string,
): Promise<string[]> {
  return withCurrent(client, async (client) => {
    const query = { ...queryOf(prefix, filters), ...options, upto: await client.tail() };
    const ids: string[] = [];
    try {
      for await (const { id } of rows(client, action, query, body)) ids.push(id);
    } catch (error) {
      throw ids.length > 0 && !options?.dry_run ? inDoubt(error) : error;
    }
    return ids;
  });
}

function queryOf(prefix: string, { state, labels = {}, idleForMs, version }: Filters): Query {
  if (typeof prefix !== "string") throw new TypeError("the prefix must be a string");
  return {
    prefix: prefix || undefined,
    state: state == null ? undefined : spellingOf("`state`", state),
    label: spelledLabels(labels),
    idle_for: idleForMs === undefined ? undefined : idleForMs / 1000,
    version: spelledVersion(version),
    limit: PAGE_ROWS,
  };
}

async function* rows(client: Client, action: string, query: Query, body?: string): AsyncGenerator<Row> {
  let cursor: string | undefined;
  do {
    const answer = client.api(action ? "POST" : "GET", `/v1/workflows${action}`, {
      parameters: { ...query, cursor },
      body,
    });
    const page = (await answer) as { workflows: Record<string, unknown>[]; cursor: string | null };
    for (const { fair_key: fairKey, restarted_as: restartedAs, ...fields } of page.workflows) {
      const given = Object.entries({ ...fields, fairKey, restartedAs }).filter(([, value]) => value !== null);
      yield Object.fromEntries(given) as unknown as Row;
    }
    cursor = page.cursor ?? undefined;
  } while (cursor !== undefined);
}
