// Gets a signal past a receiver of format 2 or 3, which drops every ID that its checkpoint lists.
//
// A workflow whose ID is used again sends such IDs. So its signal goes twice in one batch. All receivers
// drop the first, whose own ID keeps twins from sending it too, and take the second, whose ID is random.
import type { Client } from "../client.js";
import { hasCode } from "../errors.js";
import { drawId } from "../request.js";
import type { Appended } from "../values.js";
import { findCheckpoint } from "./checkpoints.js";
import { fieldsOf, SIGNAL_PREFIX } from "./entries.js";
import { headOf, RESENT } from "./signal-ids.js";
import { decode, encode } from "./values.js";

const MAX_CONFLICTS = 4;
/** Two of these fit in a batch. */
const MAX_BYTES = 1_000_000;

export type Outgoing = { id: string; data: Buffer; also?: string[] };

/** Appends the entries, or only the first. */
export async function send(
  client: Client,
  tag: string,
  entries: Outgoing[],
  append: (entries: Outgoing[], ifLast?: bigint) => Promise<Appended>,
): Promise<Appended> {
  for (let conflicts = 0; conflicts < MAX_CONFLICTS; conflicts++) {
    const { last, heads } = (await listedBy(client, tag)) ?? {};
    const listed = entries.find((it) => heads?.has(headOf(tag, it.id)) && it.data.length <= MAX_BYTES);
    if (!listed) break;
    try {
      // A later checkpoint may no longer list it, and such a receiver would then take both.
      return await append(listed === entries[0] ? twice(listed) : entries.slice(0, 1), last);
    } catch (error) {
      if (!hasCode(error, "conflict")) throw error;
    }
  }
  return append(entries);
}

function twice(signal: Outgoing): Outgoing[] {
  const marked = Buffer.from(encode({ ...decode(signal.data), [RESENT]: null }));
  return [
    { ...signal, data: marked },
    { id: SIGNAL_PREFIX + drawId(), data: signal.data },
  ];
}

/** The receiver's last record, and the IDs that its checkpoint lists, if the log may have freed any. */
async function listedBy(
  client: Client,
  tag: string,
): Promise<{ last: bigint; heads: Set<unknown> } | undefined> {
  try {
    if (!(await hasLostRecords(client, tag))) return undefined;
    const last = await client.latest(tag);
    const checkpoint = await findCheckpoint(client, tag);
    const heads = checkpoint && fieldsOf(checkpoint).signals;
    return last && Array.isArray(heads) ? { last: last.seq, heads: new Set(heads) } : undefined;
  } catch (error) {
    if (hasCode(error, "forbidden") || hasCode(error, "trimmed")) return undefined;
    throw error;
  }
}

async function hasLostRecords(client: Client, tag: string): Promise<boolean> {
  try {
    await client.read(tag, { limit: 1 });
    return false;
  } catch (error) {
    if (hasCode(error, "trimmed")) return true;
    throw error;
  }
}
