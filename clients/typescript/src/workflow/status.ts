// What has become of a workflow, by its records.
import type { Client } from "../client.js";
import { hasCode } from "../errors.js";
import { type Entry, FAILURE_PREFIX, fieldsOf, isNote, type JsonSeq, SUSPEND_PREFIX } from "./entries.js";
import { Cancelled, HistoryMismatch } from "./errors.js";
import type { History } from "./history.js";
import type { Listing, UntakenSignal } from "./inbox.js";
import { Reader } from "./reader.js";
import { isWorkflows, mayHaveInput } from "./starting.js";
import { current, replaceIfRestored, withCurrent } from "./successors.js";

const READS_AT_ONCE = 64;

export interface Status {
  id: string;
  state: "running" | "waiting" | "retrying" | "completed" | "failed" | "cancelled";
  /** After a checkpoint, its state. */
  input: unknown;
  /** The names of the recorded ones. */
  steps: string[];
  /** Those that it is waiting for. */
  events: string[];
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
}

/** Undefined if the workflow hasn't begun. */
export function show(client: Client, workflow: string): Promise<Status | undefined> {
  return withCurrent(client, async (client) => {
    const reader = new Reader(client, workflow);
    await reader.open();
    return isWorkflows(reader.history) ? fold(reader.history) : undefined;
  });
}

/** The workflows with this prefix that haven't ended, in no useful order. It reads each one's history. */
export async function* unfinished(client: Client, prefix = ""): AsyncGenerator<Status> {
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
    if (hasCode(error, "trimmed") || error instanceof HistoryMismatch) return [];
    throw error;
  }
}

function fold(history: History): Status {
  const own = history.entries.filter(({ tag }) => tag === history.tag);
  const steps = own.filter(({ id }) => id.startsWith("step/")).map(({ id }) => id.slice("step/".length));
  const status: Status = {
    id: history.tag,
    state: "running",
    input: history.start.value,
    labels: (history.start.labels ?? {}) as Status["labels"],
    steps,
    events: [],
    untaken: [],
    untakenCount: 0,
  };
  const result = history.get("result");
  if (result) {
    Object.assign(status, untakenOf(history, result));
    const { error, classes, value, step } = history.content(result) as Recorded;
    if (error === undefined) return { ...status, state: "completed", result: value };
    return { ...status, state: classes?.includes(Cancelled.name) ? "cancelled" : "failed", error, step };
  }
  const notes = own.filter(({ id }) => isNote(id));
  const [last, failure] = [notes.at(-1), notes.filter(({ id }) => id.startsWith(FAILURE_PREFIX)).at(-1)];
  // A suspension shows that a run has got past the failures before it.
  if (failure && failure.seq > (history.suspension?.seq ?? 0n))
    ({ error: status.error, step: status.step } = history.content(failure) as Recorded);
  if (!last?.id.startsWith(SUSPEND_PREFIX))
    return failure && failure === last ? { ...status, state: "retrying" } : status;
  const { events = [], until, limit } = history.content(last) as Partial<Status>;
  return { ...status, state: "waiting", events, until, ...(limit && { limit }) };
}

function untakenOf(history: History, result: Entry): Partial<Status> {
  const record = history.get("untaken");
  if (!record || !("seen" in fieldsOf(record))) return {};
  const known = history.content(record) as Listing & { seen: JsonSeq };
  const later = history.inbox?.listing(known.seen, result.seq) ?? { count: 0, signals: [] };
  return { untaken: [...known.signals, ...later.signals], untakenCount: known.count + later.count };
}

type Recorded = { value?: unknown; error?: string; step?: string; classes?: string[] };
