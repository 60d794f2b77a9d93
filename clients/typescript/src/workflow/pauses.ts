// The pauses between a step's calls that must outlast a run. `pause/KEY/N` is the timer of a step's Nth.
import { errorsWithin, failureOf } from "./causes.js";
import { type Entry, fieldsOf, PAUSE_PREFIX, textOf } from "./entries.js";
import { isRetryAfter } from "./errors.js";
import type { History } from "./history.js";
import type { Recorder } from "./recorder.js";
import { Timer, timerFields } from "./timer.js";
import type { Content } from "./values.js";

/** The first pause and the longest, in milliseconds. */
export type Backoff = readonly [first: number, longest: number];

const SHORTEST_MS = 10;

export function checkedBackoff(backoff: Backoff): Backoff {
  const [first, longest] = Array.isArray(backoff) && backoff.length === 2 ? (backoff as Backoff) : [NaN, NaN];
  if (Number.isFinite(first) && Number.isFinite(longest) && first > 0 && first <= longest)
    return [first, longest];
  throw new RangeError("`backoffMs` must be the first pause and the longest, both above 0");
}

/** Those of one step. */
export class Pauses {
  readonly #history: History;
  #timer: Timer | undefined;

  constructor(
    private readonly recorder: Recorder,
    private readonly step: string,
  ) {
    this.#history = recorder.history;
  }

  /**
   * The record of the next one, if there is any. Workflows that have failed together get different pauses, unless
   * the error names one.
   */
  after(error: unknown, backoff: Backoff | undefined): Record<string, Content> | undefined {
    const asked = errorsWithin(error).filter(isRetryAfter);
    const ms =
      asked.length > 0
        ? asked.reduce((most, it) => Math.max(most, it.ms), 0)
        : backoff && this.#drawn(backoff);
    if (ms === undefined) return undefined;
    const id = `${PAUSE_PREFIX}${this.#history.keyOf(this.step).slice(0, 16)}/${this.#all().length + 1}`;
    const fields = { step: this.step, error: failureOf(error), asked: asked.length > 0 || undefined };
    return { [id]: { ...timerFields(Math.ceil(Math.max(ms, SHORTEST_MS))), ...fields } };
  }

  #drawn([first, longest]: Backoff): number {
    const count = this.#all().filter((it) => !fieldsOf(it).asked).length;
    return Math.min(first * 2 ** count, longest) * (1 - Math.random() / 4);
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
