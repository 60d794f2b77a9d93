// Durable workflows: functions that can be killed, run again or run twice at once, and still agree.
// A workflow's ID is a tag, and that tag's records are its history. Values are recorded as JSON.
import type { Client } from "../client.js";
import { hasCode } from "../errors.js";
import { drawId } from "../request.js";
import type { Checkpoint } from "./checkpoints.js";
import type { Context } from "./context.js";
import { HistoryMismatch, valueOf } from "./errors.js";
import { type Entry, FORMAT, SIGNAL_PREFIX } from "./history.js";
import { Recorder } from "./recorder.js";
import { checkEvent } from "./replay.js";
import { Run } from "./run.js";
import { outside } from "./scope.js";
import { decode, encode, same } from "./values.js";

export { Checkpoint } from "./checkpoints.js";
export type { CancelOptions, Context } from "./context.js";
export { HistoryMismatch, TerminalError, WaitTimeout } from "./errors.js";

/**
 * Starts or resumes the workflow `id`, and gives its result. Every run gets the first run's input.
 * Rejects with HistoryMismatch if the first run had a `name` and this is not it, and with the error `trimmed`
 * if any of the history is gone. Trims pass over it until the result, unless the first run turns `hold` off.
 */
export async function run<Result, Input = undefined>(
  client: Client,
  id: string,
  workflow: (context: Context, input: Input) => Promise<Result | Checkpoint<Input>>,
  input?: Input,
  { name, hold = true }: { name?: string; hold?: boolean } = {},
): Promise<Result> {
  const recorder = new Recorder(client, id, hold);
  do {
    const firstInput = (await openHistory(recorder, name, input)) as Input;
    if (recorder.history.hasEnded()) continue;
    const context = new Run(recorder);
    // A twin may have gone on, and released this round.
    await outside(() => context.complete(() => workflow(context, firstInput))).catch((error: unknown) =>
      recorder.skipPast(error),
    );
  } while (!recorder.history.get("result"));
  return recordedResult(recorder) as Result;
}

/** Sends an event to a workflow, once for each `id`. That workflow needn't have started. */
export async function signal(
  client: Client,
  workflow: string,
  event: string,
  value?: unknown,
  { id = drawId() } = {},
): Promise<void> {
  const data = Buffer.from(encode({ event: checkEvent(event), value }));
  try {
    await client.append(workflow, data, { id: SIGNAL_PREFIX + id, hold: "ifNew" });
  } catch (error) {
    if (!hasCode(error, "id_reused")) throw error;
    // Another language or release may have spelled the same JSON otherwise.
    const repeated = await client
      .byId(workflow, SIGNAL_PREFIX + id)
      .then((first) => first && same(decode(first.data), decode(data)))
      .catch(() => false);
    if (!repeated) throw error;
  }
}

/** Waits for the result of a workflow that runs elsewhere. Rejects with its error, or TimeoutError. */
export async function result<T = unknown>(
  client: Client,
  workflow: string,
  { timeoutMs = Infinity } = {},
): Promise<T> {
  const [recorder, deadline] = [new Recorder(client, workflow), performance.now() + timeoutMs];
  const finished = (): boolean => recorder.history.get("result") !== undefined;
  while (!finished() && performance.now() < deadline) {
    await recorder.follow(deadline - performance.now()).catch((error: unknown) => recorder.skipPast(error));
    if (recorder.history.get("checkpoint")) await recorder.open();
  }
  if (!finished()) await recorder.open();
  if (finished()) return recordedResult(recorder) as T;
  throw Object.assign(new Error(`${workflow} didn't finish within ${timeoutMs} ms`), {
    name: "TimeoutError",
  });
}

/** Reads the history, or starts it, and gives the first run's input. */
async function openHistory(recorder: Recorder, name: string | undefined, input: unknown): Promise<unknown> {
  if (name !== undefined && typeof name !== "string")
    throw new TypeError("a workflow's name must be a string");
  await recorder.open();
  const { history } = recorder;
  recorder.put("input", { value: input, workflow_format: FORMAT, name: name || undefined });
  await recorder.flush();
  const entry = history.get("input");
  const first = (entry ? history.content(entry) : {}) as { name?: string; value?: unknown };
  if ((first.name ?? name) === name) {
    await recorder.releaseEarlierRounds();
    return first.value;
  }
  const mine = name === undefined ? "one without a name" : `'${name}'`;
  throw new HistoryMismatch(`${history.tag} belongs to the workflow '${first.name}', not to ${mine}`);
}

function recordedResult({ history }: Recorder): unknown {
  return valueOf(history.content(history.get("result") as Entry));
}
