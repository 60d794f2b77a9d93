// Operations, checked and encoded once for all their attempts.
import { randomFillSync } from "node:crypto";
import { openSync, readSync } from "node:fs";

import { checkLimit, invalid } from "./errors.js";
import { spellingOf, utf8 } from "./naming.js";
import type {
  ApiOptions,
  Appended,
  AppendOptions,
  BatchOptions,
  Data,
  Entry,
  Page,
  ReadOptions,
  RecordOptions,
  Seq,
} from "./values.js";
import * as wire from "./wire.js";
import { exactly } from "./workflow/values.js";
import { Writer } from "./writer.js";

export const MAX_DATA_BYTES = 1028 << 10;
/** It has the states of all of a transaction's keys. */
const MAX_COMMIT_BYTES = 2304 << 10;
export const MAX_TAG_BYTES = 255;
const MAX_ID_BYTES = 128;
const MAX_ALSO_TAGS = 31;
const MAX_BATCH_RECORDS = 1000;
const MAX_BATCH_BYTES = 2 << 20;
const MAX_PAGE_RECORDS = 100_000;
const MAX_SHARES = 4096;
/** Longer times are cut to this, so that two of them add up to what a timer can hold. */
export const LONGEST_MS = 1e9;

/** Where the body of a blocking request has its wait. */
export function waitOffsetOf(type: number): number {
  return type === wire.ENVELOPE ? 1 : 14;
}

export interface Request<T> {
  type: number;
  body: Uint8Array;
  decode: (answer: wire.Reader) => T;
  waitMs: number;
  needsQuorum: boolean;
  /** It is a strong read of a tag. */
  readsTag?: boolean;
  /** It is a call of the API that changes nothing. */
  onlyGets?: boolean;
  onLostAttempt?: () => void;
  /** It is part of a long read, so it doesn't time out while its page is arriving. */
  paged?: boolean;
  /** An append's date, if its caller gave one. Then it never begins again with a later one. */
  since?: bigint | undefined;
  /** A call of the API that changes something has that date too. */
  callDate?: CallDate | undefined;
}

/** The parameters `since` and `upto` are added to a call, unless its caller has given them. */
export interface CallDate {
  hasOwnUpto: boolean;
  /** Once an engine has asked for it. */
  upto?: bigint;
}

/** A class, as an Operation is. */
class Append implements Request<Appended> {
  readonly decode = wire.appendedOf;
  readonly waitMs = 0;
  readonly needsQuorum = true;

  constructor(
    readonly type: number,
    readonly body: Uint8Array,
    readonly since: bigint | undefined,
  ) {}
}

const out = new Writer();
const NO_TAGS: string[] = [];

export function append(tag: string, data: Data, options: AppendOptions): Request<Appended> {
  const start = beginAppend(options.ifLast);
  record(tag, data, options);
  return finishAppend(start, options);
}

export function appendBatch(
  tag: string,
  entries: readonly Entry[],
  options: BatchOptions,
): Request<Appended> {
  if (entries.length === 0) throw invalid("the batch is empty");
  checkLimit("the batch", entries.length, MAX_BATCH_RECORDS, "records");
  const start = beginAppend(options.ifLast);
  for (const entry of entries) {
    record(tag, entry.data, entry);
    checkLimit("the batch", out.size - start, MAX_BATCH_BYTES);
  }
  return finishAppend(start, options);
}

/** An append with no date, no condition, no records and no hold only asks for a date. */
export const ASK_DATE: Request<bigint> = {
  type: wire.DATED_APPEND,
  body: new Uint8Array(14),
  decode() {
    throw new wire.Malformed(); // The date comes as an error.
  },
  waitMs: 0,
  needsQuorum: true,
};

export function isAppend({ type }: Request<unknown>): boolean {
  return type === wire.DATED_APPEND || type === wire.RELEASING_APPEND;
}

export function isDated(request: Request<unknown>): boolean {
  return isAppend(request) || request.callDate !== undefined;
}

/** Lets a releasing append end the holds up to here. False if it is none, or would end them already. */
export function extendRelease({ type, body }: Request<unknown>, upto: bigint): boolean {
  if (type !== wire.RELEASING_APPEND) return false;
  const field = new DataView(body.buffer, body.byteOffset + body.length - 8);
  if (upto <= field.getBigUint64(0, true)) return false;
  field.setBigUint64(0, upto, true);
  return true;
}

