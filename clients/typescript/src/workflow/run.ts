// One run of a workflow.
import { AsyncResource } from "node:async_hooks";
import { setMaxListeners } from "node:events";

import { MetalogError } from "../errors.js";
import { LONGEST_MS } from "../request.js";
import type { CancelOptions, Context } from "./context.js";
import { HistoryMismatch, recordedForm, valueOf } from "./errors.js";
import { type Operation, Sleep, type Step } from "./operations.js";
import type { Recorder } from "./recorder.js";
import { Replay } from "./replay.js";
import { asStepOf, asWorkflow, isInStepOf } from "./scope.js";
import type { Content } from "./values.js";

const DEFAULT_RETRIES = 3;
/** After the end, a loop that catches everything would spin on refusals. So later calls never settle. */
const MAX_REFUSALS = 100;
const ENDED = new Error("this run of the workflow has ended");

interface Waiter {
  resolve(content: Content): void;
  reject(reason: unknown): void;
}

/** Resolves once all promises are as far as they can get: a tick waits for the last microtask. */
function atRest(): Promise<void> {
  return new Promise((resolve) => queueMicrotask(() => process.nextTick(resolve)));
}

export class Run implements Context {
  readonly id: string;
  readonly #recorder: Recorder;
  readonly #replay: Replay;
  readonly #waiters = new Map<Operation, Waiter>();
  readonly #life = new AbortController();
  #writer: Promise<void> | undefined;
  #reading = false;
  #alarm: NodeJS.Timeout | undefined;
  #wake = (): void => undefined;
  /** Whether the history, and not a timer or I/O, caused the code that is running. */
  #turnIsRecorded = true;
  #begunBeforeTurn = 0;
  #refusals = 0;
  #end: { result?: Content } | { failure: unknown } | undefined;

  constructor(recorder: Recorder) {
    this.id = recorder.history.tag;
    this.#recorder = recorder;
    this.#replay = new Replay(recorder);
    setMaxListeners(0, this.ended);
  }

  get ended(): AbortSignal {
    return this.#life.signal;
  }

  /** Afterwards the history has ended. Whatever it throws, the run starts and records nothing more. */
  async complete(body: () => unknown): Promise<void> {
    void asWorkflow(() => this.#runBody(body));
    while (!this.#end) await this.#advance().catch((failure: unknown) => this.#fail(failure));
    const end = this.#end;
    // A step's function is called once the step has begun, even if the workflow returns without awaiting it.
    if ("result" in end && end.result && !("error" in end.result)) {
      this.#call(this.#replay.stepsBegunAfter(this.#begunBeforeTurn));
    }
    this.#stop();
    await this.#writer;
    if ("failure" in end) {
      // Steps that had finished are recorded, so that the next run needn't call them again.
      const sound = !(end.failure instanceof MetalogError || end.failure instanceof HistoryMismatch);
      if (sound) await this.#recorder.flush().catch(() => undefined);
      throw end.failure;
    }
    await this.#recorder.flush();
    if (end.result) await this.#recorder.endRound(end.result, this.#replay.taken);
  }

  step<T>(
    name: string,
    fn: (key: string) => T | PromiseLike<T>,
    { retries = DEFAULT_RETRIES, signal }: CancelOptions & { retries?: number } = {},
  ): Promise<T> {
    const caller = new AsyncResource("MetalogStep");
    const call = (key: string): unknown => caller.runInAsyncScope(() => asStepOf(this, () => fn(key)));
    return this.#perform(() => this.#replay.step(name, call, retries), signal);
  }

  waitFor<T>(event: string, { timeoutMs, signal }: CancelOptions & { timeoutMs?: number } = {}): Promise<T> {
    return this.#perform(() => this.#outsideSteps("wait").wait(event, timeoutMs), signal);
  }

  signal(workflow: string, event: string, value?: unknown): Promise<void> {
    return this.#perform(() => this.#outsideSteps("signal").signal(workflow, event, value));
  }

  sleep(name: string, ms: number, { signal }: CancelOptions = {}): Promise<void> {
    return this.#perform(() => this.#replay.sleep(name, ms), signal);
  }

  #outsideSteps(what: string): Replay {
    if (!isInStepOf(this)) return this.#replay;
    throw new Error(`a step's function can't ${what}, since a replay skips it: do that outside the step`);
  }

  #perform<T>(begin: () => Operation, signal?: AbortSignal): Promise<T> {
    const outcome = this.#outcomeOf(begin, signal).then(valueOf);
    outcome.catch(() => undefined); // It may be awaited late, or never.
    return outcome as Promise<T>;
  }

