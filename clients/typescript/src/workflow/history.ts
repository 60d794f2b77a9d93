// A workflow's records, as far as this run has read them. docs/formats/workflows.md describes them.
import { createHash } from "node:crypto";

import { MetalogError } from "../errors.js";
import { Cancelled, HistoryMismatch } from "./errors.js";
import { type Content, decode, encode, withoutBigints } from "./values.js";

export const FORMAT = 2;
export const SIGNAL_PREFIX = "signal/";
export const START = "workflow/start";
export const CANCEL = "workflow/cancel";
export const SUSPEND_PREFIX = "workflow/suspend/";
export const FAILURE_PREFIX = "workflow/failure/";
const TOMBSTONE_ID = "$erased";
const REMEMBERED_SIGNALS = 10_000;
const FORMAT_FIELD = Buffer.from('"workflow_format"');

export interface Entry {
  seq: bigint;
  tag: string;
  id: string;
  time: number;
  data: Buffer;
}

/** The same in every run, in both SDKs, and different for each (tag, id). */
export function keyOf(tag: string, id: string): string {
  const names = Buffer.from(` ${tag}${id}`);
  names[0] = Buffer.byteLength(tag);
  return createHash("sha256").update(names).digest("hex").slice(0, 32);
}

/** A pair of names as the key of a Map. */
export function pairOf(tag: string, id: string): string {
  return `${tag.length} ${tag}${id}`;
}

/** The dispatcher reads these records, and the result. */
export function isNote(id: string): boolean {
  return id.startsWith(SIGNAL_PREFIX) || id.startsWith("workflow/");
}

export function isTimer(id: string): boolean {
  return id.startsWith("sleep/") || id.startsWith("deadline/");
}

export function forgotten(tag: string): MetalogError {
  return new MetalogError({ code: "trimmed", message: `the history of ${tag} was trimmed while it ran` });
}

function addUnder(lists: Map<string, Entry[]>, name: string, entry: Entry): void {
  if (!lists.get(name)?.push(entry)) lists.set(name, [entry]);
}

/** A record's number, as a value that comes back from JSON as it was. */
function numberOf({ seq }: Entry): number | bigint {
  return seq <= Number.MAX_SAFE_INTEGER ? Number(seq) : seq;
}

/** The workflow that awaits this one's result, and the ID under which it wants it. */
export interface Parent {
  id: string;
  note: string;
}

interface Carried {
  cancel?: { seq: number | bigint; reason: string };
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
  /** The input's content. */
  start: { value?: unknown; name?: string; parent?: Parent } = {};
  cancel: Entry | undefined;
  wasSuspended = false;
  hasEnded = false;
  readonly #byId = new Map<string, Entry>();
  // Many runs need none of the next four, and each costs the garbage collector as much as a record.
  /** Records of other home tags that carry this one. They may have the same IDs. */
  #foreign: Map<string, Entry> | undefined;
  #tombstones: Map<string, Entry[]> | undefined;
  #events: Map<string, Entry[]> | undefined;
  #openTimers: Map<string, number> | undefined;
  #format = FORMAT;
  readonly #prefix: string;
  readonly #began: bigint;
  /** Their digests, oldest first. */
  #signals: Set<string> | undefined;
  readonly #untaken: Set<bigint> | undefined;

