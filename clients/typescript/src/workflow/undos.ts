// The compensations that steps have registered, which run once the workflow's function has thrown.
import { Cancelled, recordedForm } from "./errors.js";
import type { Backoff } from "./pauses.js";
import { isRunning } from "./running-calls.js";
import type { Done, Step, Undo } from "./steps.js";
import type { Timer } from "./timer.js";
import type { Content } from "./values.js";

export function undoName(name: string): string {
  return `$undo ${name}`;
}

/** The workflow's result, if this undo has failed for good. */
export function undoFailure(name: string, error: Error): Content {
  const form = error instanceof Cancelled ? undefined : recordedForm(error);
  return { ...form, error: `the step '${name}' has failed: ${error.message}`, step: name };
}

export interface DueUndo {
  name: string;
  fn: (key: string) => unknown;
  notBefore: Timer | undefined;
  limit: string | undefined;
  backoffMs: Backoff | undefined;
}

interface Registered {
  turn: number;
  step: Step;
  undo: Undo;
}

export class Undos {
  #all: Registered[] = [];
  #left: Step[] = [];

  add(turn: number, step: Step, undo: Undo): void {
    this.#all.push({ turn, step, undo });
  }

  /** The function goes no further. Its steps that may have been called still get their outcomes. */
  giveUp(unrecorded: Step[]): void {
    const begun = unrecorded.filter((it) => it.claims.wereMade());
    this.#left = begun.filter((it) => !(it.cancellable || it.isAbandoned || it.claims.hasUndo || it.isUndo));
    const uncalled = new Set(unrecorded.filter(({ claims }) => !claims.wereMade() && !claims.mayLackACall()));
    this.#all = this.#all.filter(({ step }) => !uncalled.has(step));
  }

  /** Their calls may still be under way, and must end before the undos. */
  unfinishedSteps(): Step[] {
    const steps = this.#latestFirst().map(({ step }) => step);
    return [...this.#left, ...steps.filter((it) => it.isAbandoned || !it.position())];
  }

  /**
   * Every registered step must have its record. Once a call has succeeded, the step's key makes any other
   * harmless. Otherwise the undo must not overtake one.
   */
  due(): DueUndo[] {
    return this.#latestFirst().flatMap(({ step, undo }) => {
      const done = step.done();
      if (!done) return [];
      const notBefore = done.hasValue ? undefined : step.openCall();
      return [
        {
          name: undoName(step.name),
          fn: withDone(undo, done, step.claims.timeoutMs()),
          notBefore,
          limit: step.limit,
          backoffMs: step.backoff,
        },
      ];
    });
  }

  /** Within a turn, the order in which branches begin differs between languages. */
  #latestFirst(): Registered[] {
    const idOf = ({ step }: Registered): Buffer => Buffer.from(step.id);
    return [...this.#all].sort((one, other) => other.turn - one.turn || idOf(other).compare(idOf(one)));
  }
}

/** Nothing reads an undo's result, so one that isn't JSON must not hold up the others. */
function withDone(undo: Undo, done: Done, timeoutMs: number): (key: string) => Promise<void> {
  return async (key) => {
    if (!done.hasValue && isRunning(done.key, timeoutMs))
      throw new Error("a call of the step to be undone is still running in this process");
    await undo(key, done);
  };
}
