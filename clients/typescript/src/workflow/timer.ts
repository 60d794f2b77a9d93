// A sleep, or a wait's timeout. The log says when it has ended, and local clocks only when to ask it.
import type { History } from "./history.js";
import { earlier, type Position, positionOf } from "./position.js";
import type { Recorder } from "./recorder.js";
import type { Content } from "./values.js";

/** A negative length leads to a time that has passed. */
export function checkedMs(ms: number): number {
  if (!Number.isFinite(ms)) throw new RangeError(`${ms} is not a number of milliseconds`);
  return Math.max(ms, 0);
}

export function timerFields(ms: number): { value: number; ms: number } {
  return { value: Date.now() + ms, ms };
}

export class Timer {
  readonly #recorder: Recorder;
  readonly #history: History;
  #ownEnd: number | undefined;
  #due: number | undefined;
  /** By the monotonic clock: when the time is certainly up, and when the wall clock suggests that it is. */
  #ringAt = Infinity;
  #askAt = Infinity;
  #asked: string | undefined;

  constructor(
    recorder: Recorder,
    readonly id: string,
  ) {
    this.#recorder = recorder;
    this.#history = recorder.history;
  }

  start(ms: number, origin: Content): void {
    const fields = timerFields(Math.ceil(ms));
    this.#ownEnd = fields.value;
    this.#recorder.put(this.id, { ...fields, ...origin });
  }

  position(): Position | undefined {
    const history = this.#history;
    const start = history.get(this.id);
    if (!start) return undefined;
    if (this.#due === undefined) {
      this.#due = history.due(start);
      this.#ringAt = this.#latestEnd(this.#due);
      // Another run's record may be of any age. The log's clock may be far ahead of that run's.
      const end = Number(history.content(start).value);
      if (end !== this.#ownEnd) {
        const byWallClock = performance.now() + Math.min(this.#due, end) - Date.now();
        this.#askAt = Math.min(byWallClock, this.#recorder.dispatch?.estimate(this.#due) ?? Infinity);
      }
    }
    const past = positionOf(history.firstPast(start, this.#due), this.#due, start.seq);
    return earlier(past, positionOf(history.get(`alarm/${start.seq}`), this.#due, start.seq));
  }

  /** Queues the record that is due, if any. Gives the monotonic time at which to call it again. */
  poll(): number {
    const [start, now] = [this.#history.get(this.id), performance.now()];
    if (!start || this.#due === undefined) return Infinity;
    if (this.#asked && this.#history.get(this.#asked)) {
      this.#ringAt = Math.min(this.#ringAt, this.#latestEnd(this.#due));
      this.#asked = undefined;
    }
    if (now >= this.#ringAt) {
      this.#recorder.put(`alarm/${start.seq}`, {});
      return Infinity;
    }
    if (now >= this.#askAt) {
      // This machine's clock may be ahead. A new record shows what time the log has.
      this.#asked = `clock/${this.#history.last}`;
      this.#askAt = Infinity;
      this.#recorder.put(this.#asked, {});
    }
    return Math.min(this.#ringAt, this.#askAt);
  }

  /** When the dispatcher must call, by the log's clock. */
  wakeTimes(): { until?: number } {
    return this.#due === undefined ? {} : { until: Math.ceil(this.#due) };
  }

  #latestEnd(due: number): number {
    return performance.now() + due - this.#history.time;
  }
}
