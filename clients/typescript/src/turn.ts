// A caller's turn: it runs its own operation on the state that the engine gave, and then other callers'.
import { createContext, Script } from "node:vm";

import { jsonOf } from "./json.js";

/** Well within the time for which the engine keeps the others waiting. */
const MS_FOR_OTHERS = 200;
const COMMIT_BYTES = 768 << 10;

export interface Operation {
  id: string;
  op: unknown;
}

/** From the states and an operation to the new states and the answer. */
export type Transition<S> = (states: S[], op: unknown) => readonly [readonly S[], unknown];

let timed: { script: Script; globals: { work?: () => void } } | undefined;

/** Only a script's timeout can end code that never yields. */
function runForAtMost(timeout: number, work: () => void): void {
  timed ??= { script: new Script("work()"), globals: createContext() };
  timed.globals.work = work;
  try {
    timed.script.runInContext(timed.globals, { timeout });
  } catch {
    // What it has finished counts.
  }
}

export class Turn<S> {
  /**
   * As text, so that a reducer that changes its state in place and then fails leaves no trace. It is replaced in
   * one step, since a timeout may strike between any two.
   */
  #progress: { states: string; operations: string; bytes: number };

  constructor(
    states: readonly S[],
    private readonly transition: Transition<S>,
  ) {
    this.#progress = { states: listOf(states), operations: "", bytes: 0 };
  }

  /** Returns the answer, as it will be recorded. */
  run({ id, op }: Operation): unknown {
    const { states, operations, bytes } = this.#progress;
    const opText = jsonOf("the operation", op);
    const [changed, answer] = this.transition(JSON.parse(states) as S[], op);
    const answerText = jsonOf("the answer", answer);
    const done = `{"id":${JSON.stringify(id)},"op":${opText},"answer":${answerText}}`;
    this.#progress = {
      states: listOf(changed),
      operations: bytes === 0 ? done : `${operations},${done}`,
      bytes: bytes + Buffer.byteLength(done),
    };
    return JSON.parse(answerText);
  }

  /** One that fails or hangs is left to its own caller. */
  runForOthers(operations: Operation[]): void {
    runForAtMost(MS_FOR_OTHERS, () => {
      for (const operation of operations) {
        try {
          if (this.#progress.bytes <= COMMIT_BYTES) this.run(operation);
        } catch {
          // Its own caller will see why.
        }
      }
    });
  }

  commit(): string {
    const { states, operations, bytes } = this.#progress;
    return `{"states":${bytes === 0 ? "[]" : states},"operations":[${operations}]}`;
  }
}

function listOf(states: readonly unknown[]): string {
  return `[${states.map((state) => jsonOf("the state", state)).join()}]`;
}
