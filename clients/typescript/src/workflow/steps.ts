// A step calls a function until that gives an outcome, or a cancel stops it.
import { setTimeout as sleep } from "node:timers/promises";
import { inspect } from "node:util";

import { MetalogError } from "../errors.js";
import { drawId, MAX_DATA_BYTES } from "../request.js";
import type { CodeCheck } from "./code-check.js";
import { type Entry, textOf } from "./entries.js";
import { asChilds, Cancelled, recordedForm } from "./errors.js";
import { Recorded } from "./operations.js";
import type { Recorder } from "./recorder.js";
import type { Twins } from "./twins.js";
import { type Content, encode } from "./values.js";

const DEFAULT_RETRIES = 3;
const MAX_FAILURE_CHARACTERS = 1000;
const FIRST_RETRY_MS = 100;
const LONGEST_RETRY_MS = 30_000;

export interface StepOptions {
  retries?: number;
  attempts?: number;
  cancellable?: boolean;
}

export class Step extends Recorded {
  /** Its record has them beside the outcome. */
  fields: Content | undefined;
  /** Whether it began in a turn that gave the cancel. */
  followsCancel = false;
  /** It began after the cancel was given, and gets that all the same. */
  isRefused = false;
  /** What its options say as `cancellable`. */
  readonly mark: boolean | undefined;
  caller: Step | undefined;
  twins: Twins | undefined;
  /** It stands for the latest call of the function. */
  call: object | undefined;
  readonly #retries: number;
  readonly #attempts: number | undefined;
  #reachedAt = 0n;
  #isSpoiled = false;

  constructor(
    recorder: Recorder,
    id: string,
    private readonly fn: (key: string, step: Step) => unknown,
    { attempts, retries = attempts ?? DEFAULT_RETRIES, cancellable }: StepOptions,
  ) {
    if (attempts !== undefined && !(Number.isInteger(attempts) && attempts >= 1))
      throw new RangeError(`\`attempts\` must be a whole number from 1 on, not ${attempts}`);
    super(recorder, recorder.history.tag, id);
    this.mark = cancellable;
    if (cancellable !== undefined) this.isCompensation = !cancellable;
    this.#retries = retries;
    this.#attempts = attempts;
  }

  override begin(code: CodeCheck): void {
    super.begin(code);
    this.#reachedAt = code.horizon > this.history.began ? code.horizon : this.history.began;
  }

  /** The run has refused its function an operation, so whatever that gives now is no outcome. */
  spoil(): void {
    this.#isSpoiled = true;
    this.caller?.spoil();
  }

  /** Whether the function must not be called. Undefined until a queued record has settled that. */
  isCancelled(): boolean | undefined {
    const { cancel } = this.history;
    if (!cancel || !this.twins || !this.#mayBeStopped()) return this.isRefused;
    // A workflow that runs itself has no dispatcher to rule twins out later, so one call must do.
    if (this.#reachedAt > cancel.seq || (this.call && !this.recorder.dispatch)) return true;
    const mayBeCalling = this.twins.mayBeCalling(cancel);
    return mayBeCalling === undefined ? undefined : !mayBeCalling;
  }

  #mayBeStopped(): boolean {
    return this.history.cancel !== undefined && this.cancellable && !this.compensates;
  }

  /** Calls the function until it gives an outcome, and queues that. A twin's outcome will do too. */
  async perform(run: { ended: AbortSignal }): Promise<void> {
    for (let failures = 0; this.#isNeeded(); failures++) {
      // A twin may have called the function already, so only a record can say that it was cancelled.
      let outcome = this.isCancelled() ? this.history.cancellation() : this.#finalFailure();
      if (outcome) return this.#put(outcome);
      try {
        const called = this.#call();
        // A plain function's result is then appended in the same turn.
        outcome = called instanceof Promise ? await called : called;
        return this.#put(outcome);
      } catch (error) {
        await this.#countAttempt(error);
        const final = this.#finalFailure();
        if (final) return this.#put(final);
        // A late run leaves the retrying to the dispatcher, which would add a twin after each timeout.
        const isLast = failures >= this.#retries || this.recorder.dispatch?.isLate();
        // An outcome that can't be recorded takes other code to mend, and a cancel the next run.
        const isFutile = (outcome && !this.#attempts) || this.#mayBeStopped();
        if ((isLast || isFutile) && this.#isNeeded() && !this.isCancelled()) throw error;
      }
      const pauseMs = Math.min(FIRST_RETRY_MS * 2 ** failures, LONGEST_RETRY_MS);
      if (this.#isNeeded() && !this.isCancelled()) await sleep(pauseMs, undefined, { signal: run.ended });
    }
  }

  #isNeeded(): boolean {
    return !this.dropped && !this.#isSpoiled && !this.history.hasEnded && !this.position();
  }

  #call(): Content | Promise<Content> {
    this.call = {};
    try {
      const value = this.fn(this.history.keyOf(this.id), this);
      if (typeof (value as Partial<PromiseLike<unknown>> | undefined)?.then !== "function") return { value };
      const dispatch = this.recorder.dispatch ?? { openCalls: 0 };
      dispatch.openCalls++;
      return Promise.resolve(value).then(
        (value) => (dispatch.openCalls--, { value }),
        (error: unknown) => (dispatch.openCalls--, this.#outcomeOf(error)),
      );
    } catch (error) {
      return this.#outcomeOf(error);
    }
  }

  /** Throws the error again unless it is terminal. */
  #outcomeOf(error: unknown): Content {
    const content = recordedForm(error);
    if (!content) throw error;
    // A function that awaits another workflow's result may pass that one's cancel on.
    const isCancel = (content.classes as string[] | undefined)?.includes(Cancelled.name);
    return this.#mayBeStopped() && isCancel ? this.history.cancellation() : asChilds(content);
  }

  #put(outcome: Content): void {
    if (!this.#isNeeded()) return;
    let data = Buffer.from(encode({ ...outcome, ...this.origin(), ...this.fields }));
    if (data.length > MAX_DATA_BYTES) {
      const message = `the data has ${data.length} bytes; the limit is ${MAX_DATA_BYTES}`;
      if (this.#attempts) throw new MetalogError({ code: "too_large", message });
      // The function has had its effect, and a further call would only give the same.
      const name = this.id.slice("step/".length);
      const error = `the result of the step '${name}' takes ${data.length} bytes; the limit is ${MAX_DATA_BYTES}`;
      data = Buffer.from(encode({ error, ...this.origin(), ...this.fields }));
    }
    this.recorder.put(this.id, data);
  }

  async #countAttempt(error: unknown): Promise<void> {
    if (!this.#attempts || !this.#isNeeded()) return;
    const cause = error instanceof Error ? String(error) : inspect(error);
    const id = `attempt/${this.history.keyOf(this.id)}/${drawId()}`;
    await this.recorder.appendNow(id, { error: cause.slice(0, MAX_FAILURE_CHARACTERS) });
  }

  #finalFailure(): Content | undefined {
    if (!this.#attempts) return undefined;
    const failures = this.history.attempts?.get(this.history.keyOf(this.id)) ?? [];
    if (failures.length < this.#attempts) return undefined;
    const [name, cause] = [this.id.slice("step/".length), textOf(failures.at(-1) as Entry, "error") ?? ""];
    return { error: `the step '${name}' has used up its attempts (${this.#attempts}): ${cause}` };
  }
}
