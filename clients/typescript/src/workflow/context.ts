// What a workflow can do durably.
import { setMaxListeners } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";

import { LONGEST_MS, read } from "../request.js";
import { pageOf } from "../wire.js";
import { type Content, encode, type History, keyOf, SIGNAL_PREFIX } from "./history.js";

const DEFAULT_RETRIES = 3;
const FIRST_RETRY_MS = 100;
const LONGEST_RETRY_MS = 30_000;

/** A failure that is an answer, such as a declined card. It is recorded, and replayed like a result. */
export class TerminalError extends Error {
  override readonly name: string = "TerminalError";
}

/** The event didn't come in time. Every run sees the same. */
export class WaitTimeout extends TerminalError {
  override readonly name = "WaitTimeout";
}

/** A workflow's first argument. Steps may run concurrently. */
export interface Context {
  readonly id: string;
  /**
   * Gives the recorded result of `name`. If there is none, it calls `fn(key)` and records that.
   *
   * `fn` may run more than once, even at the same time. Give `key` to whatever it calls, as an idempotency
   * key. Errors other than TerminalError are retried, and then end this run unrecorded.
   */
  step<T>(name: string, fn: (key: string) => T | PromiseLike<T>, options?: { retries?: number }): Promise<T>;
  /** The value of the next signal named `event`, which may have come already. Or WaitTimeout. */
  waitFor<T = unknown>(event: string, options?: { timeoutMs?: number }): Promise<T>;
  /** Sends an event to a workflow, exactly once. That workflow needn't have started. */
  signal(workflow: string, event: string, value?: unknown): Promise<void>;
  /** Resolves `ms` after the first run got here. */
  sleep(name: string, ms: number): Promise<void>;
}

export function valueOf(content: Content): unknown {
  if (content.error !== undefined) throw new TerminalError(content.error);
  return content.value;
}

async function contentOf(work: () => unknown): Promise<Content> {
  try {
    return { value: await work() };
  } catch (error) {
    if (error instanceof TerminalError) return { error: error.message };
    throw error;
  }
}

export class Run implements Context {
  readonly id: string;
  readonly #history: History;
  readonly #names = new Set<string>();
  readonly #waiting = new Set<string>();
  readonly #waits = new Map<string, number>();
  readonly #taken = new Map<string, number>();
  readonly #sent = new Map<string, number>();
  /** Aborted by the first unrecorded failure, or when the run ends. */
  readonly #life = new AbortController();

  constructor(history: History) {
    this.id = history.tag;
    this.#history = history;
    setMaxListeners(0, this.#life.signal);
  }

  async complete(body: (input: unknown) => unknown, input: unknown): Promise<unknown> {
    try {
      await this.#history.catchUp();
      if (!this.#history.has("result")) {
        const firstInput = await this.#agree("input", input);
        const content = await contentOf(() => body(firstInput));
        await this.#guard(() => this.#history.record("result", content));
      }
      return valueOf(this.#history.content("result"));
    } finally {
      this.#life.abort(new Error(`this run of ${this.id} has ended`));
    }
  }

  async step<T>(
    name: string,
    fn: (key: string) => T | PromiseLike<T>,
    { retries = DEFAULT_RETRIES } = {},
  ): Promise<T> {
    const id = `step/${name}`;
    await this.#guard(async () => {
      this.#claim(id);
      if (this.#history.has(id)) return;
      await this.#history.record(id, await this.#attempt(() => fn(keyOf(this.id, id)), retries));
    });
    return valueOf(this.#history.content(id)) as T;
  }

  async waitFor<T>(event: string, { timeoutMs }: { timeoutMs?: number } = {}): Promise<T> {
    const came = await this.#guard(async () => {
      if (this.#waiting.has(event)) throw new Error(`${this.id} is already waiting for '${event}'`);
      this.#waiting.add(event);
      return this.#awaitEvent(event, timeoutMs);
    });
    this.#waiting.delete(event);
    if (!came) throw new WaitTimeout(`no '${event}' came within ${String(timeoutMs)} ms`);
    return this.#history.events(event)[count(this.#taken, event) - 1] as T;
  }

  signal(workflow: string, event: string, value?: unknown): Promise<void> {
    return this.#guard(async () => {
      const ordinal = count(this.#sent, JSON.stringify([workflow, event]));
      const id = SIGNAL_PREFIX + keyOf(this.id, `signal/${ordinal}/${event}`);
      if (!this.#history.has(id, workflow))
        await this.#history.recordAt(workflow, id, encode({ event, value }));
    });
  }

  sleep(name: string, ms: number): Promise<void> {
    return this.#guard(async () => {
      const deadline = await this.#deadline(this.#claim(`sleep/${name}`), ms);
      while (Date.now() < deadline) await this.#pause(Math.min(deadline - Date.now(), LONGEST_MS));
    });
  }

  /** Other runs don't see an unrecorded failure. So a run that catches one must record nothing more. */
  async #guard<T>(work: () => Promise<T>): Promise<T> {
    this.#life.signal.throwIfAborted();
    try {
      return await work();
    } catch (failure) {
      this.#life.abort(failure);
      throw failure;
    }
  }

  #pause(ms: number): Promise<void> {
    return sleep(ms, undefined, { signal: this.#life.signal });
  }

  #claim(id: string): string {
    read(pageOf, this.id, {}, id); // A name that can't be recorded is refused before anything is done.
    if (this.#names.has(id)) {
      throw new Error(`${this.id} uses the name '${id}' twice: in a loop, put the index in the name`);
    }
    this.#names.add(id);
    return id;
  }

  async #attempt(work: () => unknown, retries: number): Promise<Content> {
    for (let failures = 0; ; failures++) {
      try {
        return await contentOf(work);
      } catch (error) {
        if (failures >= retries) throw error;
      }
      await this.#pause(Math.min(FIRST_RETRY_MS * 2 ** failures, LONGEST_RETRY_MS));
    }
  }

  async #agree(id: string, value: unknown): Promise<unknown> {
    if (!this.#history.has(id)) await this.#history.record(id, { value });
    return valueOf(this.#history.content(id));
  }

  async #deadline(id: string, ms: number): Promise<number> {
    if (!(ms >= 0)) throw new RangeError(`${ms} is not a number of milliseconds`);
    return Number(await this.#agree(id, Math.ceil(Date.now() + ms)));
  }

  async #awaitEvent(event: string, timeoutMs: number | undefined): Promise<boolean> {
    const history = this.#history;
    const ready = (): boolean => history.events(event).length > (this.#taken.get(event) ?? 0);
    const name = `${count(this.#waits, event)}/${event}`;
    if (timeoutMs === undefined) return history.waitUntil(ready, Infinity, this.#life.signal);
    // Twins' clocks differ, and the event may come between them, so the verdict is recorded too.
    const deadline = await this.#deadline(`deadline/${name}`, timeoutMs);
    const verdict = `wait/${name}`;
    await history.waitUntil(() => ready() || history.has(verdict), deadline, this.#life.signal);
    return Boolean(await this.#agree(verdict, ready()));
  }
}

function count(counts: Map<string, number>, what: string): number {
  const next = (counts.get(what) ?? 0) + 1;
  counts.set(what, next);
  return next;
}
