// An append's date: a trim point that the log had reached before its call began. With a later one, the repeat
// of a record that is trimmed during the call would land again. With too early a one, a new call is refused.
import { Malformed, type Reader } from "./wire.js";

/**
 * An append first asks for a date, unless an answer has brought the trim point within this time. An engine
 * waits longer before it acknowledges a trim, so a call that begins afterwards is dated by that trim.
 */
const LIFETIME_MS = 100;
/**
 * An engine acknowledges a trim at least this long after the others have heard of it. That makes up for ages
 * which were as long on their way.
 */
const ALLOWED_DELAY_MS = 400;

/** The log was trimmed before this number by that real time. */
export interface TrimPoint {
  before: bigint;
  by: number;
}

export class Dates {
  trimmedBefore = 1n;
  freshUntil = -Infinity;
  #newestFirst: TrimPoint[] = [];

  /** Must come before a call waits for anything. */
  begin(): TrimPoint {
    return { before: this.trimmedBefore, by: performance.now() };
  }

  dateOf(began: TrimPoint = { before: 1n, by: -Infinity }, slackMs = 0): bigint {
    if (began.before >= this.trimmedBefore) return this.trimmedBefore;
    const told = this.#newestFirst.find(({ by }) => by <= began.by + slackMs)?.before ?? 0n;
    return told > began.before ? told : began.before;
  }

  /** No later trim was acknowledged before the call, if the ages left after this time. */
  dateAtBest(began: TrimPoint | undefined, askedAt: number): bigint {
    return this.dateOf(began, performance.now() - askedAt - ALLOWED_DELAY_MS);
  }

  /** From an answer that needed the quorum. After a restore it may be lower than the last. */
  renew(trimmedBefore: bigint, now: number): void {
    this.trimmedBefore = trimmedBefore;
    this.freshUntil = now + LIFETIME_MS;
  }

  /** Takes an engine's list of trim points, and returns the newest. */
  hear(message: Reader): bigint {
    const now = performance.now();
    const points: TrimPoint[] = [];
    message.skip(12);
    while (!message.ended) points.push({ before: message.u64(), by: now - message.u53() / 1000 });
    const newest = points[0]?.before;
    if (newest === undefined) throw new Malformed();
    this.#newestFirst = points;
    if (newest > this.trimmedBefore) this.trimmedBefore = newest;
    return newest;
  }
}
