// A wait with a timeout of 0 is a *poll*. A workflow that drains its signals ends when one times out.
//
// A signal that comes between that timeout and the result would be accepted, and never taken. But nothing has
// followed from the timeout yet. So the run takes it back, with the record `wait/N+/EVENT`, and replays.
import { CLOSED, FORMAT_6 } from "./entries.js";
import { HistoryMismatch } from "./errors.js";
import type { History } from "./history.js";
import { type Operation, Recorded, Wait } from "./operations.js";
import type { Recorder } from "./recorder.js";
import type { Content } from "./values.js";

/** A flood of signals could keep failing a condition. */
const MAX_CONFLICTS = 100;
/** In a round. A sender may be quicker than a replay. */
const MAX_TAKEN_BACK = 100;

export class Polls {
  readonly #history: History;
  /** By event. Since these timed out, the workflow has begun and ended nothing but polls. */
  #last: Map<string, Wait> | undefined;
  readonly #reopened: number | undefined;

  constructor(private readonly recorder: Recorder) {
    this.#history = recorder.history;
    this.#reopened = this.#history.reopened?.length;
  }

  get cameLast(): boolean {
    return !!this.#last?.size;
  }

  noteBegun(operation: Operation): void {
    if (!(operation instanceof Wait && operation.timeoutMs === 0)) this.#last = undefined;
    this.recorder.hasLastPolls = this.cameLast;
  }

  noteGiven(operation: Operation, { error, cancelled }: Content, hasFunctionEnded: boolean): void {
    if (cancelled) {
      if (operation instanceof Recorded || !hasFunctionEnded) this.#last = undefined;
    } else if (!(operation instanceof Wait && operation.timeoutMs === 0)) this.#last = undefined;
    else if (error === undefined) this.#last?.delete(operation.event);
    else if (operation.isPoll() && !this.#last?.has(operation.event))
      (this.#last ??= new Map()).set(operation.event, operation);
  }

  check(): void {
    if (this.#history.reopened?.length !== this.#reopened)
      throw new HistoryMismatch(`a timeout of ${this.#history.tag} has been taken back`);
  }

  /** Appends the result, unless a signal has come for the last polls. Without one, it only closes the workflow. */
  async endWith(result: Content | undefined, checkCode: () => void): Promise<void> {
    const history = this.#history;
    if ((this.#reopened ?? 0) >= MAX_TAKEN_BACK) return;
    for (let conflicts = 0; conflicts < MAX_CONFLICTS && !history.hasEnded; conflicts++) {
      const poll = [...(this.#last?.values() ?? [])].find((it) => history.inbox?.first(it.event));
      if (poll) await this.recorder.extend({ [poll.reopening]: { workflow_format: FORMAT_6 } });
      else if (history.closedAt()) return;
      else if (!result) await this.recorder.extend({ [CLOSED]: { at_end: true } });
      else
        await this.recorder.extend(history.inbox?.size ? { untaken: history.untaken(), result } : { result });
      checkCode();
    }
  }
}
