// What a replay takes for granted, though a run of older code or of an earlier release may not have.
//
// Such a run leaves records that this one doesn't reach. The round is then replayed without those beliefs,
// the newest first, until the whole history fits. A replay that doesn't fit has no effect.
import type { HistoryMismatch } from "./errors.js";

const MAX_REPLAYS = 32;

/** Those of one round. */
export class Beliefs {
  #held: Set<string> | undefined;
  /** For each replay, in order. */
  readonly #doubts: string[][] = [[]];
  #replays = 0;
  #mismatch: HistoryMismatch | undefined;

  /** False if this replay is to do without it. */
  hold(name: string): boolean {
    if (this.#doubts[this.#replays]?.includes(name)) return false;
    (this.#held ??= new Set()).add(name);
    return true;
  }

  /** Prepares the next replay. If none is left, it throws the first one's mismatch. */
  revise(mismatch: HistoryMismatch): void {
    this.#mismatch ??= mismatch;
    for (const name of [...(this.#held ?? [])].reverse()) {
      const doubts = [...(this.#doubts[this.#replays] ?? []), name].sort();
      if (!this.#doubts.some((it) => JSON.stringify(it) === JSON.stringify(doubts)))
        this.#doubts.push(doubts);
    }
    this.#held = undefined;
    if (++this.#replays === Math.min(this.#doubts.length, MAX_REPLAYS)) throw this.#mismatch;
  }
}
