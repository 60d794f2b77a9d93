import { setTimeout as sleep } from "node:timers/promises";

import { unavailable } from "./engine.js";
import { inDoubt, MetalogError } from "./errors.js";
import { CALL, callOptionsOf, checkOptions, checkedOptions, type Known } from "./options.js";
import { followedPages, recordsOf, snapshotPages } from "./paging.js";
import { pagesFromPosition, positionOf } from "./position.js";
import * as request from "./request.js";
import { Session } from "./session.js";
import { DEFAULT_TIMEOUT_MS, settingsOf } from "./settings.js";
import type {
  ApiOptions,
  Appended,
  AppendOptions,
  BatchOptions,
  CallOptions,
  ClientOptions,
  Data,
  Entry,
  EraseOptions,
  FollowOptions,
  HeldTag,
  LatestOptions,
  LogRecord,
  Page,
  Position,
  ReadOptions,
  RecordsOptions,
  ReleaseOptions,
  Seq,
  TrimOptions,
} from "./values.js";
import { firstRecordOf, tailOf } from "./wire.js";

const PURGE_PAUSE_MS = 200;

const CLIENT: Known<ClientOptions> = {
  endpoints: true,
  token: true,
  caFile: true,
  timeoutMs: true,
  silenceLimitMs: true,
  retry: true,
  maxPending: true,
  maxPendingBytes: true,
};
const ENTRY: Known<Entry> = { data: true, id: true, also: true };
const REST_OF_RECORD: Known<Omit<LogRecord, keyof Entry>> = {
  seq: true,
  tag: true,
  time: true,
  batchContinues: true,
};
const BATCH: Known<BatchOptions> = { ...CALL, ifLast: true, hold: true, release: true, since: true };
const APPEND: Known<AppendOptions> = { ...BATCH, id: true, also: true };
const LATEST: Known<LatestOptions> = { ...CALL, upto: true };
const BY_ID = { ...CALL, after: true, waitMs: true };
const SCAN = { ...CALL, after: true, prefix: true, share: true, batches: true } as const;
const READ: Known<ReadOptions> = { ...SCAN, upto: true, limit: true, backward: true, waitMs: true };
const RECORDS: Known<RecordsOptions> = { ...SCAN, upto: true, limit: true, backward: true, pageSize: true };
const FOLLOW: Known<FollowOptions> = { ...SCAN, pageSize: true, position: true };
const TRIM: Known<TrimOptions> = { ...CALL, forget: true, wait: true };
const RELEASE: Known<ReleaseOptions> = { ...CALL, before: true, upto: true };
const ERASE: Known<EraseOptions> = { ...CALL, upto: true, wait: true };
const FUNCTION_KEYS = { ...CALL, voucher: true };
const API: Known<ApiOptions> = {
  ...CALL,
  parameters: true,
  body: true,
  id: true,
  waitMs: true,
  onLostAttempt: true,
};

/** For a failed request of a call whose earlier one has taken effect. */
function failInDoubt(error: unknown): never {
  throw inDoubt(error);
}

const optionsOf = new WeakMap<Client, ClientOptions>();

/** That of a call which gives none. */
export function timeoutOf(client: Client): number {
  return optionsOf.get(client)?.timeoutMs ?? DEFAULT_TIMEOUT_MS;
}

/** A client with the same options, which has seen nothing of the log. */
export function successorOf(client: Client): Client {
  return new Client(optionsOf.get(client));
}

/**
 * Connects on first use. Calls share one connection, and what one turn of the event loop starts goes out
 * together. Where a tag is optional, `undefined` means the whole log. Failures reject with MetalogError.
 */
export class Client {
  readonly #session: Session;

  constructor(options: ClientOptions = {}) {
    checkOptions(options, CLIENT);
    this.#session = new Session(settingsOf(options));
    optionsOf.set(this, { ...options });
  }

  /** Appends once for each (tag, id). */
  append(tag: string, data: Data, options: AppendOptions = {}): Promise<Appended> {
    return this.#append(() => request.append(tag, data, options), options, APPEND);
  }

  /** Appends all the entries or none, numbered in a row. */
  appendBatch(tag: string, entries: readonly Entry[], options: BatchOptions = {}): Promise<Appended> {
    const make = (): request.Request<Appended> => {
      for (const entry of entries)
        checkOptions(entry, ENTRY, "seq" in Object(entry) ? REST_OF_RECORD : undefined);
      return request.appendBatch(tag, entries, options);
    };
    return this.#append(make, options, BATCH);
  }

