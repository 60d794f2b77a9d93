// The signals that no wait has taken. They outlast checkpoints, however many there are.
//
// A checkpoint doesn't list them. It says where they begin, and which of the later signals are no longer
// among them. That keeps the history from there on, so once most of that is dead, they are copied to its end.
//
// So its `backlog` stands for the signals and copies from the record `first` on, but for those whose number
// is below `oldest`, is up to their event's in `taken`, or is in `repeats`.
import {
  asCheckpoint,
  type Entry,
  forgotten,
  jsonOf,
  type JsonSeq,
  SIGNAL_PREFIX,
  textOf,
  warn,
} from "./entries.js";
import { Queue } from "./queue.js";
import { type SavedIds, SignalIds } from "./signal-ids.js";
import { type Content, decode, encode } from "./values.js";

export const COPY_PREFIX = "kept/";
const LISTED_SIGNALS = 100;
const REPORTED_EVENTS = 10_000;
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
export type SavedInbox = SavedIds & { backlog?: Backlog; untaken?: JsonSeq[]; covers?: JsonSeq };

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
  #ids: SignalIds;
  readonly #queues = new Map<string, Queue<Held>>();
  /** By their own numbers, in rising order. */
  readonly #held = new Map<bigint, Held>();
  #liveBytes = 0;
  // What the history has from the first place on: each record's number and size, each event's last signal
  // that was taken with its place, and the signals that were repeats.
  readonly #span = new Queue<[seq: bigint, size: number]>();
  #spanBytes = 0;
  readonly #taken = new Map<string, [seq: bigint, place: bigint]>();
  #repeats = new Set<bigint>();
  /** Each event's last signal that was taken. */
  readonly #toReport = new Map<string, bigint>();
  readonly #reported = new Set<unknown>();

  constructor(tag: string) {
    this.#tag = tag;
    this.#ids = new SignalIds(tag);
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
    if (this.#reported.has(jsonOf(held.signal.seq))) this.#toReport.delete(event);
    else this.#toReport.set(event, held.signal.seq);
  }

  /** The field by which the run's next record tells a forced end which signals have been taken. */
  report({ mayFail = false } = {}): JsonSeq[] | undefined {
    if (this.#toReport.size === 0) return undefined;
    const taken = [...this.#toReport.values()].sort((one, other) => Number(one - other));
    if (!mayFail) this.#toReport.clear();
    return taken.slice(-REPORTED_EVENTS).map(jsonOf);
  }

  noteReport({ taken }: Content): void {
    if (Array.isArray(taken)) for (const seq of taken) this.#reported.add(seq);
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

  /** It is given what `checkpoint` gave, and each record from the first place up to the checkpoint. */
  restore(saved: SavedInbox, entries: Entry[]): void {
    const { backlog, covers = Infinity } = saved;
    this.#ids = new SignalIds(this.#tag, saved);
    this.#repeats = new Set(backlog?.repeats.map(BigInt));
    const [listed, untaken] = [new Set(saved.untaken?.map(BigInt)), new Map<bigint, Held>()];
    const count = backlog?.count ?? listed.size;
    for (const entry of entries) this.#weigh(entry);
    // Earlier releases counted late copies, and may have released a signal that has no other.
    for (const countsLate of [false, true]) {
      for (const { signal, place, isLate } of signalsAmong(this.#tag, entries)) {
        if (isLate !== countsLate || place > covers || this.#repeats.has(signal.seq)) continue;
        const event = textOf(signal, "event") ?? UNREADABLE;
        const lastTaken = backlog && Object.hasOwn(backlog.taken, event) ? backlog.taken[event] : undefined;
        const isUntaken = backlog
          ? signal.seq >= backlog.oldest && signal.seq > (lastTaken ?? 0)
          : listed.has(signal.seq);
        if (!isUntaken) this.#noteTaken({ signal, event, place });
        else if (!untaken.has(signal.seq)) untaken.set(signal.seq, { signal, event, place });
      }
      if (untaken.size >= count) break;
    }
    if (untaken.size !== count) throw forgotten(this.#tag);
    const rising = [...untaken.values()].sort((one, other) => Number(one.signal.seq - other.signal.seq));
    for (const held of rising) this.#enqueue(held);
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
  checkpoint(): SavedInbox & { workflow_format?: number } {
    const [ids, backlog] = [this.#ids.save(), this.#summary()];
    this.#toReport.clear();
    this.#reported.clear();
    return backlog ? { ...ids, backlog } : ids;
  }

  listing(): Listing {
    const all = [...this.#held.values()];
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
    let content: Content;
    // Anyone who may append could have written it, and it must not wedge the workflow.
    try {
      content = decode(signal.data);
      if (typeof content.event !== "string") throw new TypeError('it has no "event"');
    } catch (problem) {
      warn(this.#tag, "can't read the signal", signal.id, (problem as Error).message);
      content = { event: UNREADABLE };
    }
    if (this.#ids.add(signal, content))
      this.#enqueue({ signal, event: content.event as string, place: signal.seq });
    else this.#repeats.add(signal.seq);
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

/**
 * The signals and copies, newest first. A late copy is one which a slow twin appended after its round had
 * ended, so that no checkpoint has accounted for it.
 */
function* signalsAmong(
  tag: string,
  entries: Entry[],
): Generator<{ signal: Entry; place: bigint; isLate: boolean }> {
  let [round, covers]: [number, JsonSeq] = [0, 0];
  for (const entry of entries.filter((it) => it.tag === tag).reverse()) {
    const [place, checkpoint] = [entry.seq, asCheckpoint(entry, tag)];
    const [, itsRound = 0, id] = /^(?:([0-9]+)\/)?(kept\/.*)/s.exec(entry.id) ?? [];
    const signal = id === undefined ? undefined : copied({ ...entry, id });
    if (entry.id.startsWith(SIGNAL_PREFIX)) yield { signal: entry, place, isLate: false };
    else if (checkpoint) [round, covers] = [checkpoint.round - 1, checkpoint.covers ?? place];
    else if (signal) yield { signal, place, isLate: Number(itsRound) !== round || place > covers };
  }
}

/** The signal, if this is a copy of one. */
function copied(entry: Entry): Entry | undefined {
  const [, seq, name = ""] = /^kept\/([0-9]+)\/(.*)/s.exec(entry.id) ?? [];
  return seq === undefined ? undefined : { ...entry, seq: BigInt(seq), id: SIGNAL_PREFIX + name };
}

function sizeOf({ data }: Entry): number {
  return data.length + RECORD_OVERHEAD_BYTES;
}
