// The signals that no wait has taken. They outlast checkpoints, however many there are.
//
// A checkpoint doesn't list them. It says where they begin, and which of the later signals are no longer
// among them. That keeps the history from there on, so once most of that is dead, they are copied to its end.
import {
  type Entry,
  forgotten,
  jsonOf,
  type JsonSeq,
  keyOf,
  NEWEST_FORMAT,
  SIGNAL_PREFIX,
  textOf,
  warn,
} from "./entries.js";
import { Queue } from "./queue.js";
import { type Content, decode, encode } from "./values.js";

export const COPY_PREFIX = "kept/";
const REMEMBERED_SIGNALS = 10_000;
const LISTED_SIGNALS = 100;
/** In place of an event, so that such a signal is listed too. */
const UNREADABLE = "(unreadable)";
const MAX_NAME_BYTES = 80;
const MAX_BACKLOG_BYTES = 128 << 10;
const RECORD_OVERHEAD_BYTES = 100;

type Backlog = {
  count: number;
  first: JsonSeq;
  oldest: JsonSeq;
  taken: Record<string, JsonSeq>;
  repeats: JsonSeq[];
};

/** Its fields of a checkpoint. Format 2 listed the signals as `untaken`. */
export interface SavedInbox {
  signals?: string[];
  backlog?: Backlog;
  untaken?: JsonSeq[];
}

export interface UntakenSignal {
  id: string;
  event: string;
}

export type Listing = { count: number; signals: UntakenSignal[] };

interface Held {
  signal: Entry;
  event: string;
  /** The number of its newest copy, or else its own. */
  place: bigint;
}

export class Inbox {
  readonly #tag: string;
  /** Of the IDs, oldest first. */
  #digests: Set<string>;
  readonly #queues = new Map<string, Queue<Held>>();
  /** By their own numbers, in rising order. */
  readonly #held = new Map<bigint, Held>();
  #liveBytes = 0;
  // What the history has from the first place on: each record's number and size, each event's last signal
  // that was taken with its place, and the signals that were repeats.
  readonly #span = new Queue<[seq: bigint, size: number]>();
  #spanBytes = 0;
  readonly #taken = new Map<string, [seq: bigint, place: bigint]>();
  readonly #repeats: Set<bigint>;
  /** While it reads what precedes the checkpoint. */
  #restoring: { backlog?: Backlog; listed: Set<bigint>; found: Map<bigint, Held> } | undefined;

  constructor(tag: string, { signals, backlog, untaken }: SavedInbox = {}) {
    this.#tag = tag;
    this.#digests = new Set(signals);
    this.#repeats = new Set(backlog?.repeats.map(BigInt));
    if (backlog ?? untaken)
      this.#restoring = { backlog, listed: new Set(untaken?.map(BigInt)), found: new Map() };
  }

  get size(): number {
    return this.#held.size;
  }

  first(event: string): Entry | undefined {
    return this.#queues.get(event)?.first()?.signal;
  }

  take(event: string): void {
    const queue = this.#queues.get(event) as Queue<Held>;
    const held = queue.first() as Held;
    queue.shift();
    if (!queue.first()) this.#queues.delete(event);
    this.#held.delete(held.signal.seq);
    this.#liveBytes -= sizeOf(held.signal);
    this.#noteTaken(held);
  }

