// Moves a workflow's records between the log and its History.
import type { Client } from "../client.js";
import { hasCode } from "../errors.js";
import { FOLLOW_WAIT_MS, unlessOutage } from "../paging.js";
import type { Appended, Page } from "../values.js";
import { Checkpoint, findCheckpoint } from "./checkpoints.js";
import type { Dispatch } from "./dispatch.js";
import { type Entry, forgotten, History, isTimer, SIGNAL_PREFIX, SUSPEND_PREFIX } from "./history.js";
import { type Content, encode, mayHaveLargeNumber } from "./values.js";

/** With the largest record on top, a batch stays within the log's limits. */
const BATCH_BYTES = 512 << 10;
/** At least what a record's ID and two tags take. */
const NAME_BYTES = 640;
const TAGS_AT_ONCE = 256;

type Queued = Pick<Entry, "tag" | "id" | "data">;

/** `put` queues a record, and `flush` appends what is queued. Call `flush` from one place at a time. */
export class Recorder {
  history: History;
  readonly #hold: boolean;
  readonly #queued = new Map<string, Queued>();
  #readUpto = 0n;
  #lastRead = 0n;

  constructor(
    readonly client: Client,
    tag: string,
    hold = true,
    readonly dispatch?: Dispatch,
  ) {
    this.history = new History(tag);
    this.#hold = hold;
  }

  hasQueued(): boolean {
    return this.#queued.size > 0;
  }

