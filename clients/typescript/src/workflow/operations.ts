// The things that a workflow awaits. Each finds its end, and its outcome, in the history alone.
import { setTimeout as sleep } from "node:timers/promises";

import { HistoryMismatch, recordedForm, WaitTimeout } from "./errors.js";
import { type Entry, type History, SIGNAL_PREFIX } from "./history.js";
import { earlier, type Position, positionOf, precedes } from "./position.js";
import type { Recorder } from "./recorder.js";
import { Timer } from "./timer.js";
import { type Content, encode, same } from "./values.js";

const FIRST_RETRY_MS = 100;
const LONGEST_RETRY_MS = 30_000;

export abstract class Operation {
  readonly timer?: Timer;
  dropped = false;
  /** Whether the workflow's cancel ends it. */
  cancellable = false;
  inStep = false;
  protected readonly history: History;

  constructor(
    protected readonly recorder: Recorder,
    readonly id: string,
  ) {
    this.history = recorder.history;
  }

  /** Where in the log it ended, if it has. */
  abstract position(): Position | undefined;

  /** Whether every run will agree on the position. If not, it queues the record that settles it. */
  isCertain(): boolean {
    return true;
  }

  /** Its outcome. This is called once, when the workflow is given it. */
  finish(): Content {
    return {};
  }
}

/** An operation that ends with one record of its own. */
export class Recorded extends Operation {
  constructor(
    recorder: Recorder,
    readonly tag: string,
    id: string,
  ) {
    super(recorder, id);
  }

  position(): Position | undefined {
    return positionOf(this.history.get(this.id, this.tag));
  }

  override finish(): Content {
    return this.history.content(this.history.get(this.id, this.tag) as Entry);
  }
}

export class Step extends Recorded {
  /** See WaitCounts. */
  waits: Record<string, number> | undefined;

  constructor(
    recorder: Recorder,
    id: string,
    private readonly fn: (key: string) => unknown,
    private readonly retries: number,
  ) {
    super(recorder, recorder.history.tag, id);
  }

  /** Calls the function until it gives an outcome, and queues that. A twin's outcome will do too. */
  async perform(run: { ended: AbortSignal }): Promise<void> {
    for (let failures = 0; this.#isNeeded(); failures++) {
      // A twin may have called the function already, so only a record can say that it was cancelled.
      if (this.cancellable && this.history.cancel)
        return this.recorder.put(this.id, this.history.cancellation());
      let content: Content | undefined;
      try {
        const value = this.fn(this.history.keyOf(this.id));
        // A plain function's result is then appended in the same turn.
        content = {
          value:
            typeof (value as Partial<PromiseLike<unknown>> | undefined)?.then === "function"
              ? await value
              : value,
        };
      } catch (error) {
        content = recordedForm(error);
        // A late run leaves the retrying to the dispatcher, which would add a twin after each timeout.
        const givesUp = failures >= this.retries || this.recorder.dispatch?.isLate();
        if (!content && this.#isNeeded() && givesUp) throw error;
      }
      if (!this.#isNeeded()) return;
      if (content) return this.recorder.put(this.id, { ...content, waits: this.waits });
      await sleep(Math.min(FIRST_RETRY_MS * 2 ** failures, LONGEST_RETRY_MS), undefined, {
        signal: run.ended,
      });
    }
  }

  #isNeeded(): boolean {
    return !this.dropped && !this.position();
  }
}

export class Send extends Recorded {
  readonly #name: string;
  readonly #content: Content;
  readonly #tombstone: Entry | undefined;

  constructor(recorder: Recorder, workflow: string, event: string, value: unknown, number: number) {
    super(recorder, workflow, SIGNAL_PREFIX + recorder.history.keyOf(`signal/${number}/${event}`));
    this.#name = `signal ${number} of '${event}' to ${workflow}`;
    this.#content = this.history.content({
      tag: workflow,
      id: this.id,
      data: Buffer.from(encode({ event, value })),
    });
    if (!this.history.get(this.id, workflow)) this.#tombstone = this.history.takeTombstone(workflow);
    if (!this.#tombstone) recorder.put(this.id, { event, value }, workflow);
  }

  override position(): Position | undefined {
    return positionOf(this.#tombstone) ?? super.position();
  }

  override finish(): Content {
    // Signals are told apart by counting, so changed code could take another one's record for its own.
    if (this.#tombstone || same(super.finish(), this.#content)) return {};
    throw new HistoryMismatch(`${this.history.tag} has already sent ${this.#name}, with another value`);
  }
}

export class Sleep extends Operation {
  override readonly timer: Timer;

  constructor(recorder: Recorder, id: string, ms: number) {
    super(recorder, id);
    this.timer = new Timer(recorder, id);
    this.timer.start(ms);
  }

  position(): Position | undefined {
    return this.timer.position();
  }
}

/** An earlier run's timeout holds even if this run's code gives none. */
export class Wait extends Operation {
  override readonly timer: Timer;

  constructor(
    recorder: Recorder,
    readonly event: string,
    number: number,
    private readonly timeoutMs: number | undefined,
    private readonly taken: Map<string, number>,
  ) {
    super(recorder, `wait/${number}/${event}`);
    this.timer = new Timer(recorder, `deadline/${number}/${event}`);
    if (timeoutMs !== undefined && !this.#candidate() && !this.#verdict()) this.timer.start(timeoutMs);
  }

  position(): Position | undefined {
    const [event, expiry] = [this.#candidate(), this.timer.position()];
    return event && this.#came() ? positionOf(event) : earlier(expiry, positionOf(this.#verdict()));
  }

  override isCertain(): boolean {
    // A twin of format 1 goes by its own clock, and agrees with this run only through the verdict.
    if (this.timeoutMs === undefined && !this.history.get(this.timer.id)) return true;
    this.recorder.put(this.id, { value: this.#came() });
    return this.#verdict() !== undefined;
  }

  override finish(): Content {
    if (!this.#came()) return { error: `no '${this.event}' came in time`, classes: [WaitTimeout.name] };
    const event = this.#candidate();
    if (!event) throw new HistoryMismatch(`${this.history.tag} has no '${this.event}' left for ${this.id}`);
    count(this.taken, this.event);
    return { value: this.history.content(event).value };
  }

  #verdict(): Entry | undefined {
    return this.history.get(this.id);
  }

  #candidate(): Entry | undefined {
    return this.history.event(this.event, this.taken.get(this.event) ?? 0);
  }

  #came(): boolean {
    const verdict = this.#verdict();
    if (verdict) return Boolean(this.history.content(verdict).value);
    const [event, expiry] = [positionOf(this.#candidate()), this.timer.position()];
    return event !== undefined && (!expiry || precedes(event, expiry));
  }
}

export function count(counts: Map<string, number>, what: string): number {
  const next = (counts.get(what) ?? 0) + 1;
  counts.set(what, next);
  return next;
}
