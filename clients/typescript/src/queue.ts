// A queue whose consumers compete for its jobs.
import type { Client } from "./client.js";
import { invalid } from "./errors.js";
import { isObject, jsonOf } from "./json.js";
import { spellingOf } from "./naming.js";
import { CALL, checkOptions, type Known } from "./options.js";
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

export interface NewJob<T = unknown> {
  body: T;
  id?: string;
  delayMs?: number;
}

interface Delivery<T> {
  readonly id: string;
  readonly body: T;
  /** It counts from 1. */
  readonly attempt: number;
  readonly receipt: string;
}

export interface Job<T = unknown> extends Delivery<T> {
  /** Its queue's name. */
  readonly queue: string;
  /** The job is done, and won't be delivered again. */
  ack(): Promise<void>;
  /** Has it delivered again, or after its last attempt makes it a dead letter. */
  retry(options?: { afterMs?: number }): Promise<void>;
  /** Begins the lease anew. It fails with `conflict` if that has ended. */
  extend(options?: { leaseMs?: number }): Promise<void>;
}

const QUEUE: Known<QueueOptions> = { leaseMs: true, attempts: true };
const NEW_JOB: Known<NewJob> = { body: true, id: true, delayMs: true };
const REST_OF_JOB: Known<Omit<Job, keyof NewJob>> = {
  attempt: true,
  receipt: true,
  queue: true,
  ack: true,
  retry: true,
  extend: true,
};
const PUT = { ...CALL, id: true, delayMs: true };
const TAKE = { ...CALL, max: true, waitMs: true };

/** Each job is delivered at least once. */
export class Queue<T = unknown> {
  readonly name: string;
  readonly #leaseMs: number;
  readonly #attempts: number;

  constructor(
    private readonly client: Client,
    name: string,
    options: QueueOptions = {},
  ) {
    checkOptions(options, QUEUE);
    const { leaseMs = 30_000, attempts = 5 } = options;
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
    checkOptions(options, PUT);
    const { delayMs = 0, ...rest } = options;
    const call = { ...rest, body: jsonOf("the job", body) };
    const { duplicate } = (await this.#post("put", { delay: delayMs / 1000 }, call)) as Appended;
    return { duplicate };
  }

  /** Adds up to 100 jobs, each as `put` does. If it fails, some may have been put, so repeat it with the same IDs. */
  async putMany(
    jobs: readonly NewJob<T>[],
    options: CallOptions = {},
  ): Promise<Pick<Appended, "duplicate">[]> {
    checkOptions(options, CALL);
    const texts = jobs.map((job) => {
      if (!isObject(job) || !("body" in job)) throw invalid("each job must be an object with a `body`");
      checkOptions(job, NEW_JOB, "receipt" in job ? REST_OF_JOB : undefined);
      const { body, id, delayMs = 0 } = job;
      const delay = delayMs === 0 ? "" : `,"delay":${JSON.stringify(delayMs / 1000)}`;
      return `{"body":${jsonOf("the job", body)}${id === undefined ? "" : `,"id":${JSON.stringify(id)}`}${delay}}`;
    });
    const call = { ...options, body: `{"jobs":[${texts.join()}]}` };
    const { duplicates } = (await this.#post("put-many", {}, call)) as { duplicates: boolean[] };
    return duplicates.map((duplicate) => ({ duplicate }));
  }

  /** Says that up to 100 of this queue's jobs are done. It gives those that had become dead letters. */
  async ackMany(jobs: readonly Job<T>[], options: CallOptions = {}): Promise<Job<T>[]> {
    checkOptions(options, CALL);
    const given = [...jobs];
    if (given.some((job) => job.queue !== this.name))
      throw invalid(`a job isn't one of the queue '${this.name}'`);
    const body = JSON.stringify({ receipts: given.map(({ receipt }) => receipt) });
    const { dead } = (await this.#post("ack-many", {}, { ...options, body })) as { dead: string[] };
    return given.filter(({ receipt }) => dead.includes(receipt));
  }

  /** Leases up to `max` jobs, by default one. If there is none, it waits up to `waitMs`. */
  async take(options: CallOptions & { max?: number; waitMs?: number } = {}): Promise<Job<T>[]> {
    checkOptions(options, TAKE);
    const { max, ...call } = options;
    const parameters = { max, lease: this.#leaseMs / 1000, attempts: this.#attempts };
    const { jobs } = (await this.#post("take", parameters, call)) as { jobs: Delivery<T>[] };
    return jobs.map((delivery) => this.#jobOf(delivery));
  }

  async size(options: CallOptions = {}): Promise<QueueSize> {
    checkOptions(options, CALL);
    const answer = await this.client.api("GET", "/v1/queues", {
      ...options,
      parameters: { name: this.name },
    });
    const size = answer as QueueSize & { oldest_age_ms: number };
    return { depth: size.depth, leased: size.leased, delayed: size.delayed, oldestAgeMs: size.oldest_age_ms };
  }

  /** Gives jobs for ever, and outlasts any outage once it has begun. */
  async *jobs(options: CallOptions = {}): AsyncGenerator<Job<T>> {
    checkOptions(options, CALL);
    yield* await this.take(options);
    for (;;) yield* (await unlessOutage(this.take({ ...options, waitMs: FOLLOW_WAIT_MS }))) ?? [];
  }

  [Symbol.asyncIterator](): AsyncGenerator<Job<T>> {
    return this.jobs();
  }

  #jobOf({ id, body, attempt, receipt }: Delivery<T>): Job<T> {
    const settle = async (parameters: ApiOptions["parameters"]): Promise<void> => {
      await this.#post("settle", { receipt, ...parameters }, { id: receipt }); // That saves drawing one.
    };
    return {
      id,
      body,
      attempt,
      receipt,
      queue: this.name,
      ack: () => settle({ action: "ack" }),
      retry: async (options = {}) => {
        checkOptions(options, { afterMs: true });
        await settle({ action: "retry", delay: (options.afterMs ?? 0) / 1000 });
      },
      extend: async (options = {}) => {
        checkOptions(options, { leaseMs: true });
        await settle({ action: "extend", lease: (options.leaseMs ?? this.#leaseMs) / 1000 });
      },
    };
  }

  #post(verb: string, parameters: ApiOptions["parameters"], call: ApiOptions = {}): Promise<unknown> {
    return this.client.api("POST", `/v1/queues/${verb}`, {
      ...call,
      parameters: { name: this.name, ...parameters },
    });
  }
}
