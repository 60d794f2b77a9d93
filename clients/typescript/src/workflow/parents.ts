// Whether to believe what a child's history says of its parent.
//
// Whoever may start a workflow writes its input, and the handler may have wider rights than that client.
import { hasCode } from "../errors.js";
import { keyOf, START, textOf, warn } from "./entries.js";
import { HistoryMismatch } from "./errors.js";
import type { Parent } from "./history.js";
import { Reader } from "./reader.js";

export const CHILD_PREFIX = "workflow/child/";
/** Formats up to 3 didn't say in which round the parent was. */
const SEARCHED_ROUNDS = 1 << 18;

export async function parentOf(reader: Reader): Promise<Parent | undefined> {
  const { tag, start } = reader.history;
  const { id, note } = start.parent as Record<keyof Parent, unknown>;
  const isSound = typeof id === "string" && typeof note === "string" && note.startsWith(CHILD_PREFIX);
  if (isSound && (await hasStarted(reader, start.parent as Parent))) return start.parent;
  warn(tag, "names a parent that doesn't await it");
  return undefined;
}

/** Only a client that may append to the parent can have given the start that tag. */
async function hasStarted({ client, history }: Reader, parent: Parent): Promise<boolean> {
  if (history.round === 0) return history.get(START)?.also?.includes(parent.id) ?? false;
  // A checkpoint has released the start, but the parent keeps it for as long as it waits.
  const parents = new Reader(client, parent.id);
  try {
    const start = (await parents.openIfKept()) && parents.history.get(START, history.tag);
    return !!start && textOf(start, "nonce") === parent.note.slice(CHILD_PREFIX.length);
  } catch (error) {
    if (hasCode(error, "invalid") || hasCode(error, "too_large")) return false;
    if (!hasCode(error, "forbidden") && !(error instanceof HistoryMismatch)) throw error;
    return isNoteOf(history.tag, parent);
  }
}

/** Whether the note can stand for no other child's. */
function isNoteOf(child: string, parent: Parent): boolean {
  const [key] = parent.note.slice(CHILD_PREFIX.length).split("/");
  const isOf = (round: number): boolean =>
    keyOf(parent.id, `${round > 0 ? `${round}/` : ""}child/${child}`) === key;
  if (Number.isInteger(parent.round) && isOf(parent.round as number)) return true;
  for (let round = 0; round < SEARCHED_ROUNDS; round++) if (isOf(round)) return true;
  return false;
}
