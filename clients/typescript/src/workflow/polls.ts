// A wait with a timeout of 0 is a *poll*. A workflow that drains its signals ends when one times out.
//
// A signal that comes between that timeout and the result would be accepted, and never taken. But nothing has
// followed from the timeout yet. So the run takes it back, with the record `wait/N+/EVENT`, and replays.
import { CLOSED, NEWEST_FORMAT } from "./entries.js";
import { HistoryMismatch } from "./errors.js";
import type { History } from "./history.js";
import { type Operation, Wait } from "./operations.js";
import type { Recorder } from "./recorder.js";
import type { Content } from "./values.js";

/** A flood of signals could keep failing a condition. */
const MAX_CONFLICTS = 100;

export class Polls {
  readonly #history: History;
  /** They have timed out, and the workflow has done nothing else since. */
  #last: Wait[] | undefined;
  readonly #reopened: number | undefined;

  constructor(private readonly recorder: Recorder) {
    this.#history = recorder.history;
    this.#reopened = this.#history.reopened?.length;
  }

  get cameLast(): boolean {
    return this.#last !== undefined;
  }

  noteBegun(operation: Operation, isAlone: boolean): void {
    if (!isAlone || !(operation instanceof Wait)) this.#last = undefined;
  }

  noteGiven(operation: Operation, { error, cancelled }: Content): void {
    if (error !== undefined && !cancelled && operation instanceof Wait && operation.isPoll())
      (this.#last ??= []).push(operation);
    else this.#last = undefined;
  }

  check(): void {
    if (this.#history.reopened?.length !== this.#reopened)
      throw new HistoryMismatch(`a timeout of ${this.#history.tag} has been taken back`);
  }

  /** Appends the result, unless a signal has come for the last polls. Without one, it only closes the workflow. */
  async endWith(result: Content | undefined, checkCode: () => void): Promise<void> {
    const history = this.#history;
    for (
      let conflicts = 0;
      conflicts < MAX_CONFLICTS && !history.hasEnded && !history.get(CLOSED);
      conflicts++
    ) {
      const poll = this.#last?.find((it) => history.inbox?.first(it.event));
      if (poll) await this.recorder.extend({ [poll.reopening]: { workflow_format: NEWEST_FORMAT } });
      else if (!result) await this.recorder.extend({ [CLOSED]: {} });
      else
        await this.recorder.extend(history.inbox?.size ? { untaken: history.untaken(), result } : { result });
      checkCode();
    }
  }
}
