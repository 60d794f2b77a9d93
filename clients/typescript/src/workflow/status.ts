// What has become of a workflow, as the engine sums up its records.
import type { Client } from "../client.js";
import { hasCode } from "../errors.js";
import { checkOptions, NONE } from "../options.js";
import type { UntakenSignal } from "./inbox.js";
import { mayHaveInput } from "./starting.js";
import { current, replaceIfRestored, withCurrent } from "./successors.js";
import type { Content } from "./values.js";

const READS_AT_ONCE = 64;
const FIELDS = [
  "id",
  "state",
  "steps",
  "events",
  "children",
  "until",
  "limit",
  "error",
  "step",
  "labels",
  "untaken",
  "cancelled",
  "version",
];

export interface Status {
  id: string;
  state: "running" | "waiting" | "retrying" | "completed" | "failed" | "cancelled";
  /** After a checkpoint, its state. */
  input: unknown;
  /** The names of the recorded ones. */
  steps: string[];
  /** Those that it is waiting for. */
  events: string[];
  /** The first of those that it waits for. */
  children: string[];
  /** When its first timer ends, in Unix milliseconds by the log's clock. */
  until?: number;
  /** The one that it waits for. */
  limit?: string;
  /** Why it failed, or else why its last run did, if none has succeeded since. */
  error?: string;
  /** The one that raised that error. */
  step?: string;
  labels: Record<string, string>;
  result?: unknown;
  /** Once it has ended: the oldest signals that it accepted and never took. */
  untaken: UntakenSignal[];
  untakenCount: number;
  cancelled: boolean;
  /** They have been called and have no outcome, so a cancel waits for them. */
  pendingSteps: string[];
  signalsClosed: boolean;
  /** That of the function which serves it. */
  version?: string;
}

/** Undefined if the workflow hasn't begun. */
export async function show(client: Client, workflow: string, none?: never): Promise<Status | undefined> {
  checkOptions(none, NONE);
  return await withCurrent(client, async (client) => {
    // The engine refuses an ID that has no records as it refuses a bad call.
    if (!(await client.latest(workflow ?? ""))) return undefined;
    const shown = (await client.api("GET", "/v1/workflows/show", {
      parameters: { id: workflow },
    })) as Content;
    return shown.state === "unstarted" ? undefined : statusOf(shown);
  });
}

/** The workflows with this prefix that haven't ended, in no useful order. It reads each one's history. */
export async function* unfinished(client: Client, prefix = "", none?: never): AsyncGenerator<Status> {
  checkOptions(none, NONE);
  const [used, tags] = [current(client), [] as string[]];
  const take = async (): Promise<Status[]> =>
    (await Promise.all(tags.splice(0).map((tag) => ifUnfinished(used, tag)))).flat();
  try {
    // A workflow holds its tag until it ends, so the held tags are the candidates.
    for await (const { tag } of used.held(prefix)) if (tags.push(tag) === READS_AT_ONCE) yield* await take();
    yield* await take();
  } catch (error) {
    await replaceIfRestored(client, used, error);
    throw error;
  }
}

async function ifUnfinished(client: Client, tag: string): Promise<Status[]> {
  try {
    const status = (await mayHaveInput(client, tag)) && (await show(client, tag));
    return status && ["running", "waiting", "retrying"].includes(status.state) ? [status] : [];
  } catch (error) {
    if (hasCode(error, "trimmed")) return [];
    throw error;
  }
}

function statusOf(shown: Content): Status {
  const {
    input,
    result,
    untaken_count: untakenCount,
    pending_steps: pendingSteps,
    signals_closed: signalsClosed,
  } = shown;
  const given = FIELDS.filter((name) => shown[name] !== null).map((name) => [name, shown[name]]);
  return {
    ...Object.fromEntries(given),
    input,
    untakenCount,
    pendingSteps,
    signalsClosed,
    ...(shown.state === "completed" && { result }),
  } as Status;
}