const datedCalls = new Writer();
const dateBytes = new Uint8Array(8);
const dateView = new DataView(dateBytes.buffer);

/** What to send for an attempt at the append or call. It holds until the next call for the same request. */
export function dated(append: Request<unknown>, since: bigint): Pick<Request<unknown>, "type" | "body"> {
  if (since === 0n) return ASK_DATE;
  if (append.callDate) return datedCall(append, append.callDate, since);
  dateView.setBigUint64(0, since, true);
  append.body.set(dateBytes);
  return append;
}

function datedCall(
  call: Request<unknown>,
  { upto }: CallDate,
  since: bigint,
): Pick<Request<unknown>, "type" | "body"> {
  const more =
    (call.since === undefined ? `&since=${since}` : "") + (upto === undefined ? "" : `&upto=${upto}`);
  const { body } = call;
  const methodAt = waitOffsetOf(wire.ENVELOPE) + 4;
  const targetAt = methodAt + 1 + (body[methodAt] as number);
  let size = 0;
  for (let index = 3; index >= 0; index--) size = size * 256 + (body[targetAt + index] as number);
  const end = targetAt + 4 + size;
  datedCalls.bytes(body.subarray(0, end));
  datedCalls.ascii(more);
  datedCalls.bytes(body.subarray(end));
  datedCalls.setU32(targetAt, size + more.length);
  return { type: wire.ENVELOPE, body: datedCalls.take() };
}

export function read<T>(
  decode: (answer: wire.Reader) => T,
  tag: string | undefined,
  {
    after = 0,
    upto,
    limit = 1000,
    backward = false,
    waitMs = 0,
    prefix = "",
    share,
    batches = false,
  }: ReadOptions,
  id?: string,
): Request<T> {
  waitMs = checkedMs("waitMs", waitMs);
  if (waitMs > 0 && upto !== undefined) throw invalid("a read with `upto` can't wait");
  out.discard();
  out.u64(checkedWhole("after", after));
  optionalSeq("upto", upto);
  out.u32(Math.min(Number(checkedWhole("limit", limit)), MAX_PAGE_RECORDS));
  out.u8(backward ? 1 : 0);
  out.u32(0);
  if (tag === undefined) out.u8(0);
  else sizedName("a tag", tag, MAX_TAG_BYTES);
  if (id === undefined) out.u8(0);
  else sizedName("the request ID", id, MAX_ID_BYTES);
  const scans = prefix !== "" || share !== undefined || batches;
  if (scans && tag !== undefined)
    throw invalid("`prefix`, `share` and `batches` are for the whole log, and can't go with a tag");
  if (scans) selection(prefix, share ?? [0, 1], batches);
  return {
    type: scans ? wire.SCAN : wire.READ,
    body: out.take(),
    decode,
    waitMs,
    needsQuorum: upto === undefined,
    readsTag: upto === undefined && tag !== undefined,
  };
}

/** A tag's read fails if a forgetting may have taken records past `after`. If it `follows`, also past 0. */
export function page(tag: string | undefined, options: ReadOptions, follows?: boolean): Request<Page> {
  const request = read(wire.pageOf, tag, options);
  if (follows && tag !== undefined) request.type = wire.FOLLOW;
  return request;
}

function selection(prefix: string, share: unknown, batches: boolean): void {
  const [index, count] = Array.isArray(share) ? (share as [number, number]) : [NaN, NaN];
  if (![index, count].every(Number.isInteger) || index < 0 || index >= count || count > MAX_SHARES) {
    throw invalid(`\`share\` must be [index, count], with 0 <= index < count <= ${MAX_SHARES}`);
  }
  sizedPrefix(prefix);
  out.u32(index);
  out.u32(count);
  out.u8(batches ? 1 : 0);
}

/** Its result is true once the tags are forgotten too. */
export function trim(before: Seq, forget: boolean): Request<boolean | string> {
  out.discard();
  out.u64(checkedWhole("before", before));
  out.u8(forget ? 1 : 0);
  return { type: wire.TRIM, body: out.take(), decode: wire.purgeOf, waitMs: 0, needsQuorum: true };
}

/** `upto` is the tail when the call began, so that a late attempt can't end a later hold. */
export function release(tag: string, upto: Seq, before?: Seq): Request<void> {
  out.discard();
  sizedName("a tag", tag, MAX_TAG_BYTES);
  optionalSeq("upto", upto);
  optionalSeq("before", before);
  return { type: wire.RELEASE, body: out.take(), decode: wire.doneOf, waitMs: 0, needsQuorum: true };
}

