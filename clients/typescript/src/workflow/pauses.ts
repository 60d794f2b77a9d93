// The pauses between a step's calls that must outlast a run. `pause/KEY/N` is the timer of a step's Nth.
import { summaryOf } from "./causes.js";
import { type Entry, PAUSE_PREFIX, textOf } from "./entries.js";
import { isRetryAfter } from "./errors.js";
import type { History } from "./history.js";
import type { Recorder } from "./recorder.js";
import { Timer, timerFields } from "./timer.js";
import type { Content } from "./values.js";

/** The first pause and the longest, in milliseconds. */
export type Backoff = readonly [first: number, longest: number];

const SHORTEST_MS = 10;
const MAX_FAILURE_CHARACTERS = 1000;

export function checkedBackoff(backoff: Backoff): Backoff {
  const [first, longest] = Array.isArray(backoff) && backoff.length === 2 ? (backoff as Backoff) : [NaN, NaN];
  if (Number.isFinite(first) && Number.isFinite(longest) && first > 0 && first <= longest)
    return [first, longest];
  throw new RangeError("`backoffMs` must be the first pause and the longest, both above 0");
}

/** Those of one step. */
export class Pauses {
  readonly #history: History;
  /** The ID of this run's last, which may still be queued. */
  #begun: string | undefined;
  #timer: Timer | undefined;

  constructor(
    private readonly recorder: Recorder,
    private readonly step: string,
  ) {
    this.#history = recorder.history;
  }

  /** Workflows that have failed together get different pauses, unless the error names one. */
  begin(error: unknown, [first, longest]: Backoff = [0, 0]): void {
    const count = this.#all().length;
    const ms = isRetryAfter(error)
      ? error.ms
      : Math.min(first * 2 ** count, longest) * (1 - Math.random() / 4);
    this.#begun = `${PAUSE_PREFIX}${this.#history.keyOf(this.step).slice(0, 16)}/${count + 1}`;
    this.recorder.put(this.#begun, {
      ...timerFields(Math.ceil(Math.max(ms, SHORTEST_MS))),
      step: this.step,
      error: summaryOf(error).slice(0, MAX_FAILURE_CHARACTERS),
    });
  }

  isRecording(): boolean {
    return this.#begun !== undefined && !this.#history.get(this.#begun);
  }

  /** An operator's retry ends it. */
  current(): Timer | undefined {
    const last = this.#all().at(-1);
    if (!last || last.seq < this.#history.retriedAt) return undefined;
    if (this.#timer?.id !== last.id) this.#timer = new Timer(this.recorder, last.id);
    return this.#timer.position() ? undefined : this.#timer;
  }

  /** What a suspension says of the last. */
  failure(): Content {
    const pauses = this.#all();
    return {
      error: textOf(pauses.at(-1) as Entry, "error"),
      step: this.step.replace(/^step\//, ""),
      attempt: pauses.length,
    };
  }

  #all(): Entry[] {
    return this.#history.pauses?.get(this.step) ?? [];
  }
}