  async #outcomeOf(begin: () => Operation, signal?: AbortSignal): Promise<Content> {
    if (!this.#end) signal?.throwIfAborted();
    const operation = this.#begin(begin);
    if (!operation) {
      if (this.#refusals++ < MAX_REFUSALS) throw this.#reasonOfEnd();
      return new Promise(() => undefined);
    }
    const inStep = isInStepOf(this);
    const abort = (): void => this.#abort(operation, signal?.reason, inStep);
    signal?.addEventListener("abort", abort);
    this.#wake();
    try {
      return await new Promise((resolve, reject) => this.#waiters.set(operation, { resolve, reject }));
    } finally {
      signal?.removeEventListener("abort", abort);
    }
  }

  #begin(begin: () => Operation): Operation | undefined {
    try {
      return this.#end ? undefined : begin();
    } catch (failure) {
      this.#fail(failure);
      return undefined;
    }
  }

  #abort(operation: Operation, reason: unknown, inStep: boolean): void {
    if (!this.#waiters.has(operation)) return;
    this.#cancel(operation, reason);
    if (this.#turnIsRecorded || inStep || operation instanceof Sleep) return;
    const problem = "was aborted by something that the history doesn't record, such as AbortSignal.timeout";
    const advice = "race it against context.sleep, or give the wait a timeout";
    this.#fail(new Error(`an operation of ${this.id} ${problem}: ${advice}`));
  }

  #cancel(operation: Operation, reason: unknown): void {
    this.#replay.cancel(operation);
    this.#waiters.get(operation)?.reject(reason);
    this.#waiters.delete(operation);
  }

  #reasonOfEnd(): unknown {
    return this.#end && "failure" in this.#end ? this.#end.failure : ENDED;
  }

  async #runBody(body: () => unknown): Promise<void> {
    try {
      const value = await body();
      this.#end ??= { result: { value } };
    } catch (failure) {
      const result = recordedForm(failure);
      this.#end ??= result ? { result } : { failure };
    }
    this.#wake();
  }

  #fail(failure: unknown): void {
    this.#end ??= { failure };
    this.#wake();
  }

  /** Gives the workflow one outcome, or else starts what it needs and waits for news. */
  async #advance(): Promise<void> {
    await atRest();
    this.#turnIsRecorded = false;
    if (this.#end) return;
    this.#begunBeforeTurn = this.#replay.begun;
    const next = this.#replay.next();
    if (next) {
      const [operation, content] = next;
      this.#turnIsRecorded = true;
      this.#waiters.get(operation)?.resolve(content);
      this.#waiters.delete(operation);
    } else if (this.#recorder.history.hasEnded()) {
      this.#end = {};
    } else {
      await new Promise<void>((resolve) => {
        this.#wake = resolve;
        this.#startWork();
      });
    }
  }

  #startWork(): void {
    this.#call(this.#replay.stepsToCall());
    clearTimeout(this.#alarm);
    const delayMs = Math.ceil(this.#replay.pollTimers() - performance.now());
    if (delayMs < Infinity)
      this.#alarm = setTimeout(() => this.#wake(), Math.min(Math.max(delayMs, 0), LONGEST_MS));
    if (this.#recorder.hasQueued()) {
      this.#writer ??= this.#attend(this.#recorder.flushSome(), () => (this.#writer = undefined));
    }
    if (this.#replay.isWaiting() && !this.#reading) {
      this.#reading = true;
      void this.#attend(this.#recorder.follow(Infinity, this.ended), () => (this.#reading = false));
    }
  }

  #call(steps: Step[]): void {
    for (const step of steps) void this.#attend(step.perform(this.ended));
  }

  async #attend(work: Promise<void>, done?: () => void): Promise<void> {
    try {
      await work;
    } catch (failure) {
      this.#fail(failure);
    }
    done?.();
    this.#wake();
  }

  #stop(): void {
    const reason = this.#reasonOfEnd();
    clearTimeout(this.#alarm);
    for (const operation of this.#waiters.keys()) this.#cancel(operation, reason);
    this.#life.abort(reason);
  }
}