  /** It is given each record of the round. */
  add(entry: Entry): void {
    if (entry.tag === this.#tag && entry.id.startsWith(SIGNAL_PREFIX)) this.#addSignal(entry);
    if (this.size === 0) return;
    this.#weigh(entry);
    const original = entry.tag === this.#tag && copied(entry);
    const held = original && this.#held.get(original.seq);
    if (held) held.place = entry.seq;
  }

  /** It is given each record from the checkpoint's first place up to the checkpoint. */
  restore(entry: Entry): void {
    if (!this.#restoring) return;
    this.#weigh(entry);
    const signal = entry.id.startsWith(SIGNAL_PREFIX) ? entry : copied(entry);
    if (entry.tag !== this.#tag || !signal || this.#repeats.has(signal.seq)) return;
    const event = textOf(signal, "event") ?? UNREADABLE;
    const { backlog, listed, found } = this.#restoring;
    const lastTaken = backlog && Object.hasOwn(backlog.taken, event) ? backlog.taken[event] : undefined;
    const isUntaken = backlog
      ? signal.seq >= backlog.oldest && signal.seq > (lastTaken ?? 0)
      : listed.has(signal.seq);
    if (isUntaken) found.set(signal.seq, { signal, event, place: entry.seq });
    else this.#noteTaken({ signal, event, place: entry.seq });
  }

  endRestoring(): void {
    if (!this.#restoring) return;
    const { backlog, listed, found } = this.#restoring;
    if (found.size !== (backlog?.count ?? listed.size)) throw forgotten(this.#tag);
    const rising = [...found.values()].sort((one, other) => Number(one.signal.seq - other.signal.seq));
    for (const held of rising) this.#enqueue(held);
    this.#restoring = undefined;
  }

  /** The records to append before a checkpoint, if any. Each byte of them frees more than one. */
  copies(): [id: string, data: Buffer][] {
    const isLarge = Buffer.byteLength(encode(this.#summary() ?? {})) > MAX_BACKLOG_BYTES;
    if (this.#spanBytes <= 2 * this.#liveBytes && !isLarge) return [];
    return [...this.#held.values()].map(({ signal: { seq, id, data } }) => [
      `${COPY_PREFIX}${seq}/${shortened(id.slice(SIGNAL_PREFIX.length))}`,
      data,
    ]);
  }

  /** Its fields of a checkpoint that follows the last record. Afterwards it can serve the next round. */
  checkpoint(): Content {
    const [signals, backlog] = [[...this.#digests].slice(-REMEMBERED_SIGNALS), this.#summary()];
    this.#digests = new Set(signals);
    return backlog ? { signals, backlog, workflow_format: NEWEST_FORMAT } : { signals };
  }

  listing(after: JsonSeq = 0, before: JsonSeq = Infinity): Listing {
    const all = [...this.#held.values()].filter(({ signal: { seq } }) => after < seq && seq < before);
    const named = ({ signal, event }: Held): UntakenSignal => ({
      id: signal.id.slice(SIGNAL_PREFIX.length),
      event: shortened(event),
    });
    return { count: all.length, signals: all.slice(0, LISTED_SIGNALS).map(named) };
  }

  #summary(): Backlog | undefined {
    let first: bigint | number = Infinity;
    for (const { place } of this.#held.values()) if (place < first) first = place;
    const [oldest] = this.#held.keys();
    for (let record; (record = this.#span.first()) && record[0] < first; this.#span.shift())
      this.#spanBytes -= record[1];
    for (const [event, [seq, place]] of this.#taken)
      if (seq < (oldest ?? Infinity) || place < first) this.#taken.delete(event);
    for (const seq of this.#repeats) if (seq < first) this.#repeats.delete(seq);
    if (oldest === undefined) return undefined;
    return {
      count: this.size,
      first: jsonOf(BigInt(first)),
      oldest: jsonOf(oldest),
      taken: Object.fromEntries([...this.#taken].map(([event, [seq]]) => [event, jsonOf(seq)])),
      repeats: [...this.#repeats].map(jsonOf),
    };
  }

  #addSignal(signal: Entry): void {
    // A trim ends the protection of an ID, so the log may have a signal twice. It counts once.
    const digest = keyOf(this.#tag, signal.id).slice(0, 16);
    if (this.#digests.has(digest)) return void this.#repeats.add(signal.seq);
    this.#digests.add(digest);
    // Anyone who may append could have written it, and it must not wedge the workflow.
    try {
      const { event } = decode(signal.data);
      if (typeof event !== "string") throw new TypeError('it has no "event"');
      this.#enqueue({ signal, event, place: signal.seq });
    } catch (problem) {
      warn(this.#tag, "can't read the signal", signal.id, (problem as Error).message);
      this.#enqueue({ signal, event: UNREADABLE, place: signal.seq });
    }
  }

  #enqueue(held: Held): void {
    const queue = this.#queues.get(held.event) ?? new Queue();
    queue.push(held);
    this.#queues.set(held.event, queue);
    this.#held.set(held.signal.seq, held);
    this.#liveBytes += sizeOf(held.signal);
  }

  #noteTaken({ signal: { seq }, event, place }: Held): void {
    const [lastSeq, lastPlace] = this.#taken.get(event) ?? [0n, 0n];
    this.#taken.set(event, [seq > lastSeq ? seq : lastSeq, place > lastPlace ? place : lastPlace]);
  }

  #weigh(entry: Entry): void {
    this.#span.push([entry.seq, sizeOf(entry)]);
    this.#spanBytes += sizeOf(entry);
  }
}

function shortened(name: string): string {
  if (Buffer.byteLength(name) <= MAX_NAME_BYTES) return name;
  return `${Array.from(name)
    .slice(0, MAX_NAME_BYTES / 4 - 1)
    .join("")}...`;
}

/** The signal, if this is a copy of one. */
function copied(entry: Entry): Entry | undefined {
  const [, seq, name = ""] = /^kept\/([0-9]+)\/(.*)/s.exec(entry.id) ?? [];
  return seq === undefined ? undefined : { ...entry, seq: BigInt(seq), id: SIGNAL_PREFIX + name };
}

function sizeOf({ data }: Entry): number {
  return data.length + RECORD_OVERHEAD_BYTES;
}
