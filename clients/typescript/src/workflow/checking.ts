// Replays the unfinished workflows against new code. It calls no step, and writes nothing.
import type { Client } from "../client.js";
import { MetalogError } from "../errors.js";
import { checkedOptions } from "../options.js";
import { summaryOf } from "./causes.js";
import { Replayed } from "./errors.js";
import { list } from "./listing.js";
import { Recorder } from "./recorder.js";
import { checkServedName, runRounds, type Workflow } from "./rounds.js";
import { outside } from "./scope.js";
import { withCurrent } from "./successors.js";

const AT_ONCE = 32;

export interface Misfit {
  id: string;
  error: string;
}

/** The unfinished workflows with this prefix, and perhaps that version, which this function doesn't fit. */
export async function check(
  client: Client,
  prefix: string,
  workflow: Workflow,
  options: { version?: string } = {},
): Promise<Misfit[]> {
  const { version } = checkedOptions(options, { version: true });
  return await withCurrent(client, async (client) => {
    if (typeof workflow !== "function") throw new TypeError("the workflow must be a function");
    const [misfits, ids]: [Misfit[], string[]] = [[], []];
    const checkSome = async (): Promise<unknown> =>
      misfits.push(...(await Promise.all(ids.splice(0).map((id) => misfitsOf(client, id, workflow)))).flat());
    for await (const { id } of list(client, prefix, { version }))
      if (ids.push(id) === AT_ONCE) await checkSome();
    await checkSome();
    return misfits;
  });
}

export async function misfitsOf(client: Client, id: string, workflow: Workflow): Promise<Misfit[]> {
  const recorder = Object.assign(new Recorder(client, id), { isDry: true });
  try {
    if (!(await recorder.openIfKept())) return [];
    checkServedName(recorder.history, workflow);
    await outside(() => runRounds(recorder, workflow));
    return [];
  } catch (error) {
    if (error instanceof Replayed) {
      const [event] = error.missedEvents;
      return event === undefined
        ? []
        : [{ id, error: `it has waited for '${event}', and this code doesn't get to that wait` }];
    }
    if (error instanceof MetalogError && error.code === "trimmed") return [];
    if (error instanceof MetalogError && error.code !== "invalid" && error.code !== "too_large") throw error;
    return [{ id, error: summaryOf(error) }];
  }
}
