// A cancel that comes before a workflow's first call stops its first steps, though they have no option.
//
// Their errors must not reach a handler, which would take such a step for made and refund it, or take the error
// for a failure and go on without its cancel. So the stop is first only tried, as a belief and with no record.
// If the function then does anything but end, the round is replayed, and the steps are made.
import { HistoryMismatch } from "./errors.js";
import { type Operation, Send } from "./operations.js";
import type { Recorder } from "./recorder.js";
import { Step } from "./steps.js";

export class FirstSteps {
  readonly #stopped: Step[] = [];
  #mayStop: boolean;

  /** The history has a cancel. */
  constructor(private readonly recorder: Recorder) {
    this.#mayStop = recorder.history.round === 0 && !this.#wereCalled();
  }

  noteBegun(operation: Operation, turn: number): void {
    if (!this.#mayStop) return;
    if (turn > 0 || operation.cancellable === false || operation instanceof Send) return this.takeBack();
    if (!(operation instanceof Step) || operation.cancellable || operation.claims.isStopped()) return;
    if (operation.position() || !this.recorder.beliefs.hold("first steps stop")) return;
    operation.isStopped = true;
    this.#stopped.push(operation);
  }

  check(): void {
    if (this.#stopped.length > 0 && this.#wereCalled()) this.takeBack();
  }

  takeBack(): void {
    this.#mayStop = false;
    const [first] = this.#stopped;
    if (first) throw new HistoryMismatch(`${first.tag} goes on after '${first.id}'`);
  }

  /** Queues the claims by which the log decides between this run and a twin that calls the steps. */
  claimStops(): boolean {
    for (const { claims } of this.#stopped) if (!claims.isStopped()) claims.stop(false);
    return this.#stopped.length > 0;
  }

  #wereCalled(): boolean {
    const { history } = this.recorder;
    const hasCopiedCalls = Object.keys(history.start.keys ?? {}).length > 0;
    const mayLackClaims = !!history.formatOfClaims() || this.recorder.wasRestored() || hasCopiedCalls;
    return mayLackClaims || history.claims.some((it) => it.run);
  }
}