  constructor(
    readonly tag: string,
    checkpoint?: Entry,
  ) {
    const {
      round = 0,
      untaken = [],
      signals,
      cancel,
    } = (checkpoint ? this.content(checkpoint) : {}) as Carried;
    this.round = round;
    this.#prefix = round > 0 ? `${round}/` : "";
    this.#signals = signals && new Set(signals);
    this.#untaken = checkpoint && new Set(untaken.map(BigInt));
    this.last = this.#began = checkpoint?.seq ?? 0n;
    this.first = BigInt(untaken[0] ?? this.#began);
    this.time = checkpoint?.time ?? 0;
    if (checkpoint) this.#addOwn({ ...checkpoint, id: "input" });
    if (checkpoint && cancel)
      this.cancel = { ...checkpoint, seq: BigInt(cancel.seq), data: Buffer.from(encode(cancel)) };
  }

  /** A record's names as the key of a Map. Joining them costs more than the lookup, and is rarely needed. */
  slotOf(tag: string, id: string): string {
    return tag === this.tag ? id : pairOf(tag, id);
  }

  /** Rounds may use the same names, so the log has most IDs with their round. */
  storedId(id: string): string {
    return this.round === 0 || id === "result" || isNote(id) ? id : this.#prefix + id;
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
  checkpoint(state: unknown, taken: ReadonlyMap<string, number>, knowsOfCancel: boolean): Content {
    const untaken = [...(this.#events ?? [])].flatMap(([event, events]) =>
      events.slice(taken.get(event) ?? 0),
    );
    return {
      value: state,
      workflow_format: FORMAT,
      round: this.round + 1,
      untaken: untaken.sort((one, other) => Number(one.seq - other.seq)).map(numberOf),
      signals: [...(this.#signals ?? [])].slice(-REMEMBERED_SIGNALS),
      cancel:
        this.cancel && !knowsOfCancel
          ? { seq: numberOf(this.cancel), reason: this.#reasonToCancel() }
          : undefined,
      name: this.start.name,
      parent: this.start.parent,
    };
  }

  /** The outcome of an operation that the cancel ends. */
  cancellation(): Content {
    const reason = this.#reasonToCancel();
    const error = `${this.tag} was cancelled${reason && `: ${reason}`}`;
    return { error, classes: [Cancelled.name], cancelled: true };
  }

  get(id: string, tag = this.tag): Entry | undefined {
    return tag === this.tag ? this.#byId.get(id) : this.#foreign?.get(pairOf(tag, id));
  }

  /** Erasing another workflow takes the IDs of what this one has sent it, and leaves their order. */
  takeTombstone(tag: string): Entry | undefined {
    return this.#tombstones?.get(tag)?.shift();
  }

  knowsErased(tag: string): boolean {
    return this.#tombstones?.has(tag) ?? false;
  }

  event(name: string, index: number): Entry | undefined {
    return this.#events?.get(name)?.[index];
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
    if (!this.#openTimers) return false;
    for (const [id, due] of this.#openTimers) {
      if (due >= this.time) return true;
      this.#openTimers.delete(id);
    }
    return false;
  }

  add(entry: Entry): void {
    const { tag, id } = entry;
    if (entry.seq <= this.#began) {
      if (this.#untaken?.has(entry.seq)) this.#addEvent(entry);
      return;
    }
    if (tag !== this.tag && id === TOMBSTONE_ID) {
      addUnder((this.#tombstones ??= new Map<string, Entry[]>()), tag, entry);
    } else if (tag !== this.tag) {
      if (!this.get(id, tag)) (this.#foreign ??= new Map()).set(pairOf(tag, id), entry);
    } else if (!id.startsWith(SIGNAL_PREFIX)) {
      this.#addOwn(entry);
    } else if (!this.get(id)) {
      // A trim ends the protection of an ID, so the log may have a signal twice. It counts once.
      this.#byId.set(id, entry);
      const digest = keyOf(tag, id).slice(0, 16);
      if (!(this.#signals ??= new Set()).has(digest)) this.#addEvent(entry);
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
      addUnder((this.#events ??= new Map<string, Entry[]>()), event, entry);
    } catch (problem) {
      const [tag, id, cause] = [this.tag, entry.id, (problem as Error).message].map((it) =>
        JSON.stringify(it),
      );
      process.emitWarning(`${tag} ignores the record ${id}: ${cause}`, "MetalogWarning");
    }
  }

  #reasonToCancel(): string {
    try {
      const { reason } = decode((this.cancel as Entry).data);
      return typeof reason === "string" ? reason : "";
    } catch {
      return "";
    }
  }

  #addOwn(entry: Entry): void {
    const { id, data } = entry;
    if (this.#byId.has(id)) {
      if (id === CANCEL) return;
      throw forgotten(this.tag);
    }
    if (id === "input" || data.includes(FORMAT_FIELD)) {
      const content = this.content(entry);
      const format = Number(content.workflow_format ?? 1);
      if (format > FORMAT)
        throw new HistoryMismatch(`the history of ${this.tag} needs a newer release of the SDK`);
      if (id === "input") {
        this.#format = format;
        this.start = format > 1 ? content : this.content(entry);
      }
    }
    this.#byId.set(id, entry);
    if (id.startsWith("step/")) return;
    if (isTimer(id)) (this.#openTimers ??= new Map()).set(id, this.due(entry));
    else if (id.startsWith("wait/")) this.#openTimers?.delete(id.replace("wait/", "deadline/"));
    else if (id.startsWith(SUSPEND_PREFIX)) this.wasSuspended = true;
    else if (id === "result" || id === "checkpoint") this.hasEnded = true;
    else if (id === CANCEL) this.cancel ??= entry;
  }
}
