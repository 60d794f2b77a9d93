// A loan is a place under a limit that a call has got before asking. clients/handler-protocol.md has the rules.
import { CALL_PREFIX, type Entry, FAILURE_PREFIX, fieldsOf, SUSPEND_PREFIX } from "./entries.js";

export interface LimitUse {
  limit: string;
  steps: number;
}

/** A late claim costs two appends for nothing, so a run makes none this close to the loans' end. */
const MARGIN_MS = 1000;

/** Those of one call. A proxy may make that twice, and the first copy to claim a step under them has them all. */
export class Loans {
  /** By limit: how many more steps may be called. */
  readonly #left = new Map<string, number>();
  /** The limits whose place a step has. */
  readonly #taken = new Set<string>();
  /** The `run` of each of its claims under them. */
  readonly #runs = new Set<unknown>();
  readonly #endsAt: number;
  #running = 0;
  #hasClaimed = false;
  /** Another copy of the call may be using them. */
  #isContested = false;
  /** No further claim may be made under them. */
  areLost = false;

  constructor(
    loans: LimitUse[],
    readonly call: unknown,
    private readonly lentAt: number,
    /** No step is called under a claim with a later time. */
    readonly until: number,
    callTime: number,
  ) {
    this.#endsAt = performance.now() + until - callTime - MARGIN_MS;
    for (const { limit, steps } of loans) this.#left.set(limit, steps);
  }

  offers(limit: string): boolean {
    return !this.areLost && !!this.#left.get(limit) && performance.now() < this.#endsAt;
  }

  take(limit: string, run: string): boolean {
    if (!this.offers(limit) || this.#taken.has(limit)) return false;
    this.#left.set(limit, (this.#left.get(limit) ?? 0) - 1);
    this.#taken.add(limit);
    this.#runs.add(run);
    return true;
  }

  /** One place would make steps take turns that could run together. */
  giveUpIfShared(steps: readonly { limit: string | undefined }[]): void {
    if (steps.length < 2) return;
    for (const limit of this.#left.keys())
      if (steps.filter((it) => it.limit === limit).length > 1) this.#left.delete(limit);
  }

  beginCall(): void {
    this.#running++;
  }

  endCall(limit: string): void {
    this.#running--;
    this.#taken.delete(limit);
  }

  /** Takes the workflow's own records. After a suspension or a failure, the loans may have been freed. */
  note(entry: Entry): void {
    const { id, seq } = entry;
    if (seq <= this.lentAt) return;
    this.areLost ||= entry.time > this.until;
    if (id.startsWith(SUSPEND_PREFIX) || id.startsWith(FAILURE_PREFIX)) this.areLost = true;
    else if (id === "input") this.noteGap(seq);
    else if (id.startsWith(CALL_PREFIX)) {
      const { loan, run } = fieldsOf(entry);
      if (loan !== this.call) return;
      if (this.#runs.has(run)) this.#hasClaimed = true;
      else this.#isContested = this.areLost = true;
    }
  }

  /** The run hasn't seen all records before this one. */
  noteGap(seq: bigint): void {
    if (seq > this.lentAt) this.#isContested = this.areLost = true;
  }

  /** Once the run is over. Its claim, suspension or result keeps any other copy from using them. */
  areRepaid(isDone: boolean): boolean {
    return (isDone || this.#hasClaimed) && !this.#isContested && this.#running === 0;
  }
}
