/** An alarm that rings no later than this is on time. */
const SLACK_MS = 10;

/**
 * The time by which a session's timeouts go. While the event loop is blocked or the process is frozen, nothing
 * is sent or read, and that says nothing about the cluster. So this clock stands still from when its alarm is
 * overdue until that has rung.
 */
export class Clock {
  alarm = Infinity;
  /** The last reading, and its real time. */
  now = 0;
  real = 0;
  #stalled = 0;

  read(): number {
    this.real = performance.now();
    const now = this.real - this.#stalled;
    if (now <= this.alarm + SLACK_MS) return (this.now = now);
    this.now = Math.max(this.alarm + SLACK_MS, this.now);
    this.#stalled = this.real - this.now;
    return this.now;
  }

  msToAlarm(): number {
    return Math.max(Math.ceil(this.alarm + this.#stalled - performance.now()), 0);
  }

  /** A stall shows only from the alarm on. With the alarm here, half of what is left survives it. */
  halfwayTo(deadline: number): number {
    return Math.min(deadline, Math.max((this.now + deadline) / 2, this.now + SLACK_MS));
  }
}
