// Why an operation failed, and what became of it.
import type { LogRecord } from "./values.js";

/** In the order of their numbers on the wire. */
export const ERROR_CODES = [
  "unknown",
  "invalid",
  "too_large",
  "conflict",
  "id_reused",
  "trimmed",
  "beyond_tail",
  "unauthenticated",
  "forbidden",
  "overloaded",
  "unavailable",
  "disk_full",
  "restored",
  "ended",
] as const;

export type ErrorCode = (typeof ERROR_CODES)[number];

/** "not_applied" means that no attempt can have taken effect. */
export type Outcome = "not_applied" | "unknown";

/** One attempt's failure. It is a plain object, since most are retried and a stack trace is dear. */
export interface Failure {
  code: ErrorCode;
  message: string;
  maybeApplied?: boolean;
  retry?: boolean;
  seq?: bigint;
  missing?: LogRecord[];
}

export class MetalogError extends Error {
  override readonly name = "MetalogError";
  readonly code: ErrorCode;
  readonly outcome: Outcome;
  /** Whether the same request may succeed later. */
  readonly retry: boolean;
  /** conflict: the tag's last record. id_reused: the ID's. trimmed: the first kept. beyond_tail: the tail. */
  readonly seq: bigint;
  /** conflict: all of the tag's records after `ifLast`. Empty if they are many, gone or not yours to read. */
  declare readonly missing: LogRecord[];

  constructor({ code, message, maybeApplied = false, retry = false, seq = 0n, missing = [] }: Failure) {
    super(`${code}: ${message}${maybeApplied ? " (it may or may not have taken effect)" : ""}`);
    this.code = code;
    this.outcome = maybeApplied ? "unknown" : "not_applied";
    this.retry = retry;
    this.seq = seq;
    // It isn't enumerable, so that logging the error doesn't log records' data.
    Object.defineProperty(this, "missing", { value: missing });
  }
}

export function invalid(message: string): MetalogError {
  return new MetalogError({ code: "invalid", message });
}

export function hasCode(error: unknown, code: ErrorCode): error is MetalogError {
  return error instanceof MetalogError && error.code === code;
}

/** The same error, for a call of which an earlier request may have taken effect. */
export function inDoubt(error: unknown): unknown {
  if (!(error instanceof MetalogError) || error.outcome === "unknown") return error;
  const { code, retry, seq } = error;
  return new MetalogError({
    code,
    retry,
    seq,
    message: error.message.slice(`${code}: `.length),
    maybeApplied: true,
  });
}

export function checkLimit(what: string, size: number, limit: number, unit = "bytes"): void {
  if (size <= limit) return;
  throw new MetalogError({
    code: "too_large",
    message: `${what} has ${size} ${unit}; the limit is ${limit}`,
  });
}
