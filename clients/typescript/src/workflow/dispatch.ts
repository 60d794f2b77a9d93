// What a run knows of the cluster's call that began it. docs/protocol/dispatcher.md describes the call.

export class Dispatch {
  hasCalledSteps = false;
  /** Of steps' functions. */
  openCalls = 0;
  /** The history's last record, at the run's first read. */
  openedAt = 0n;
  readonly #began = performance.now();

  constructor(
    private readonly logTime: number,
    private readonly timeoutMs: number,
    // An earlier release of the cluster doesn't say, and then any call may overlap.
    private readonly overlapMs = timeoutMs,
    private readonly seen?: string,
  ) {}

  /** Whether the call may be older than this record. It may have been delayed, or repeated. */
  mayPrecede(seq: bigint): boolean {
    return this.seen !== undefined && seq > BigInt(this.seen);
  }

  /** The monotonic time at which the dispatcher expects the log to reach this time. */
  estimate(logTime: number): number {
    return this.#began + logTime - this.logTime;
  }

  /**
   * Whether another run may be going on. A step that hangs would renew that for ever, so it holds only for
   * two timeouts after this time of the log.
   */
  mayOverlap(since: number, hasUnknownRun: boolean): boolean {
    const elapsedMs = this.elapsedMs();
    const isAlone = !hasUnknownRun && this.overlapMs <= elapsedMs && elapsedMs < this.timeoutMs;
    return !isAlone && this.logTime + elapsedMs < since + 2 * this.timeoutMs;
  }

  elapsedMs(): number {
    return performance.now() - this.#began;
  }

  hasTimedOut(): boolean {
    return performance.now() >= this.#began + this.timeoutMs;
  }

  /** Past the call's timeout the cluster would start a twin. Half is left for the steps under way. */
  isLate(): boolean {
    return performance.now() >= this.#began + this.timeoutMs / 2;
  }
}
