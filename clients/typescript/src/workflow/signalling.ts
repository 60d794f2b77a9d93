// Sends a workflow a signal or a cancel that no sender's history has.
import type { Client } from "../client.js";
import { hasCode } from "../errors.js";
import { SIGNAL_PREFIX } from "./entries.js";
import { decode, encode, same } from "./values.js";

export function checkEvent(event: string): string {
  if (typeof event === "string") return event;
  throw new TypeError(`an event's name must be a string, not ${String(event)}`);
}

/** As a step's function. An earlier call may have sent another value. */
export function sendOnce(
  client: Client,
  workflow: string,
  event: string,
  value: unknown,
  key: string,
): Promise<boolean> {
  return sendSignal(client, workflow, event, value, `undo/${key}`).catch((error: unknown) => {
    if (hasCode(error, "id_reused")) return true;
    throw error;
  });
}

export async function sendSignal(
  client: Client,
  workflow: string,
  event: string,
  value: unknown,
  id: string,
): Promise<boolean> {
  const data = Buffer.from(encode({ event: checkEvent(event), value }));
  try {
    return await appendNote(client, workflow, SIGNAL_PREFIX + id, data);
  } catch (error) {
    if (!hasCode(error, "id_reused")) throw error;
    // Another language or release may have spelled the same JSON otherwise.
    const repeated = await client
      .byId(workflow, SIGNAL_PREFIX + id)
      .then((first) => first && same(decode(first.data), decode(data)))
      .catch(() => false);
    if (!repeated) throw error;
    return true;
  }
}

/** False if it comes too late. */
export async function appendNote(
  client: Client,
  workflow: string,
  id: string,
  data: Buffer | string,
): Promise<boolean> {
  try {
    await client.append(workflow, data, { id, hold: "ifNew" });
    return true;
  } catch (error) {
    if (hasCode(error, "ended")) return false;
    if (isRepeat(error)) return true;
    throw error;
  }
}

/** Whether an append was refused since a record that has gone had its ID. */
export function isRepeat(error: unknown): boolean {
  return hasCode(error, "trimmed") && !error.retry && error.outcome === "not_applied";
}
