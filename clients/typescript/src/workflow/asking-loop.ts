// A cancel interrupts nothing in a loop of plain steps, so that could ask `context.cancelled` for ever.
//
// But code that asks may instead take a yes to mean that it was interrupted, and refund what it has shipped. So
// the yes is on trial: unless the function then ends at once, the round is replayed without it.
import { type Beliefs, WrongBelief } from "./beliefs.js";
import type { History } from "./history.js";
import type { Recorder } from "./recorder.js";

const TOLD_AT_QUESTION = 100;

export class AskingLoop {
  /** The turns since the cancel in which the workflow has asked. */
  questions: number;
  wasTold = false;
  readonly #history: History;
  readonly #beliefs: Beliefs;
  #isOnTrial = false;
  #turn: number | undefined;

  constructor({ history, beliefs }: Recorder) {
    this.#history = history;
    this.#beliefs = beliefs;
    this.questions = history.round > 0 ? (history.start.questions ?? 0) : 0;
  }

  /** Call it only if nothing is pending, and the interruption is due. */
  noteQuestion(turn: number, horizon: bigint): void {
    const { cancel, began } = this.#history;
    if (!cancel || (cancel.seq >= horizon && cancel.seq >= began) || turn === this.#turn) return;
    this.#turn = turn;
    if (++this.questions === TOLD_AT_QUESTION && this.#beliefs.hold("the loop ends"))
      this.wasTold = this.#isOnTrial = true;
  }

  noteGoingOn(): void {
    if (this.#isOnTrial)
      throw new WrongBelief(`${this.#history.tag} goes on though it was told of its cancel`);
  }

  noteUndo(): void {
    this.#isOnTrial = false;
  }
}
