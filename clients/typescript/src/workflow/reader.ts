// Reads a workflow's newest round from the log into its History.
import type { Client } from "../client.js";
import { hasCode } from "../errors.js";
import { FOLLOW_WAIT_MS, unlessOutage } from "../paging.js";
import type { Page } from "../values.js";
import { findCheckpoint, mayHaveCheckpoint } from "./checkpoints.js";
import { type Entry, forgotten } from "./entries.js";
import { History } from "./history.js";
import { mayHaveLargeNumber } from "./values.js";

export class Reader {
  history: History;
  protected readUpto = 0n;
  #lastRead = 0n;
  /** It never rejects. */
  #reading: Promise<void> | undefined;
  #readsBegun = 0;
  #readsDone = 0;

  constructor(
    readonly client: Client,
    tag: string,
  ) {
    this.history = new History(tag);
  }

  /** Whether a restore may have lost a part of this workflow's past, so that no record's absence proves anything. */
  wasRestored(): boolean {
    const input = this.history.get("input");
    return "restored" in this.history.start || (!!input && input.seq <= this.client.restoredAt());
  }

  /** What a checkpoint or a child inherits. Earlier SDKs pass on neither, so no mark proves nothing. */
  restoreMarks(): { restored?: true; whole?: true } {
    if (this.wasRestored()) return { restored: true };
    const { start } = this.history;
    const input = this.history.get("input");
    const hasPast = "round" in start || !input || !!input.also?.length;
    return this.client.restoredAt() > 0n && ("whole" in start || !hasPast) ? { whole: true } : {};
  }

  /**
   * False if the workflow hasn't begun, or its history is gone. A twin's checkpoints can outrun a search, so
   * it is gone only if none came meanwhile.
   */
  async openIfKept(): Promise<boolean> {
    for (let last: bigint | undefined; ;) {
      try {
        await this.open();
        return (this.history.get("input") ?? this.history.get("result")) !== undefined;
      } catch (error) {
        if (!hasCode(error, "trimmed")) throw error;
        const before = last;
        last = await this.#lastRecord();
        if (last === before) return false;
        if (before && !(await mayHaveCheckpoint(this.client, this.history.tag, before))) return false;
      }
    }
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
    this.beginWith(history);
  }

  /** Callers that come during a read share the next. Otherwise N of them would read N² records. */
  async catchUp(signal?: AbortSignal): Promise<void> {
    const needed = this.#readsBegun + 1;
    while (this.#reading && this.#readsDone < needed) await this.#reading;
    if (this.#readsDone >= needed) return;
    let finish = (): void => undefined;
    this.#reading = new Promise((resolve) => (finish = resolve));
    try {
      this.#readsBegun++;
      await this.#readOn(signal);
      this.#readsDone = this.#readsBegun;
    } finally {
      this.#reading = undefined;
      finish();
    }
  }

  /**
   * A tag that was trimmed and forgotten would seem to have nothing new, or only what came later. So this
   * reads the last known record again.
   */
  async #readOn(signal?: AbortSignal): Promise<void> {
    let known = this.#lastRead;
    const after = known ? known - 1n : this.readUpto;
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
    const first = this.client.read(this.history.tag, { after: this.readUpto, limit: 1, waitMs, signal });
    const woken = first.catch((error: unknown) => {
      if (!hasCode(error, "trimmed")) throw error; // `catchUp` can tell exactly.
    });
    await unlessOutage(woken.then(() => this.catchUp(signal)));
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

  protected beginWith(history: History): void {
    this.history = history;
    this.readUpto = history.first > 0n ? history.first - 1n : 0n;
    this.#lastRead = 0n;
  }

  /** Gives the entry as the history has it. */
  protected add(entry: Entry): Entry {
    const added = this.history.add(entry);
    this.readUpto = this.#lastRead = entry.seq;
    return added;
  }

  #addPage(page: Page): void {
    for (const record of page.records) {
      if (this.history.get("checkpoint")) return; // What follows is the next round's.
      const { seq, tag, time, data, also } = record;
      if (seq > this.readUpto)
        this.add({ seq, tag, id: this.history.localId(record), time, data, also, fields: undefined });
    }
    if (page.next > this.readUpto) this.readUpto = page.next;
  }

  async #lastRecord(): Promise<bigint> {
    try {
      return (await this.client.latest(this.history.tag))?.seq ?? 0n;
    } catch (error) {
      if (hasCode(error, "trimmed")) return 0n;
      throw error;
    }
  }
}
