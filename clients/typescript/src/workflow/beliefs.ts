// What a replay takes for granted, though a run of other code or of an earlier release may not have.
//
// Such a run leaves records that this one doesn't reach. The round is then replayed without those beliefs,
// the newest first, until the whole history fits. A replay that doesn't fit has no effect.
import { HistoryMismatch } from "./errors.js";

/**
 * Before a patch's ID: the code that went on without asking for it took the old path. But it may have had only the
 * new one, before the call was added or after it was deleted.
 */
export const OLD_PATH = "old path of ";
/** The code still waits as the last run did. A deploy is free to change that. */
export const SAME_WAIT = "same wait";

const MAX_REPLAYS_OF_A_KIND = 32;

/** Only the last suspension doesn't fit. That can tell a patch's paths apart, but stops no workflow. */
export class OtherWait extends HistoryMismatch {}

/** The end of the sleep whose ID is the message was only tried, and has led to what no cancel stops. */
export class LedOn extends HistoryMismatch {}

/** Those of one round. */
export class Beliefs {
  /** Under the present doubts. */
  sleepsThatLeadOn: Set<string> | undefined;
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

  /** The code has failed short of the history's end. That another answer avoids this proves nothing. */
  trustPatches(): void {
    for (const it of this.#held ?? [])
      if (it.startsWith("patch/") || it.startsWith(OLD_PATH)) this.#held?.delete(it);
  }

  /** Prepares the next replay. If none is left, it throws the first one's mismatch. */
  revise(mismatch: HistoryMismatch): void {
    if (mismatch instanceof LedOn) {
      this.#held = undefined;
      (this.sleepsThatLeadOn ??= new Set()).add(mismatch.message);
      return;
    }
    this.sleepsThatLeadOn = undefined;
    const [tried, isOnlyWait] = [this.#doubts[this.#replays] ?? [], mismatch instanceof OtherWait];
    if (!isOnlyWait && newPaths(tried) === 0) this.#mismatch ??= mismatch;
    for (const name of [...(this.#held ?? [])].reverse())
      if (!isOnlyWait || name === SAME_WAIT || name.startsWith(OLD_PATH)) this.#add([...tried, name].sort());
    this.#held = undefined;
    if (++this.#replays === this.#doubts.length) throw this.#mismatch ?? mismatch;
    // As few patches as possible change their answer, and only for a path that fits the wait too.
    const untried = this.#doubts.splice(this.#replays);
    untried.sort((a, b) => +a.includes(SAME_WAIT) - +b.includes(SAME_WAIT) || newPaths(a) - newPaths(b));
    this.#doubts.push(...untried);
  }

  #add(doubts: string[]): void {
    const alike = this.#doubts.filter((it) => kindOf(it) === kindOf(doubts));
    const isNew = !alike.some((it) => JSON.stringify(it) === JSON.stringify(doubts));
    if (isNew && alike.length < MAX_REPLAYS_OF_A_KIND) this.#doubts.push(doubts);
  }
}

function newPaths(doubts: string[]): number {
  return doubts.filter((it) => it.startsWith(OLD_PATH)).length;
}

function kindOf(doubts: string[]): string {
  return [doubts.includes(SAME_WAIT), newPaths(doubts) > 0].join();
}
