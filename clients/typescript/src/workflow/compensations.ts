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

export function isWork(operation: Operation): boolean {
  return operation instanceof Recorded || operation.compensates;
}

export class Compensations {
  /** In this round. */
  gaveCancel = false;
  #hasResult = false;
  /** If a handler awaits a signal or a timer, then it needs no step. */
  handlerWaits = false;
  #unswept: Operation[] = [];
  readonly #admitted = new WeakSet<Operation>();

  /** `pending` has the order in which they began. */
  constructor(
    private readonly pending: ReadonlyMap<Operation, number>,
    private readonly branches: Branches,
  ) {}

  /** Whether the round may not end yet. */
  areUnfinished(): boolean {
    let hasWork = false;
    for (const it of this.#work()) {
      if (this.#hasResult ? !this.defers(it) : it.compensates) return true;
      hasWork = true;
    }
    return hasWork && this.#isHandlerBlocked();
  }

  /** The workflow has its result. After a cancel, the steps of earlier turns go on. */
  noteResult(begunBeforeTurn: number): void {
    if (this.#hasResult) return;
    for (const [operation, number] of this.pending) {
      if (this.gaveCancel && operation instanceof Step && number <= begunBeforeTurn && !mayBeAJob(operation))
        this.#admitted.add(operation);
    }
    [this.#hasResult, this.#unswept] = [true, [...this.pending.keys()]];
  }

  noteBegun(operation: Operation): void {
    if (this.#hasResult) this.#unswept.push(operation);
  }

  /** Of what has begun since the last call, it has queued steps get the cancel, and gives the waits to drop. */
  sweep(): Operation[] {
    const fresh = this.#unswept.splice(0).filter((it) => this.pending.has(it) && !it.inStep);
    for (const it of fresh) {
      if (this.gaveCancel && it instanceof Step && this.defers(it)) it.isRefused = wasLetIn(it.calls);
    }
    const waits = fresh.filter((it) => !isWork(it));
    this.handlerWaits ||= !this.gaveCancel && waits.some((it) => handlesError(it.calls));
    return waits;
  }

  defers(operation: Operation): boolean {
    if (!(this.#hasResult || this.gaveCancel) || !(operation instanceof Step)) return false;
    if (operation.inStep || this.#admitted.has(operation) || operation.position()) return false;
    if (operation.compensates || operation.isRefused) return false;
    if (wasLetIn(operation.calls)) return true;
    if (this.#hasResult) return !operation.followsCancel || mayBeAJob(operation);
    return mayBeAJob(operation) && this.hasCompensation();
  }

  /** If nothing else is under way, the first deferred step goes on. If a handler needs that, it is cancelled. */
  admitOneOf(uncalled: Step[]): void {
    const deferred = uncalled.filter((it) => this.defers(it));
    const [first] = deferred;
    if (!first || [...this.#work()].length > deferred.length) return;
    this.#admitted.add(first);
    first.isRefused = this.gaveCancel && this.#isHandlerBlocked();
  }

  /** A twin of an earlier release may have stopped a compensation. */
  *#work(): Generator<Operation> {
    for (const it of this.pending.keys()) if (isWork(it) && !it.inStep && !it.isStopped) yield it;
  }

  hasCompensation(): boolean {
    for (const it of this.#work()) if (it.compensates) return true;
    return false;
  }

  #isHandlerBlocked(): boolean {
    return (this.gaveCancel || !this.handlerWaits) && this.branches.isHandling();
  }
}
