// The compensations that steps have registered, which run once the workflow's function has thrown.
import type { Done, Step } from "./steps.js";
import type { Content } from "./values.js";

export type Undo<T = unknown> = (key: string, done: Done<T>) => unknown;

export function undoName(name: string): string {
  return `$undo ${name}`;
}

/** The workflow's result, if this undo has failed for good. */
export function undoFailure(name: string, error: Error): Content {
  return { error: `the step '${name}' has failed: ${error.message}`, step: name };
}

interface Registered {
  turn: number;
  step: Step;
  undo: Undo;
}

export class Undos {
  readonly #all: Registered[] = [];

  add(turn: number, step: Step, undo: Undo): void {
    this.#all.push({ turn, step, undo });
  }

  /** Their calls may still be under way, and must end before their undos. */
  droppedSteps(): Step[] {
    return this.#latestFirst().flatMap(({ step }) => (step.isAbandoned ? [step] : []));
  }

  /** The steps to make. Every registered step must have its record. */
  due(): { name: string; fn: (key: string) => unknown }[] {
    return this.#latestFirst().flatMap(({ step, undo }) => {
      const done = step.done();
      return done ? [{ name: undoName(step.name), fn: withDone(undo, done) }] : [];
    });
  }

  /** Within a turn, the order in which branches begin differs between languages. */
  #latestFirst(): Registered[] {
    const idOf = ({ step }: Registered): Buffer => Buffer.from(step.id);
    return [...this.#all].sort((one, other) => other.turn - one.turn || idOf(other).compare(idOf(one)));
  }
}

/** Nothing reads an undo's result, so one that isn't JSON must not hold up the others. */
function withDone(undo: Undo, done: Done): (key: string) => Promise<void> {
  return async (key) => void (await undo(key, done));
}
