// Where in the log something ended.
import type { Entry } from "./entries.js";

/**
 * A record's number. A timer ends just before the first record that is past its time, so it adds that time
 * and its own record's number. Whatever ends with the record itself adds Infinity.
 */
export type Position = readonly [seq: bigint, time: number, timer: bigint];

export function positionOf(entry: Entry | undefined, time = Infinity, timer = 0n): Position | undefined {
  return entry && [entry.seq, time, timer];
}

export function precedes(first: Position, second: Position): boolean {
  const part = first[0] !== second[0] ? 0 : first[1] !== second[1] ? 1 : 2;
  return first[part] < second[part];
}

export function isSame(first: Position, second: Position | undefined): boolean {
  return first[0] === second?.[0] && first[1] === second[1] && first[2] === second[2];
}

export function earlier(first: Position | undefined, second: Position | undefined): Position | undefined {
  return !first || (second && precedes(second, first)) ? second : first;
}
