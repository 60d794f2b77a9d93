// A workflow's records, as far as this run has read them. docs/formats/workflows.md describes them.
import { createHash } from "node:crypto";

import { MetalogError } from "../errors.js";
import { HistoryMismatch } from "./errors.js";
import { type Content, decode, withoutBigints } from "./values.js";

export const FORMAT = 2;
export const SIGNAL_PREFIX = "signal/";
const REMEMBERED_SIGNALS = 10_000;

export interface Entry {
  seq: bigint;
  tag: string;
  id: string;
  time: number;
  data: Buffer;
}

/** The same in every run, in both SDKs, and different for each (tag, id). */
export function keyOf(tag: string, id: string): string {
  const size = Uint8Array.of(Buffer.byteLength(tag));
  return createHash("sha256").update(size).update(tag).update(id).digest("hex").slice(0, 32);
}

/** A pair of names as the key of a Map. */
export function pairOf(tag: string, id: string): string {
  return `${tag.length} ${tag}${id}`;
}

export function isTimer(id: string): boolean {
  return id.startsWith("sleep/") || id.startsWith("deadline/");
}

export function forgotten(tag: string): MetalogError {
  return new MetalogError({ code: "trimmed", message: `the history of ${tag} was trimmed while it ran` });
}

interface Carried {
  round?: number;
  untaken?: (number | bigint)[];
  signals?: string[];
}

/** Those of one round: from the start or from a checkpoint, up to the result or the next checkpoint. */
export class History {
  readonly round: number;
  /** It needs no earlier record. */
  readonly first: bigint;
  readonly entries: Entry[] = [];
  /** The last record that carries the tag. */
  last = 0n;
  /** The log has reached this time. */
  time = 0;
  readonly #byId = new Map<string, Entry>();
  /** Records of other home tags that carry this one. They may have the same IDs. */
  readonly #foreign = new Map<string, Entry>();
  readonly #events = new Map<string, Entry[]>();
  readonly #openTimers = new Map<string, number>();
  #format = FORMAT;
  readonly #prefix: string;
  readonly #began: bigint;
  /** Their digests, oldest first. */
  readonly #signals: Set<string>;
  readonly #untaken: Set<bigint>;

