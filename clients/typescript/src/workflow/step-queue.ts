// The pending steps whose functions aren't running, and which of them a run may call now.
import type { Dispatch } from "./dispatch.js";
import type { Operation } from "./operations.js";
import { Step } from "./steps.js";

export class StepQueue {
  #uncalled: Step[] = [];
  /** They have queued a record, and go on when the history does. */
  readonly #recording: Step[] = [];

  constructor(
    private readonly pending: ReadonlyMap<Operation, unknown>,
    private readonly dispatch: Dispatch | undefined,
  ) {}

  add(step: Step): void {
    this.#uncalled.push(step);
  }

  noteNewRecords(): void {
    for (const step of this.#recording) this.add(step);
    this.#recording.length = 0;
  }

  /** After `take`: those that are left to another run, or wait for one. */
  resting(): Step[] {
    return this.#uncalled.filter((it) => this.pending.has(it));
  }

  /** It throws the error of a step that this run has given up. */
  take(): Step[] {
    if (this.#uncalled.length === 0) return [];
    const { dispatch } = this;
    const uncalled = this.resting().filter((it) => !it.position());
    const failed = uncalled.find((it) => it.failure);
    if (failed) this.#throwUnlessDelayed(uncalled.find((it) => it.failure && it.inStep) ?? failed);
    // A late run leaves new steps to the next. Each run calls some, however long its replay took.
    const isEnding = !!failed || (dispatch?.hasCalledSteps && dispatch.isLate());
    const due: Step[] = [];
    this.#uncalled = [];
    for (const step of uncalled) {
      const isLeft =
        isEnding && !step.inStep && !step.timer && !(step.limit && !failed) && !step.claims.own();
      if (step.failure || isLeft) this.add(step);
      else if (step.prepare()) due.push(step);
      else (step.timer || step.isSuspect || step.lacksPlace ? this.#uncalled : this.#recording).push(step);
    }
    if (dispatch) dispatch.hasCalledSteps ||= due.length > 0;
    return due;
  }

  #throwUnlessDelayed(step: Step): void {
    if (!step.inStep && [...this.pending.keys()].some((it) => it instanceof Step && it.delaysFailure()))
      return;
    if (this.dispatch) this.dispatch.failedStep = step.name;
    throw step.failure?.error;
  }
}
