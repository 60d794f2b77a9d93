// Durable workflows: functions that can be killed, run again or run twice at once, and still agree.
// A workflow's ID is a tag, and that tag's records are its history. Values are recorded as JSON.
import type { Client } from "../client.js";
import { drawId } from "../request.js";
import { type Context, Run, valueOf } from "./context.js";
import { encode, History, SIGNAL_PREFIX } from "./history.js";

export { type Context, TerminalError, WaitTimeout } from "./context.js";

/**
 * Starts or resumes the workflow `id`, and gives its result. Every run gets the first run's input.
 * Rejects with the error `trimmed` if any of its history is gone.
 */
export function run<Result, Input = undefined>(
  client: Client,
  id: string,
  workflow: (context: Context, input: Input) => Promise<Result>,
  input?: Input,
): Promise<Result> {
  const context = new Run(new History(client, id));
  return context.complete((firstInput) => workflow(context, firstInput as Input), input) as Promise<Result>;
}

/** Sends an event to a workflow, once for each `id`. That workflow needn't have started. */
export async function signal(
  client: Client,
  workflow: string,
  event: string,
  value?: unknown,
  { id = drawId() } = {},
): Promise<void> {
  await client.append(workflow, encode({ event, value }), { id: SIGNAL_PREFIX + id });
}

/** Waits for the result of a workflow that runs elsewhere. Rejects with its TerminalError, or TimeoutError. */
export async function result<T = unknown>(
  client: Client,
  workflow: string,
  { timeoutMs = Infinity } = {},
): Promise<T> {
  const history = new History(client, workflow);
  if (!(await history.waitUntil(() => history.has("result"), Date.now() + timeoutMs))) {
    throw Object.assign(new Error(`${workflow} didn't finish within ${timeoutMs} ms`), {
      name: "TimeoutError",
    });
  }
  return valueOf(history.content("result")) as T;
}
