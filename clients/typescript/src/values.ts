// What operations take and return.

/** A sequence number. Results are always bigints. A number is taken only if it is exact. */
export type Seq = bigint | number;

/** Text is stored as UTF-8. */
export type Data = Uint8Array | string;

export interface LogRecord {
  seq: bigint;
  /** The home tag. */
  tag: string;
  id: string;
  also: string[];
  /** Unix milliseconds, for information only. */
  time: number;
  /** A view into the bytes that were received with it. Copy it to keep a few records of many. */
  data: Buffer;
  /** With `batches`: a later record of this scan is of the same atomic batch. */
  batchContinues?: true;
}

export interface Page {
  records: LogRecord[];
  /** The snapshot. */
  upto: bigint;
  /** The next page's `after`, or going backward its `upto`. */
  next: bigint;
  /** Forward: the snapshot has more. Backward: it may have. */
  more: boolean;
}

export interface Appended {
  /** For a batch, the first record's. */
  seq: bigint;
  /** The record was there already. An earlier attempt of this very call may have put it there. */
  duplicate: boolean;
}

export interface RecordOptions {
  /** Scoped by the home tag. Without it, one is drawn and kept across the client's own retries. */
  id?: string;
  also?: readonly string[];
}

export interface Entry extends RecordOptions {
  data: Data;
}

export interface CallOptions {
  timeoutMs?: number;
  /** Aborting stops the retries, but an attempt that was sent may still take effect. */
  signal?: AbortSignal;
}

export interface BatchOptions extends CallOptions {
  /** Append only if this is the last record that carries the home tag. Zero means that there is none. */
  ifLast?: Seq;
  /** From now on, trims pass over the tag's records. With "ifNew", only if this is its first record. */
  hold?: boolean | "ifNew";
  /** Ends the hold: the tag's records go with the trim that passes this one. A workflow's own result says "workflow". */
  release?: boolean | "workflow";
  /** A result of `date`. The append counts as a call that began then. */
  since?: bigint;
}

export interface AppendOptions extends BatchOptions, RecordOptions {}

export interface LatestOptions extends CallOptions {
  /** Without it, the read sees every append acknowledged before it began. */
  upto?: Seq;
}

/** For the whole log. With a prefix or a share, a page may be empty though it has `more`. */
export interface ScanOptions {
  /** Only the records that carry a tag which begins with this. */
  prefix?: string;
  /** One of `count` parts of the log, numbered from 0. All the records of a home tag are in one, for good. */
  share?: readonly [index: number, count: number];
  /** Fills in `batchContinues`. */
  batches?: boolean;
}

export interface RangeOptions extends LatestOptions, ScanOptions {
  after?: Seq;
  limit?: number;
  backward?: boolean;
}

export interface ReadOptions extends RangeOptions {
  /** How long to wait for a record if there is none, on top of the timeout. Not with `upto`. */
  waitMs?: number;
}

export interface RecordsOptions extends RangeOptions {
  pageSize?: number;
}

export interface FollowOptions extends CallOptions, ScanOptions {
  after?: Seq;
  pageSize?: number;
  /** A name under which it saves how far you have got. It goes on from there next time. */
  position?: string;
}

export interface Position {
  /** The follower has handled the records up to here. */
  seq: bigint;
  /** Counts those that it hasn't, up to 10,000. */
  lag: number;
  /** The age of the first of them. */
  lagMs: number;
  /** Some of them are gone. */
  trimmed: boolean;
}

export interface TrimOptions extends CallOptions {
  /** Makes wholly trimmed tags new again, once the cluster's `retention.ids` has passed. */
  forget?: boolean;
  /** Returns only then. */
  wait?: boolean;
}

export interface ReleaseOptions extends CallOptions {
  /** The hold goes on, and only the records below this are given up. */
  before?: Seq;
  /** No hold after this is touched. Default: the tail that the call first reads. */
  upto?: Seq;
}

export interface EraseOptions extends CallOptions {
  /** No record after this is erased. Default: the tail that the call first reads. */
  upto?: Seq;
  /** Return only once no storage node's disk has the data, however long that takes. */
  wait?: boolean;
}

export interface HeldTag {
  tag: string;
  /** The oldest record that it keeps, or 0. */
  first: bigint;
  /** That record's. */
  time: number;
  records: number;
  /** On one replica's disk. */
  bytes: number;
}

export interface ClientOptions {
  /** Each `host:port`, `tls://host:port` or `unix:PATH`, nearest first. Default: METALOG_ENDPOINT. */
  endpoints?: string | readonly string[];
  /** Default: METALOG_TOKEN. */
  token?: string;
  /** For TLS, the file that `metalog ca` prints. Default: METALOG_CA. */
  caFile?: string;
  /** How long an operation is retried. Default: 10 s. */
  timeoutMs?: number;
  /** An engine that has work and stays silent this long, even to a ping, is left. Default: 1 s. */
  silenceLimitMs?: number;
  /** False makes one attempt. */
  retry?: boolean;
  /** Past either bound, a new operation fails at once as `overloaded`. */
  maxPending?: number;
  maxPendingBytes?: number;
}

export interface ApiOptions extends CallOptions {
  /** One that is undefined is left out, and a list is repeated. */
  parameters?: Record<string, string | number | bigint | boolean | readonly string[] | undefined> | undefined;
  body?: Data | undefined;
  /** The Idempotency-Key. */
  id?: string | undefined;
  waitMs?: number | undefined;
  /** Called ahead of a success, if an earlier attempt may have taken effect too, or may yet. */
  onLostAttempt?: () => void;
}
