// The pending steps whose functions aren't running, and which of them a run may call now.
import { Start } from "./children.js";
import type { Dispatch } from "./dispatch.js";
import type { Operation } from "./operations.js";
import { Queue } from "./queue.js";
import { Step } from "./steps.js";

/** Each takes memory while it is under way, and too many would outlast their timeouts in the client's queue. */
const STARTS_AT_ONCE = 512;
const NONE: Step[] = [];

/** Most lists have one step, and a first `push` would reserve room for 17. */
function withStep(steps: Step[], step: Step): Step[] {
  if (steps.length === 0) return [step];
  steps.push(step);
  return steps;
}

export class StepQueue {
  /** When to `take` again at the latest, by the monotonic clock. */
  failsAt = Infinity;
  /** With which a step has ended the run. */
  failure: Step["failure"];
  #uncalled = NONE;
  /** They have queued a record, and go on when the history does. */
  #recording = NONE;
  #dueStarts: Queue<Step> | undefined;
  #starting: Set<Step> | undefined;

  constructor(
    private readonly pending: ReadonlyMap<Operation, unknown>,
    private readonly dispatch: Dispatch | undefined,
  ) {}

  add(step: Step): void {
    this.#starting?.delete(step);
    this.#uncalled = withStep(this.#uncalled, step);
  }

  noteNewRecords(): void {
    for (const step of this.#recording) this.add(step);
    this.#recording = NONE;
  }

  /** Before the first `take`: all that have begun and lack an outcome, also those that were dropped. */
  unrecorded(): Step[] {
    return this.#uncalled.filter((it) => !it.position());
  }

  /** After `take`: those that are left to another run, or wait for one. */
  resting(): readonly Step[] {
    return this.#uncalled.length === 0 ? NONE : this.#uncalled.filter((it) => this.pending.has(it));
  }

  /** It throws the error of a step that this run has given up. */
  take(): readonly Step[] {
    if (this.#uncalled.length === 0 && !this.#dueStarts?.first()) return NONE;
    const { dispatch } = this;
    let uncalled = NONE;
    for (const it of this.#uncalled) if (this.#isOpen(it)) uncalled = withStep(uncalled, it);
    dispatch?.loans?.giveUpIfShared(uncalled);
    const failed = uncalled.find((it) => it.failure);
    this.failsAt = Infinity;
    if (failed) this.#throwUnlessDelayed(uncalled.filter((it) => it.failure));
    // A late run leaves new steps to the next. Each run calls some, however long its replay took.
    const isEnding = !!failed || (dispatch?.hasCalledSteps && dispatch.isLate());
    let due = NONE;
    this.#uncalled = NONE;
    for (const step of uncalled) {
      const isLeft =
        isEnding && !step.inStep && !step.timer && !(step.limit && !failed) && !step.claims.own();
      if (step.failure || isLeft) this.add(step);
      else if (!step.prepare()) this.#putAside(step);
      else if (step instanceof Start) (this.#dueStarts ??= new Queue()).push(step);
      else due = withStep(due, step);
    }
    if (this.#dueStarts?.first()) due = due.concat(this.#nextStarts(this.#dueStarts));
    if (dispatch) dispatch.hasCalledSteps ||= due.length > 0;
    return due;
  }

  #isOpen(step: Step): boolean {
    return this.pending.has(step) && !step.position();
  }

  #putAside(step: Step): void {
    if (step.timer || step.isSuspect || step.lacksPlace) this.add(step);
    else this.#recording = withStep(this.#recording, step);
  }

  #nextStarts(due: Queue<Step>): Step[] {
    const earlier = [...(this.#starting ?? NONE)].filter((it) => this.#isOpen(it));
    const starts: Step[] = [];
    for (let start; earlier.length + starts.length < STARTS_AT_ONCE && (start = due.first()); due.shift())
      if (this.#isOpen(start)) starts.push(start);
    this.#starting = new Set([...earlier, ...starts]);
    return starts;
  }

  /** The run's end would throw the other calls' answers away, and could do so in every run. */
  #throwUnlessDelayed(failed: Step[]): void {
    const [pending, stuck] = [[...this.pending.keys()], new Set(failed.flatMap((it) => it.callers()))];
    const calls = pending.filter((it): it is Step => it instanceof Step && it.isUnderWay() && !stuck.has(it));
    if (calls.some((it) => it.mindsACrash())) return;
    const outer = new Set(pending.map((it) => it.within)); // Such a step may only be sleeping.
    const { dispatch } = this;
    if (dispatch && performance.now() < dispatch.lastMoment && calls.some((it) => !outer.has(it.id))) {
      this.failsAt = dispatch.lastMoment;
      return;
    }
    const step = failed.reduce((first, it) => (it.inStep && !first.inStep ? it : first));
    if (dispatch) dispatch.failedStep = step.name;
    this.failure = step.failure;
    throw step.failure?.error;
  }
}