  constructor(
    readonly tag: string,
    checkpoint?: Entry,
  ) {
    const { round = 0, untaken = [], signals } = (checkpoint ? this.content(checkpoint) : {}) as Carried;
    this.round = round;
    this.#prefix = round > 0 ? `${round}/` : "";
    this.#signals = new Set(signals);
    this.#untaken = new Set(untaken.map(BigInt));
    this.last = this.#began = checkpoint?.seq ?? 0n;
    this.first = BigInt(untaken[0] ?? this.#began);
    this.time = checkpoint?.time ?? 0;
    if (checkpoint) this.#addOwn({ ...checkpoint, id: "input" });
  }

  hasEnded(): boolean {
    return this.#byId.has("result") || this.#byId.has("checkpoint");
  }

  /** Rounds may use the same names, so the log has most IDs with their round. */
  storedId(id: string): string {
    return id === "result" || id.startsWith(SIGNAL_PREFIX) ? id : this.#prefix + id;
  }

  /** Another round's record gets an ID that nothing asks for. */
  localId({ tag, id, seq }: Entry): string {
    const local = id.startsWith(this.#prefix) ? id.slice(this.#prefix.length) : id;
    return tag !== this.tag ? id : this.storedId(local) === id ? local : `stale/${seq}`;
  }

  keyOf(id: string): string {
    return keyOf(this.tag, this.#prefix + id);
  }

  /** What begins the next round, if it follows the last record. `taken` counts each event's waits. */
  checkpoint(state: unknown, taken: ReadonlyMap<string, number>): Content {
    const start = this.get("input");
    const untaken = [...this.#events].flatMap(([event, events]) => events.slice(taken.get(event) ?? 0));
    return {
      value: state,
      workflow_format: FORMAT,
      round: this.round + 1,
      untaken: untaken
        .sort((one, other) => Number(one.seq - other.seq))
        .map(({ seq }) => (seq <= Number.MAX_SAFE_INTEGER ? Number(seq) : seq)),
      signals: [...this.#signals].slice(-REMEMBERED_SIGNALS),
      name: start && this.content(start).name,
    };
  }

  get(id: string, tag = this.tag): Entry | undefined {
    return tag === this.tag ? this.#byId.get(id) : this.#foreign.get(pairOf(tag, id));
  }

  event(name: string, index: number): Entry | undefined {
    return this.#events.get(name)?.[index];
  }

  content({ tag, id, data }: Pick<Entry, "tag" | "id" | "data">): Content {
    try {
      return this.#format > 1 ? decode(data) : (withoutBigints(decode(data)) as Content);
    } catch (problem) {
      throw new HistoryMismatch(`the record '${id}' of ${tag} is unreadable: ${(problem as Error).message}`);
    }
  }

  /** The log's time at which a timer ends. Format 1 has only the writer's own clock. */
  due(timer: Entry): number {
    const { ms, value } = this.content(timer);
    return ms === undefined ? Number(value) : timer.time + Number(ms);
  }

  /** The first record after the timer's own that shows the log's time to be past `due`. */
  firstPast(timer: Entry, due: number): Entry | undefined {
    let [low, high] = [0, this.entries.length];
    while (low < high) {
      const middle = (low + high) >>> 1;
      const { seq, time } = this.entries[middle] as Entry;
      if (seq > timer.seq && time > due) high = middle;
      else low = middle + 1;
    }
    return this.entries[low];
  }

  /** Whether the time of the next record could decide if a timer has ended. */
  needsTimes(): boolean {
    for (const [id, due] of this.#openTimers) {
      if (due >= this.time) return true;
      this.#openTimers.delete(id);
    }
    return false;
  }

  add(entry: Entry): void {
    const { tag, id } = entry;
    if (entry.seq <= this.#began) {
      if (this.#untaken.has(entry.seq)) this.#addEvent(entry);
      return;
    }
    if (tag !== this.tag) {
      if (!this.get(id, tag)) this.#foreign.set(pairOf(tag, id), entry);
    } else if (!id.startsWith(SIGNAL_PREFIX)) {
      this.#addOwn(entry);
    } else if (!this.get(id)) {
      // A trim ends the protection of an ID, so the log may have a signal twice. It counts once.
      this.#byId.set(id, entry);
      const digest = keyOf(tag, id).slice(0, 16);
      if (!this.#signals.has(digest)) this.#addEvent(entry);
      this.#signals.add(digest);
    }
    this.entries.push(entry);
    this.last = entry.seq;
    this.time = entry.time;
  }

  #addEvent(entry: Entry): void {
    // Anyone who may append could have written it, and it must not wedge the workflow.
    try {
      const { event } = decode(entry.data);
      if (typeof event !== "string") throw new TypeError('it has no "event"');
      const events = this.#events.get(event) ?? [];
      events.push(entry);
      this.#events.set(event, events);
    } catch (problem) {
      const [tag, id, cause] = [this.tag, entry.id, (problem as Error).message].map((it) =>
        JSON.stringify(it),
      );
      process.emitWarning(`${tag} ignores the record ${id}: ${cause}`, "MetalogWarning");
    }
  }

  #addOwn(entry: Entry): void {
    const { id, data } = entry;
    if (this.get(id)) throw forgotten(this.tag);
    const format = data.includes('"workflow_format"') ? Number(this.content(entry).workflow_format ?? 1) : 1;
    if (format > FORMAT)
      throw new HistoryMismatch(`the history of ${this.tag} needs a newer release of the SDK`);
    if (id === "input") this.#format = format;
    this.#byId.set(id, entry);
    if (isTimer(id)) this.#openTimers.set(id, this.due(entry));
    else if (id.startsWith("wait/")) this.#openTimers.delete(id.replace("wait/", "deadline/"));
  }
}
