// Decides which steps go on while branches compensate.
//
// Once the workflow has its result, an ordinary step is deferred. It can't just be dropped, since its branch
// may hold a limiter's place that a handler is waiting for. So is a step that a limiter lets in after the
// cancel, which could also be a refund that the workflow awaits.
import type { Branches } from "./branches.js";
import { handlesError, isNextOfItsFunction, wasLetIn } from "./calls.js";
import { type Operation, Recorded } from "./operations.js";
import { Step } from "./steps.js";

/** Of a limiter. Some wake their next job, and some call it. */
function mayBeAJob({ calls }: Operation): boolean {
  return wasLetIn(calls) || !isNextOfItsFunction(calls);
}

export class Compensations {
  /** In this round. */
  gaveCancel = false;
  #hasResult = false;
  /** If a handler awaits a signal or a timer, then it needs no step. */
  #handlerWaits = false;
  readonly #admitted = new WeakSet<Operation>();

  /** `pending` has the order in which they began. */
  constructor(
    private readonly pending: ReadonlyMap<Operation, number>,
    private readonly branches: Branches,
  ) {}

  /** Whether the round may not end yet. */
  areUnfinished(): boolean {
    const work = this.#work();
    const goesOn = (it: Recorded): boolean => (this.#hasResult ? !this.defers(it) : it.compensates);
    return work.some(goesOn) || (work.length > 0 && this.#isHandlerBlocked());
  }

  /** The workflow has its result. After a cancel, the steps of earlier turns go on, and queued branches get it. */
  noteResult(begunBeforeTurn: number): void {
    for (const [operation, number] of this.pending) {
      if (this.gaveCancel && operation instanceof Step && this.defers(operation))
        operation.isRefused = wasLetIn(operation.calls);
      if (!(operation instanceof Recorded)) this.#handlerWaits ||= handlesError(operation.calls);
      else if (!this.#hasResult && this.gaveCancel && number <= begunBeforeTurn && !mayBeAJob(operation))
        this.#admitted.add(operation);
    }
    this.#hasResult = true;
  }

  defers(operation: Operation): boolean {
    if (!(this.#hasResult || this.gaveCancel) || !(operation instanceof Step)) return false;
    if (operation.inStep || this.#admitted.has(operation) || operation.position()) return false;
    if (operation.compensates || operation.isRefused) return false;
    if (wasLetIn(operation.calls)) return true;
    if (this.#hasResult) return !operation.followsCancel || mayBeAJob(operation);
    return mayBeAJob(operation) && this.#hasCompensation();
  }

  /** If nothing else is under way, the first deferred step goes on. If a handler needs that, it is cancelled. */
  admitOneOf(uncalled: Step[]): void {
    const deferred = uncalled.filter((it) => this.defers(it));
    const [first] = deferred;
    if (!first || this.#work().length > deferred.length) return;
    this.#admitted.add(first);
    first.isRefused = this.gaveCancel && this.#isHandlerBlocked();
  }

  /** A twin of an earlier release may have stopped a compensation. */
  #work(): Recorded[] {
    return [...this.pending.keys()].filter(
      (it): it is Recorded => it instanceof Recorded && !it.inStep && !it.isStopped,
    );
  }

  #hasCompensation(): boolean {
    for (const it of this.pending.keys())
      if (it instanceof Recorded && !it.inStep && it.compensates) return true;
    return false;
  }

  #isHandlerBlocked(): boolean {
    return (this.gaveCancel || !this.#handlerWaits) && this.branches.isHandling();
  }
}