export function held(prefix: string, cursor: string): Request<wire.HeldPage> {
  out.discard();
  sizedPrefix(prefix);
  sizedPrefix(cursor);
  return { type: wire.LIST_HELD, body: out.take(), decode: wire.heldPageOf, waitMs: 0, needsQuorum: true };
}

/** `upto` is the tail when the call began. */
export function erase(tag: string, upto: bigint): Request<boolean | string> {
  out.discard();
  out.u32(0);
  out.u8(wire.ERASE_COMMAND);
  const tagAt = out.size;
  out.u32(0);
  out.setU32(tagAt, name("a tag", tag, MAX_TAG_BYTES));
  out.u64(upto);
  out.setU32(0, out.size - 4);
  return { type: wire.ADMIN, body: out.take(), decode: wire.purgeOf, waitMs: 0, needsQuorum: true };
}

export function functionKeys(prefix: string, voucher?: string): Request<Buffer[]> {
  out.discard();
  sizedPrefix(prefix);
  if (voucher !== undefined) sizedName("the voucher", voucher, MAX_TAG_BYTES);
  return { type: wire.FUNCTION_KEYS, body: out.take(), decode: wire.keysOf, waitMs: 0, needsQuorum: false };
}

export function api(method: string, path: string, options: ApiOptions): Request<unknown> {
  const target = targetOf(path, options.parameters ?? {});
  const has = (name: string): boolean => target.includes(`?${name}=`) || target.includes(`&${name}=`);
  const changes = method !== "GET" && method !== "HEAD";
  const { body = "", id = changes ? drawId() : undefined } = options;
  out.discard();
  out.u8(wire.CALL_SUBTYPE);
  out.u32(0);
  sizedName("the method", method, MAX_TAG_BYTES);
  sizedData(target);
  if (id === undefined) out.u8(0);
  else sizedName("the request ID", id, MAX_ID_BYTES);
  sizedData(body, path === "/v1/state/commit" ? MAX_COMMIT_BYTES : MAX_DATA_BYTES);
  return {
    type: wire.ENVELOPE,
    body: out.take(),
    decode: /^\/v1\/(state|queues|workflows\/show|schedules)\b/.test(path)
      ? (answer) => wire.jsonOf(answer, exactly)
      : wire.jsonOf,
    waitMs: checkedMs("waitMs", options.waitMs ?? 0),
    needsQuorum: false, // Its answer doesn't prove that this engine's trim point is fresh.
    readsTag: true,
    onlyGets: method === "GET",
    onLostAttempt: options.onLostAttempt,
    since: has("since") ? 1n : undefined,
    callDate: changes ? { hasOwnUpto: has("upto") } : undefined,
  };
}

export function withdrawal(call: number): Pick<Request<unknown>, "type" | "body"> {
  out.discard();
  out.u8(wire.WITHDRAW_SUBTYPE);
  out.u64(call);
  return { type: wire.ENVELOPE, body: out.take() };
}

function targetOf(path: string, parameters: NonNullable<ApiOptions["parameters"]>): string {
  let target = path;
  let separator = path.includes("?") ? "&" : "?";
  const add = (name: string, value: unknown): void => {
    const text = typeof value === "string" ? value : spellingOf(`\`${name}\``, value);
    target += `${separator}${escaped("a parameter's name", name)}=${escaped(name, text)}`;
    separator = "&";
  };
  for (const name of Object.keys(parameters)) {
    const given = parameters[name];
    if (Array.isArray(given)) given.forEach((value) => add(name, value));
    else if (given != null) add(name, given);
  }
  return target === path ? path + separator : target;
}

function escaped(name: string, text: string): string {
  return /^[\w./-]*$/.test(text) ? text : encodeURIComponent(utf8(`\`${name}\``, text).toString());
}

function sizedData(data: Data, limit = MAX_DATA_BYTES): void {
  // Past this, Node's encoder is quicker than a loop.
  const shortUnits = 256;
  const start = out.size;
  out.u32(0);
  if (typeof data !== "string" || data.length > shortUnits || !out.ascii(data)) {
    const bytes = data instanceof Uint8Array ? data : utf8("the data", data);
    checkLimit("the call", bytes.length, limit);
    out.bytes(bytes);
  }
  out.setU32(start, out.size - start - 4);
}