  /** After `flush` the history has this ID, with this content or with that of a twin that came first. */
  put(id: string, content: Content, tag = this.history.tag): void {
    const slot = this.history.slotOf(tag, id);
    if (this.history.get(id, tag) || this.#queued.has(slot)) return;
    this.#queued.set(slot, { tag, id, data: Buffer.from(encode(content)) });
  }

  /** Reads the newest round. */
  async open(): Promise<void> {
    for (;;) {
      try {
        await this.catchUp();
      } catch (error) {
        await this.skipPast(error);
        continue;
      }
      if (!this.history.get("checkpoint")) return;
      await this.skipPast(forgotten(this.history.tag));
    }
  }

  /** Throws the error, unless it is `trimmed` and there is a later round to go on with. */
  async skipPast(error: unknown): Promise<void> {
    if (!hasCode(error, "trimmed")) throw error;
    const history = new History(this.history.tag, await findCheckpoint(this.client, this.history.tag));
    if (history.round <= this.history.round) throw error;
    this.history = history;
    this.#readUpto = history.first - 1n;
    this.#lastRead = 0n;
    this.#queued.clear();
  }

  /** Its input didn't hold the tag. The condition keeps this from following a twin's result. */
  async holdFormat1(): Promise<void> {
    const { history } = this;
    while (this.#hold && !("workflow_format" in history.start) && !history.get("hold") && !history.hasEnded) {
      await this.#extend([{ tag: history.tag, id: "hold", data: Buffer.from("{}") }]);
    }
  }

  async releaseEarlierRounds(): Promise<void> {
    const { history } = this;
    if (!history.hasEnded && !history.wasSuspended)
      await this.client.release(history.tag, { before: history.first });
  }

  /** Records the result or a checkpoint, unless a twin does. Nothing may be queued. */
  async endRound(result: Content, taken: ReadonlyMap<string, number>, knowsOfCancel: boolean): Promise<void> {
    const { history } = this;
    if (result.value instanceof Checkpoint) {
      // A checkpoint sums up all that precedes it, so it has a condition.
      while (!history.hasEnded) {
        const data = Buffer.from(encode(history.checkpoint(result.value.state, taken, knowsOfCancel)));
        await this.#extend([{ tag: history.tag, id: "checkpoint", data }]);
      }
      return;
    }
    const { parent } = history.start;
    if (parent && !history.knowsErased(parent.id)) {
      // Nothing runs a workflow after its result, so the parent is told first. Twins agree by that note.
      this.put(parent.note, result, parent.id);
      await this.flush();
      const note = history.get(parent.note, parent.id);
      if (note) result = history.content(note);
    }
    this.put("result", result);
    await this.flush();
  }

  /** Leaves the workflow to the dispatcher, unless its history has a record that this run hasn't read. */
  async suspend(content: Content): Promise<boolean> {
    const { tag, last } = this.history;
    const record = { tag, id: `${SUSPEND_PREFIX}${last}`, data: Buffer.from(encode(content)) };
    try {
      await this.#append(tag, [record], last);
      return true;
    } catch (error) {
      this.#expectRefusal(error, last);
    }
    await this.catchUp();
    return false;
  }

  /**
   * A tag that was trimmed and forgotten would seem to have nothing new, or only what came later. So this
   * reads the last known record again.
   */
  async catchUp(signal?: AbortSignal): Promise<void> {
    let known = this.#lastRead;
    const after = known ? known - 1n : this.#readUpto;
    for await (const page of this.client.pages(this.history.tag, { after, signal })) {
      if (known && page.records[0]?.seq !== known) throw forgotten(this.history.tag);
      known = 0n;
      this.#addPage(page);
      if (this.history.get("checkpoint")) return;
    }
  }

  /** Waits up to `ms` for more records. An outage only makes it resolve without any. */
  async follow(ms: number, signal?: AbortSignal): Promise<void> {
    const waitMs = Math.min(Math.max(ms, 0), FOLLOW_WAIT_MS);
    // On a slow link a large page would outlast a plain read's timeout, again and again.
    const first = this.client.read(this.history.tag, { after: this.#readUpto, limit: 1, waitMs, signal });
    await unlessOutage(first.then(() => this.catchUp(signal)));
  }

  /** Waits up to `ms`. It reads the history only to learn of checkpoints, or that it is gone. */
  async awaitResult(ms: number): Promise<Entry | undefined> {
    const options = { after: this.history.last, waitMs: Math.min(Math.max(ms, 0), FOLLOW_WAIT_MS) };
    try {
      const record = await this.client.byId(this.history.tag, "result", options);
      // What a large number means depends on the input's format.
      if (record && !mayHaveLargeNumber(record.data.toString())) return record;
    } catch (error) {
      if (!hasCode(error, "trimmed")) throw error;
    }
    await this.open();
    return this.history.get("result");
  }

  async flush(): Promise<void> {
    while (this.hasQueued()) await this.flushSome();
  }

  /** Appends a batch for each home tag, so that a wide fan-out costs few appends and few reads. */
  flushSome(): Promise<void> {
    const records = this.#nextRecords();
    const own = records.length > 0 && records.every(({ tag }) => tag === this.history.tag);
    return own ? this.#extend(records, true) : this.#appendWithoutCondition(records);
  }

  /** As many of the queued ones as one round trip can take. */
  #nextRecords(): Queued[] {
    if (this.history.hasEnded) this.#queued.clear();
    const records: Queued[] = [];
    let [size, others] = [0, 0];
    for (const record of this.#queued.values()) {
      if (record.tag !== (records.at(-1) ?? this.history).tag) others++;
      records.push(record);
      size += record.data.length + NAME_BYTES;
      if (size >= BATCH_BYTES || others === TAGS_AT_ONCE) break;
    }
    return records;
  }

  /**
   * The usual case, in one round trip. The condition shows that nothing was missed: not even a twin's
   * record that has since been trimmed, and no longer guards its ID.
   */
  async #extend(batch: Queued[], insists = false): Promise<void> {
    const { history } = this;
    const needsTimes = history.needsTimes() || batch.some(({ id }) => isTimer(id));
    const { tag, last } = history;
    try {
      const appended = await this.#append(tag, batch, last);
      if (!appended.duplicate && !needsTimes) {
        let { seq } = appended;
        for (const { id, data } of batch) this.#add({ seq: seq++, tag, id, time: history.time, data });
        return;
      }
    } catch (error) {
      this.#expectRefusal(error, last);
    }
    await this.catchUp();
    if (insists && !this.#hasAnyOf(batch)) await this.#appendWithoutCondition(this.#nextRecords());
  }

  /** A tag that gets many signals could keep failing a condition. */
  async #appendWithoutCondition(records: Queued[]): Promise<void> {
    const batches = new Map<string, Queued[]>(records.map(({ tag }) => [tag, []]));
    for (const record of records) batches.get(record.tag)?.push(record);
    if (batches.size === 0) return;
    const outcomes = await Promise.allSettled([...batches].map(([tag, batch]) => this.#append(tag, batch)));
    for (const outcome of outcomes) if (outcome.status === "rejected") this.#expectRefusal(outcome.reason);
    await this.catchUp();
    // A batch is refused whole if a twin has appended any of it. Then that much is in the history.
    if (this.history.get("checkpoint")) return;
    if (![...batches.values()].every((batch) => this.#hasAnyOf(batch))) throw forgotten(this.history.tag);
  }

  #hasAnyOf(batch: Queued[]): boolean {
    return batch.some(({ id, tag }) => this.history.get(id, tag));
  }

  #append(tag: string, batch: Queued[], ifLast?: bigint): Promise<Appended> {
    const own = tag === this.history.tag;
    const also = own ? undefined : [this.history.tag];
    // A signal may be its workflow's first record, but must not hold one that has ended.
    const signals = !own && batch.some(({ id }) => id.startsWith(SIGNAL_PREFIX));
    const hold = signals ? "ifNew" : this.#hold && batch.some(({ id }) => id === "input" || id === "hold");
    const release = own && batch.some(({ id }) => id === "result");
    const entries = batch.map(({ id, data }) => ({ id: this.history.storedId(id), data, also }));
    return this.client.appendBatch(tag, entries, { ifLast, hold, release });
  }

  /** Throws the error of an append, unless it only means that another's record came first. */
  #expectRefusal(error: unknown, ifLast = 0n): void {
    if (hasCode(error, "conflict") && error.seq < ifLast) throw forgotten(this.history.tag);
    if (!hasCode(error, "conflict") && !hasCode(error, "id_reused")) throw error;
  }

  #addPage(page: Page): void {
    for (const record of page.records) {
      const { seq, tag, time, data } = record;
      this.#add({ seq, tag, id: this.history.localId(record), time, data });
    }
    if (page.next > this.#readUpto) this.#readUpto = page.next;
  }

  #add(entry: Entry): void {
    if (entry.seq <= this.#readUpto) return;
    this.history.add(entry);
    this.#readUpto = this.#lastRead = entry.seq;
    this.#queued.delete(this.history.slotOf(entry.tag, entry.id));
  }
}