  /** One page of (after, upto]. */
  read(tag?: string, options: ReadOptions = {}): Promise<Page> {
    return this.#call(() => request.page(tag, options), options, READ);
  }

  latest(tag?: string, options: LatestOptions = {}): Promise<LogRecord | undefined> {
    const range = { upto: options.upto, limit: 1, backward: true };
    return this.#call(() => request.read(firstRecordOf, tag, range), options, LATEST);
  }

  /** The record with this home tag and request ID. If there is none past `after`, it waits up to `waitMs`. */
  byId(
    tag: string,
    id: string,
    options: CallOptions & Pick<ReadOptions, "after" | "waitMs"> = {},
  ): Promise<LogRecord | undefined> {
    const range = { after: options.after, limit: 1, waitMs: options.waitMs };
    // Plain JavaScript may pass no ID or no tag, which would mean any.
    return this.#call(() => request.read(firstRecordOf, tag ?? "", range, id ?? ""), options, BY_ID);
  }

  bySeq(seq: Seq, options: CallOptions = {}): Promise<LogRecord | undefined> {
    return this.#call(
      () => {
        const upto = BigInt(request.checkedWhole("seq", seq));
        return request.read(firstRecordOf, undefined, { after: upto > 0 ? upto - 1n : 0, upto, limit: 1 });
      },
      options,
      CALL,
    );
  }

  /** The last sequence number. */
  tail(options: CallOptions = {}): Promise<bigint> {
    return this.#call(() => request.read(tailOf, undefined, { limit: 0 }), options, CALL);
  }

  /** The trim point by which an append that began now would be dated. */
  date(options: CallOptions = {}): Promise<bigint> {
    return this.#call(() => request.ASK_DATE, options, CALL);
  }

  /** The tail of the last backup that the log was restored from, or 0. It is known once a call has read the log. */
  restoredAt(): bigint {
    return this.#session.mark.restoredAt;
  }

  /** What a workflow's start mixes into its steps' keys, or 0. It is known once a call has been answered. */
  clusterName(): bigint {
    return this.#session.mark.clusterName;
  }

  /** Deletes the records below `before`. */
  async trim(before: Seq, given: TrimOptions = {}): Promise<void> {
    const options = { ...checkedOptions(given, TRIM) };
    const trim = request.trim(before, options.forget ?? false);
    const { upto, rest } = await this.#readTail(options);
    if (before > upto + 1n) {
      const message = `\`before\` is ${String(before)}, but the log ends at ${String(upto)}`;
      throw new MetalogError({ code: "beyond_tail", message, seq: upto });
    }
    let done = await this.#call(() => trim, rest);
    while (done !== true && options.wait === true) {
      await sleep(PURGE_PAUSE_MS);
      done = await this.#call(() => trim, options).catch(failInDoubt);
    }
  }

  /** Ends the tag's hold, or gives up its older records. */
  async release(tag: string, given: ReleaseOptions = {}): Promise<void> {
    const options = { ...checkedOptions(given, RELEASE) };
    const { upto, rest } = await this.#readTail(options, options.upto);
    return this.#call(() => request.release(tag, upto, options.before), rest);
  }

  /** Removes the data of the records with this home tag, for good. It needs the admin right. */
  async erase(tag: string, given: EraseOptions = {}): Promise<void> {
    const options = { ...checkedOptions(given, ERASE) };
    const { upto, rest } = await this.#readTail(options, options.upto);
    const erasure = request.erase(tag, upto);
    let purged = await this.#call(() => erasure, rest);
    // For an operator, who may have done what is needed just now.
    let patienceMs = options.timeoutMs ?? this.#session.settings.timeoutMs;
    while (purged !== true && options.wait === true) {
      if (purged !== false && (patienceMs -= PURGE_PAUSE_MS) < 0)
        throw new MetalogError({ ...unavailable(`the purge is waiting for ${purged}`), maybeApplied: true });
      await sleep(PURGE_PAUSE_MS);
      purged = await this.#call(() => erasure, options).catch(failInDoubt);
    }
  }

  /** The held tags that begin with `prefix`, in no useful order. The timeout is for each page. */
  async *held(prefix = "", options: CallOptions = {}): AsyncGenerator<HeldTag> {
    let cursor = "";
    do {
      const page = await this.#call(() => request.held(prefix, cursor), options, CALL);
      yield* page.tags;
      cursor = page.cursor;
    } while (cursor !== "");
  }

  /**
   * The keys with which the cluster may sign its calls of that prefix's function. With a call's `voucher`,
   * there are none unless the cluster has a function with just that prefix.
   */
  functionKeys(prefix: string, options: CallOptions & { voucher?: string } = {}): Promise<Buffer[]> {
    return this.#call(() => request.functionKeys(prefix, options.voucher), options, FUNCTION_KEYS);
  }

  /**
   * A request of the HTTP API, over the client's own connection. It gives the answer's JSON. Any call but a GET gets a
   * date, and an `id` if it has none, so that neither a repeat nor a late attempt does harm.
   */
  api(method: string, path: string, options: ApiOptions = {}): Promise<unknown> {
    return this.#call(() => request.api(method, path, options), options, API);
  }

  /** The pages of (after, upto], all from the snapshot of the first. */
  pages(tag?: string, given: RecordsOptions = {}): AsyncGenerator<Page> {
    const options = { ...checkedOptions(given, RECORDS) };
    return snapshotPages((range) => this.#readPage(tag, range), options);
  }

  /** The records of `pages`, one by one. */
  records(tag?: string, options: RecordsOptions = {}): AsyncGenerator<LogRecord> {
    return recordsOf(this.pages(tag, options));
  }

  /** The records after `after`, and then each new one. Once it has begun, it outlasts any outage. */
  follow(tag?: string, options: FollowOptions = {}): AsyncGenerator<LogRecord> {
    return recordsOf(this.followPages(tag, options));
  }

  /**
   * The pages of `follow`, and a quiet tag gives empty ones. Each `next` is a position to save, unless the last record
   * so far has `batchContinues`.
   */
  followPages(tag?: string, given: FollowOptions = {}): AsyncGenerator<Page> {
    const options = { ...checkedOptions(given, FOLLOW) };
    const pages = (after: Seq | undefined): AsyncGenerator<Page> =>
      followedPages((range, follows) => this.#readPage(tag, range, follows), {
        ...options,
        after,
      });
    return options.position === undefined
      ? pages(options.after)
      : pagesFromPosition(this, tag, options, pages);
  }

  /** How far the follower with this saved position has got, and how far it is behind. */
  async position(name: string, options: CallOptions = {}): Promise<Position> {
    checkOptions(options, CALL);
    return await positionOf(this, { name }, options);
  }

  /** Pending calls fail as `unavailable`. A client with none doesn't keep the process alive anyway. */
  close(): void {
    this.#session.close();
  }

  #readPage(tag: string | undefined, options: ReadOptions, follows?: boolean): Promise<Page> {
    const paged = options.timeoutMs === undefined;
    return this.#call(() => Object.assign(request.page(tag, options, follows), { paged }), options);
  }

  #append(make: () => request.Request<Appended>, options: BatchOptions, known: object): Promise<Appended> {
    const needsTail = options.release && options.ifLast === undefined;
    return needsTail ? this.#appendAndRelease(make, options, known) : this.#call(make, options, known);
  }

  async #appendAndRelease(
    make: () => request.Request<Appended>,
    options: BatchOptions,
    known: object,
  ): Promise<Appended> {
    checkOptions(options, known);
    const append = make();
    const { upto, rest } = await this.#readTail(options);
    request.extendRelease(append, upto);
    return this.#call(() => append, rest);
  }

  /**
   * A call that touches nothing past `upto` does no harm, however late an attempt comes. `rest` has the time
   * that is left for it.
   */
  async #readTail(options: CallOptions, given?: Seq): Promise<{ upto: bigint; rest: CallOptions }> {
    if (given !== undefined) return { upto: BigInt(request.checkedWhole("upto", given)), rest: options };
    const { clock, settings } = this.#session;
    const began = clock.read();
    const upto = await this.tail(callOptionsOf(options));
    const timeoutMs = Math.max((options.timeoutMs ?? settings.timeoutMs) - (clock.read() - began), 0);
    return { upto, rest: { ...options, timeoutMs } };
  }

  /** `known` is for options that come straight from the user. */
  #call<T>(make: () => request.Request<T>, options: CallOptions, known?: object): Promise<T> {
    return new Promise((resolve, reject) => {
      if (known) checkOptions(options, known);
      this.#session.submit(make(), options, resolve, reject);
    });
  }
}
