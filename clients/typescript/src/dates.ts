// An append's date: the newest trim point that its client knew. By that the cluster refuses an attempt which is
// so late that the ID of the call's record may be gone.

/** A call that is older may have had a record with its ID at its start, so it gets no new date. */
export const REDATING_MS = 10_000;
/** An append first asks for a date, unless an answer has brought the trim point within this time. */
const LIFETIME_MS = 1000;

export class Dates {
  trimmedBefore = 1n;
  freshUntil = -Infinity;

  /** From an answer that needed the quorum. After a restore it may be lower than the last. */
  renew(trimmedBefore: bigint, now: number): void {
    this.trimmedBefore = trimmedBefore;
    this.freshUntil = now + LIFETIME_MS;
  }
}