/** Throws unless a record could have this tag and request ID. */
export function checkNames(tag: string, id?: string): void {
  out.discard();
  name("a tag", tag, MAX_TAG_BYTES);
  if (id !== undefined) name("the request ID", id, MAX_ID_BYTES);
}

export function checkedWhole<T extends Seq>(what: string, value: T): T {
  const exact = typeof value === "bigint" ? BigInt.asUintN(64, value) === value : Number.isSafeInteger(value);
  if (exact && value >= 0) return value;
  throw invalid(`\`${what}\` must be a bigint below 2^64 or a whole number below 2^53, not ${String(value)}`);
}

export function checkedMs(what: string, value: number): number {
  if (typeof value === "number" && value >= 0) return Math.min(value, LONGEST_MS);
  throw invalid(`\`${what}\` must be a number of milliseconds, not ${String(value)}`);
}

let urandom: number | undefined;
const drawn = Buffer.alloc(16);

/** Asks the OS each time: a generator in memory would repeat itself in a snapshotted process. */
export function drawId(): string {
  urandom ??= openUrandom();
  if (urandom < 0 || readSync(urandom, drawn, 0, drawn.length, null) < drawn.length) randomFillSync(drawn);
  return drawn.toString("hex");
}

/** Gives -1 on a system that has none, or if Node's permission model forbids it. */
function openUrandom(): number {
  try {
    return openSync("/dev/urandom", "r");
  } catch (error) {
    if (["ENOENT", "ERR_ACCESS_DENIED"].includes((error as { code: string }).code)) return -1;
    throw error;
  }
}

function beginAppend(ifLast: Seq | undefined): number {
  out.discard();
  out.u64(0);
  optionalSeq("ifLast", ifLast);
  out.u32(0);
  return out.size;
}

function holdChange({ hold = false, release = false }: BatchOptions): number {
  if (hold === false) return release === "workflow" ? 6 : release ? 2 : 0;
  if (release) throw invalid("an append can't both hold and release its tag");
  if (hold !== true && hold !== "ifNew") throw invalid('`hold` must be true, false or "ifNew"');
  return hold === true ? 1 : 3;
}

function finishAppend(start: number, options: BatchOptions): Request<Appended> {
  out.setU32(start - 4, out.size - start);
  out.u8(holdChange(options));
  // A condition names the tag's newest record, so no hold can be younger than it.
  const needsUpto = options.release && options.ifLast === undefined;
  if (needsUpto) out.u64(0);
  const type = needsUpto ? wire.RELEASING_APPEND : wire.DATED_APPEND;
  const since = options.since === undefined ? undefined : BigInt(checkedWhole("since", options.since)) || 1n;
  return new Append(type, out.take(), since);
}

function optionalSeq(what: string, value: Seq | undefined): void {
  out.u8(value === undefined ? 0 : 1);
  if (value !== undefined) out.u64(checkedWhole(what, value));
}

function record(tag: string, data: Data, { id = drawId(), also = NO_TAGS }: RecordOptions): void {
  if (typeof also === "string") throw invalid("`also` must be a list of tags, not one string");
  checkLimit("the record", also.length, MAX_ALSO_TAGS, "further tags");
  const payload = data instanceof Uint8Array ? data : utf8("the data", data);
  checkLimit("the data", payload.length, MAX_DATA_BYTES);
  const start = out.size;
  out.u8(0);
  out.u8(0);
  out.u8(also.length);
  out.u32(payload.length);
  out.setU8(start, name("a tag", tag, MAX_TAG_BYTES));
  out.setU8(start + 1, name("the request ID", id, MAX_ID_BYTES));
  for (const other of also) sizedName("a tag", other, MAX_TAG_BYTES);
  out.bytes(payload);
}

function sizedPrefix(prefix: string): void {
  if (prefix === "") out.u8(0);
  else sizedName("the prefix", prefix, MAX_TAG_BYTES);
}

function sizedName(what: string, text: string, limit: number): void {
  const start = out.size;
  out.u8(0);
  out.setU8(start, name(what, text, limit));
}

/** Writes it, and returns its size. */
function name(what: string, text: string, limit: number): number {
  if (text === "") throw invalid(`${what} is empty`);
  if (typeof text === "string" && text.length <= limit && out.ascii(text)) return text.length;
  const bytes = utf8(what, text);
  checkLimit(what, bytes.length, limit);
  out.bytes(bytes);
  return bytes.length;
}
