// What interrupts a round's operations: its cancel, or else its function's end. A round has one interruption.
//
// A branch that goes on afterwards may be a handler, or a loop that nobody awaits. Where only its author can
// tell which, the run fails and names the operation.
import { type Entry, STOP_STEPS } from "./entries.js";
import { Abandoned, Cancelled, Undecided } from "./errors.js";
import type { History } from "./history.js";
import { type Position, positionOf, precedes } from "./position.js";
import type { Recorder } from "./recorder.js";
import type { Content } from "./values.js";

const MAX_CHAINED_SLEEPS = 10;
const MAX_CHAINED_STEPS = 100;
const MAX_LATE_STEPS = 1000;
const MAX_REFUSED_WAITS = 100_000;
const ADVICE = "await that branch, or say whether the operation is cancellable";

/**
 * What has led to an operation since the cancel, one outcome after another, while the interruption waited for
 * the steps under way. A long chain is a polling loop, which would hold that up for ever.
 */
export class Chain {
  static readonly EMPTY = new Chain(0, 0);

  private constructor(
    private readonly sleeps: number,
    private readonly steps: number,
  ) {}

  after(isSleep: boolean): Chain {
    return isSleep ? new Chain(this.sleeps + 1, this.steps) : new Chain(this.sleeps, this.steps + 1);
  }

  hasSleptEnough(): boolean {
    return this.sleeps >= MAX_CHAINED_SLEEPS;
  }

  hasSteppedEnough(): boolean {
    return this.steps >= MAX_CHAINED_STEPS;
  }
}

export class Interruption {
  wasGiven = false;
  gaveCancel = false;
  /** It has begun an operation since it was given the cancel. */
  hasGoneOn: boolean;
  /** What the branches get, once the function has ended. */
  end: Content | undefined;
  readonly #history: History;
  /** In an earlier round. */
  readonly #wasCancelled: boolean;
  #hasReturned = false;
  #lateSteps: Map<string, number> | undefined;
  #refusedWaits = 0;
  #turnsPastStop: Set<number> | undefined;

  constructor(private readonly recorder: Recorder) {
    const history = (this.#history = recorder.history);
    // An earlier release gives the workflow a second cancel, if a trim has let one in.
    this.#wasCancelled =
      !!history.start.was_cancelled && (!history.cancel || recorder.beliefs.hold("one cancel"));
    this.hasGoneOn = this.#wasCancelled;
  }

  /** Whether the workflow has been given it. */
  knowsOfCancel(): boolean {
    return this.gaveCancel || this.#wasCancelled;
  }

  isPast(): boolean {
    return this.wasGiven || this.#wasCancelled;
  }

  /** The record from which on the cancel also stops the operations that have no option. */
  stop(): Entry | undefined {
    return this.#history.get(STOP_STEPS);
  }

  noteEnd(result: Content): void {
    this.#hasReturned = !("error" in result);
    const [{ name }, how] = this.#hasReturned ? [Abandoned, "returned"] : [Cancelled, "failed"];
    this.end = { error: `${this.#history.tag} has ${how}`, classes: [name], cancelled: true };
  }

  noteGiven(): void {
    this.wasGiven = true;
    this.gaveCancel = !this.end;
  }

  /** What stops a cancellable operation, if there is a cause. */
  error(): Content | undefined {
    if (this.end && !this.gaveCancel) return this.end;
    return this.#history.cancel || this.#wasCancelled ? this.#history.cancellation() : undefined;
  }

  isDue(): boolean {
    return !this.wasGiven && (!!this.end || (!!this.#history.cancel && !this.#wasCancelled));
  }

  isDueBefore(position: Position): boolean {
    return this.isDue() && (!!this.end || precedes(positionOf(this.#history.cancel) as Position, position));
  }

  /**
   * Whether a cancellable wait that begins now gets the error at once. That leaves no record, and earlier code
   * may have lacked the mark.
   */
  refusesWait(id: string): boolean {
    if (!this.isPast() || !this.recorder.beliefs.hold("refused waits")) return false;
    if (++this.#refusedWaits <= MAX_REFUSED_WAITS) return true;
    throw new Undecided(`a loop of ${this.#history.tag} keeps catching the error of '${id}'`);
  }

  /** A catch-all may have taken `Abandoned` for a failure, and must not begin its fallback. */
  checkUnmarked(id: string): void {
    if (!this.wasGiven || this.gaveCancel || !this.#hasReturned) return;
    const problem = `has returned, and a branch that it left behind has begun '${id}'`;
    throw new Undecided(`${this.#history.tag} ${problem}: ${ADVICE}`);
  }

  stuckAt(id: string): Error {
    const problem = `has ended, and a branch that it left behind waits at '${id}'`;
    return new Undecided(`${this.#history.tag} ${problem}: ${ADVICE}`);
  }

  /** A loop that catches every error would have its operations stopped for ever. */
  checkPastStop(id: string, horizon: bigint, turn: number): void {
    const stop = this.stop();
    if (stop && horizon >= stop.seq && (this.#turnsPastStop ??= new Set()).add(turn).size > MAX_LATE_STEPS)
      throw new Undecided(`${this.#history.tag} has had its steps stopped, and has gone on to '${id}'`);
  }

  /** A branch that has been left behind begins an unmarked step. */
  countLateStep(id: string): void {
    this.#lateSteps ??= new Map();
    this.#lateSteps.set(id, this.#lateSteps.size + 1);
  }

  checkLateStep(id: string): void {
    if ((this.#lateSteps?.get(id) ?? 0) <= MAX_LATE_STEPS) return;
    throw new Undecided(
      `a branch of ${this.#history.tag} was told to stop, and has gone on to '${id}': ` +
        "give that step cancellable: true, or false if it must be made",
    );
  }
}
