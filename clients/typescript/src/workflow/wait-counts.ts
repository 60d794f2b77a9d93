// Waits are told apart by counting, so changed code could get another wait's event.
//
// To notice that, an operation that begins alone records the counts that have changed. A step has them in its
// own record, a signal in a `counts/` record, and any other operation in a `waits/` record.
import type { CodeCheck } from "./code-check.js";
import { COUNTS_PREFIX, keyOf } from "./entries.js";
import { HistoryMismatch } from "./errors.js";
import type { History } from "./history.js";
import { count, type Operation, Send, Wait } from "./operations.js";
import type { Recorder } from "./recorder.js";
import { Step } from "./steps.js";
import type { Content } from "./values.js";

export class WaitCounts {
  readonly #recorder: Recorder;
  readonly #history: History;
  readonly #made = new Map<string, number>();
  readonly #recorded = new Map<string, number>();
  readonly #sinceStep = new Map<string, number>();
  readonly #sinceAny = new Map<string, number>();

  constructor(
    recorder: Recorder,
    private readonly code: CodeCheck,
  ) {
    this.#recorder = recorder;
    this.#history = recorder.history;
  }

  /** The number of a new wait. */
  count(event: string): number {
    let number = count(this.#made, event);
    while (this.#history.voidIds?.has(`wait/${number}/${event}`)) number = count(this.#made, event);
    if (number <= (this.#recorded.get(event) ?? 0)) {
      throw new HistoryMismatch(
        `${this.#history.tag} made wait ${number} for '${event}' before a point that it has passed`,
      );
    }
    this.#sinceStep.set(event, number);
    this.#sinceAny.set(event, number);
    return number;
  }

  /** Whether the next step that begins alone has counts to record. */
  areDue(): boolean {
    return this.#sinceStep.size > 0;
  }

  record(alone: Operation): void {
    if (alone instanceof Step) {
      if (this.#sinceStep.size === 0) return;
      alone.fields = { waits: Object.fromEntries(this.#sinceStep) };
      this.#sinceStep.clear();
    } else {
      const id = this.#idFor(alone);
      this.code.reach(this.#history.countsId(alone.id)); // Format 3 gave that to signals too.
      // A wait's own number already says how many there were for its event.
      if (this.#sinceAny.size <= (alone instanceof Wait ? 1 : 0)) return;
      if (!alone.position()) {
        const taken = alone instanceof Send ? this.#history.inbox?.report() : undefined;
        this.#recorder.put(id, { waits: Object.fromEntries(this.#sinceAny), taken });
      } else if (!this.#history.get(id)) return;
    }
    this.#sinceAny.clear();
  }

  /** A run in another language may have begun this branch first, and so have recorded the counts here. */
  noteBeside(operation: Operation): void {
    if (!(operation instanceof Step || operation instanceof Send))
      this.code.reach(this.#history.countsId(operation.id));
  }

  /** A signal that has no counts to record may still pass on one that was taken. */
  reportTaken(send: Send): void {
    const taken = !send.position() && this.#history.inbox?.report();
    if (taken) this.#recorder.put(this.#idFor(send), { taken });
  }

  /** The operation has ended, and no other began meanwhile. */
  check(alone: Operation, outcome: Content): void {
    if (!(alone instanceof Step)) {
      const entry = this.#history.get(this.#idFor(alone));
      outcome = entry ? this.#history.content(entry) : {};
    }
    if (!outcome.waits) return;
    for (const [event, made] of Object.entries(outcome.waits) as [string, number][]) {
      if ((this.#made.get(event) ?? 0) > made) {
        throw new HistoryMismatch(
          `${this.#history.tag} made ${made} waits for '${event}' up to ${alone.id}, and now makes more`,
        );
      }
      this.#recorded.set(event, Math.max(this.#recorded.get(event) ?? 0, made));
    }
  }

  /** Signals to different workflows may have the same ID. */
  #idFor(operation: Operation): string {
    if (operation instanceof Send) return COUNTS_PREFIX + keyOf(operation.tag, operation.id).slice(0, 16);
    return this.#history.countsId(operation.id);
  }
}
