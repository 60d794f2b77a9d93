// Checkpoints divide a workflow's history into rounds, so that the earlier ones can go.
import type { Client } from "../client.js";
import { hasCode } from "../errors.js";
import { asCheckpoint, type Entry } from "./entries.js";

/** A workflow returns this to be called afresh with `state` as its input, and to drop its history. */
export class Checkpoint<State = unknown> {
  /** It keeps TypeScript from taking a result that has a `state` for a checkpoint. */
  declare private readonly brand: never;

  constructor(readonly state: State) {}
}

/** The newest one. A twin may write another during a search, and release the one that it was near. */
export async function findCheckpoint(client: Client, tag: string): Promise<Entry | undefined> {
  return (await search(client, tag)) ?? search(client, tag);
}

/** Whether one has come since that record, or records have been lost among which one may have been. */
export async function mayHaveCheckpoint(client: Client, tag: string, after: bigint): Promise<boolean> {
  try {
    for await (const record of client.records(tag, { after })) if (asCheckpoint(record, tag)) return true;
    return false;
  } catch (error) {
    if (hasCode(error, "trimmed")) return true;
    throw error;
  }
}

/** A page that reaches a trimmed record fails whole, so pages shrink toward it. */
async function search(client: Client, tag: string): Promise<Entry | undefined> {
  let upto: bigint | undefined;
  for (let limit = 64; limit >= 1;) {
    try {
      const page = await client.read(tag, { upto, limit, backward: true });
      const found = page.records.find((it) => asCheckpoint(it, tag));
      if (found || !page.more) return found;
      [upto, limit] = [page.next, Math.min(2 * limit, 4096)];
    } catch (error) {
      if (!hasCode(error, "trimmed")) throw error;
      limit /= 2;
    }
  }
  return undefined;
}
