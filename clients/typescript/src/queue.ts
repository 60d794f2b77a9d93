// A queue whose consumers compete for its jobs.
import type { Client } from "./client.js";
import { jsonOf } from "./json.js";
import { spellingOf } from "./naming.js";
import { FOLLOW_WAIT_MS, unlessOutage } from "./paging.js";
import type { ApiOptions, Appended, CallOptions } from "./values.js";

export interface QueueOptions {
  /** A job that isn't acknowledged in this time is delivered again. The default is 30 s. */
  leaseMs?: number;
  /** After so many deliveries, a job moves to `deadLetters`. The default is 5. */
  attempts?: number;
}

export interface QueueSize {
  /** The jobs that aren't done. */
  depth: number;
  leased: number;
  delayed: number;
  oldestAgeMs: number;
}

interface Delivery<T> {
  readonly id: string;
  readonly body: T;
  /** It counts from 1. */
  readonly attempt: number;
  readonly receipt: string;
}

export interface Job<T = unknown> extends Delivery<T> {
  /** The job is done, and won't be delivered again. */
  ack(): Promise<void>;
  /** Has it delivered again, or after its last attempt makes it a dead letter. */
  retry(options?: { afterMs?: number }): Promise<void>;
  /** Begins the lease anew. It fails with `conflict` if that has ended. */
  extend(options?: { leaseMs?: number }): Promise<void>;
}

/** Each job is delivered at least once. */
export class Queue<T = unknown> {
  readonly name: string;
  readonly #leaseMs: number;
  readonly #attempts: number;

  constructor(
    private readonly client: Client,
    name: string,
    { leaseMs = 30_000, attempts = 5 }: QueueOptions = {},
  ) {
    this.name = spellingOf("a queue's name", name);
    this.#leaseMs = leaseMs;
    this.#attempts = attempts;
  }

  get deadLetters(): Queue<T> {
    return new Queue(this.client, `${this.name}/$dead`, { leaseMs: this.#leaseMs, attempts: 2 ** 32 });
  }

  /** Adds a JSON value once for each `id`, to be delivered after `delayMs`. */
  async put(
    body: T,
    options: CallOptions & { id?: string; delayMs?: number } = {},
  ): Promise<Pick<Appended, "duplicate">> {
    const { delayMs = 0 } = options;
    const call = { ...options, body: jsonOf("the job", body) };
    const { duplicate } = (await this.#post("put", { delay: delayMs / 1000 }, call)) as Appended;
    return { duplicate };
  }

  /** Leases up to `max` jobs, by default one. If there is none, it waits up to `waitMs`. */
  async take(options: CallOptions & { max?: number; waitMs?: number } = {}): Promise<Job<T>[]> {
    const parameters = { max: options.max, lease: this.#leaseMs / 1000, attempts: this.#attempts };
    const { jobs } = (await this.#post("take", parameters, options)) as { jobs: Delivery<T>[] };
    return jobs.map((delivery) => this.#jobOf(delivery));
  }

  async size(options: CallOptions = {}): Promise<QueueSize> {
    const answer = await this.client.api("GET", "/v1/queues", {
      ...options,
      parameters: { name: this.name },
    });
    const size = answer as QueueSize & { oldest_age_ms: number };
    return { depth: size.depth, leased: size.leased, delayed: size.delayed, oldestAgeMs: size.oldest_age_ms };
  }

  /** Gives jobs for ever, and outlasts any outage once it has begun. */
  async *jobs(options: CallOptions = {}): AsyncGenerator<Job<T>> {
    yield* await this.take(options);
    for (;;) yield* (await unlessOutage(this.take({ ...options, waitMs: FOLLOW_WAIT_MS }))) ?? [];
  }

  [Symbol.asyncIterator](): AsyncGenerator<Job<T>> {
    return this.jobs();
  }

  #jobOf(delivery: Delivery<T>): Job<T> {
    const settle = async (parameters: ApiOptions["parameters"]): Promise<void> => {
      await this.#post("settle", { receipt: delivery.receipt, ...parameters });
    };
    return {
      ...delivery,
      ack: () => settle({ action: "ack" }),
      retry: ({ afterMs = 0 } = {}) => settle({ action: "retry", delay: afterMs / 1000 }),
      extend: ({ leaseMs = this.#leaseMs } = {}) => settle({ action: "extend", lease: leaseMs / 1000 }),
    };
  }

  #post(verb: string, parameters: ApiOptions["parameters"], call: ApiOptions = {}): Promise<unknown> {
    return this.client.api("POST", `/v1/queues/${verb}`, {
      ...call,
      parameters: { name: this.name, ...parameters },
    });
  }
}
