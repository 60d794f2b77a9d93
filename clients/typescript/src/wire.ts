// The binary protocol's message types, and decoders for its answers.
import { ERROR_CODES, type Failure } from "./errors.js";
import type { Appended, HeldTag, LogRecord, Page } from "./values.js";

export const HELLO = 1;
export const WELCOME = 2;
export const READ = 5;
export const PAGE = 6;
export const TRIM = 7;
export const ADMIN = 8;
export const DONE = 9;
export const ERROR = 10;
export const ASK_PROGRESS = 11;
export const PROGRESS = 12;
export const CROWDED = 26;
export const RESUME = 14;
export const LIFE = 15;
export const LAST_RESTORE = 27;
export const DATED_APPEND = 16;
export const DATED_APPENDED = 17;
export const RELEASE = 19;
export const LIST_HELD = 20;
export const RELEASING_APPEND = 22;
export const NEW_TRIM_POINT = 23;
export const ERASE_COMMAND = 5;
export const SCAN = 24;
export const FOLLOW = 25;
export const FUNCTION_KEYS = 28;
export const ENVELOPE = 31;
export const CALL_SUBTYPE = 1;
export const WITHDRAW_SUBTYPE = 2;
export const MAX_MESSAGE_BYTES = 16 << 20;

/** In the high half of an item's time. */
const BATCH_CONTINUES = 2 ** 31;

export class Malformed extends Error {}

/** Reads one message at a time from a stretch of the stream. Going past its end throws Malformed. */
export class Reader {
  type = 0;
  readonly #bytes: Buffer;
  readonly #view: DataView;
  #at = 0;
  #end = 0;
  #lastTag = "";
  #lastTagAt = 0;
  #lastTagSize = 0;

  constructor(bytes: Buffer) {
    this.#bytes = bytes;
    this.#view = new DataView(bytes.buffer, bytes.byteOffset, bytes.length);
  }

  get ended(): boolean {
    return this.#at === this.#end;
  }

  /** Moves to the next message and returns 0, or returns at least how many bytes that still lacks. */
  advance(): number {
    const left = this.#bytes.length - this.#end - 4;
    if (left < 0) return -left;
    const size = this.#view.getUint32(this.#end, true);
    if (size === 0 || size > MAX_MESSAGE_BYTES) throw new Malformed();
    if (size > left) return size - left;
    this.#at = this.#end + 4;
    this.#end = this.#at + size;
    this.type = this.u8();
    return 0;
  }

  /** What follows the last whole message. */
  rest(): Buffer {
    return this.#bytes.subarray(this.#end);
  }

  expect(type: number): void {
    if (this.type !== type) throw new Malformed();
  }

  u8(): number {
    return this.#view.getUint8(this.skip(1));
  }

  u16(): number {
    return this.#view.getUint16(this.skip(2), true);
  }

  u32(): number {
    return this.#view.getUint32(this.skip(4), true);
  }

  u64(): bigint {
    return this.#view.getBigUint64(this.skip(8), true);
  }

  /** The next u64, which is left to be read. */
  peekU64(): bigint {
    const value = this.u64();
    this.#at -= 8;
    return value;
  }

  /** For values that can't reach 2^53: times, and our own request numbers. */
  u53(): number {
    return this.u32() + this.u32() * 2 ** 32;
  }

  bytes(size: number): Buffer {
    return this.#bytes.subarray(this.skip(size), this.#at);
  }

  text(size: number): string {
    return this.#bytes.toString(undefined, this.skip(size), this.#at);
  }

  /** Like `text`, but a replay's records, which share their tag, share one string. */
  tag(size: number): string {
    const at = this.skip(size);
    let same = size === this.#lastTagSize;
    for (let index = 0; same && index < size; index++) {
      same = this.#bytes[at + index] === this.#bytes[this.#lastTagAt + index];
    }
    if (!same) this.#lastTag = this.#bytes.toString(undefined, at, at + size);
    this.#lastTagAt = at;
    this.#lastTagSize = size;
    return this.#lastTag;
  }

  skip(size: number): number {
    const at = this.#at;
    this.#at += size;
    if (this.#at > this.#end) throw new Malformed();
    return at;
  }
}

export function clusterOf(welcome: Reader): bigint {
  welcome.expect(WELCOME);
  welcome.skip(2);
  return welcome.u64();
}

export function failureOf(answer: Reader): Failure {
  return {
    code: ERROR_CODES[answer.u8()] ?? "unknown",
    maybeApplied: answer.u8() !== 0,
    retry: answer.u8() !== 0,
    seq: answer.u64(),
    message: answer.text(answer.u32()),
    missing: answer.ended ? [] : recordsOf(answer),
  };
}

export function appendedOf(answer: Reader): Appended {
  answer.expect(DATED_APPENDED);
  return { seq: answer.u64(), duplicate: answer.u8() !== 0 };
}

export function doneOf(answer: Reader): void {
  answer.expect(DONE);
}

export function jsonOf(answer: Reader, parse: (text: string) => unknown = JSON.parse): unknown {
  answer.expect(ENVELOPE);
  answer.skip(18);
  const text = answer.text(answer.u32());
  try {
    return parse(text);
  } catch {
    throw new Malformed();
  }
}

export interface HeldPage {
  tags: HeldTag[];
  /** Empty after the last page. */
  cursor: string;
}

export function heldPageOf(answer: Reader): HeldPage {
  answer.expect(DONE);
  answer.skip(4);
  const page: HeldPage = { cursor: answer.text(answer.u32()), tags: [] };
  for (let left = answer.u32(); left > 0; left--) {
    const tag = answer.text(answer.u32());
    page.tags.push({
      tag,
      first: answer.u64(),
      time: answer.u53(),
      records: answer.u53(),
      bytes: answer.u53(),
    });
  }
  return page;
}

/** Whether the purge is done, or what it is waiting for if that needs an operator. */
export function purgeOf(answer: Reader): boolean | string {
  answer.expect(DONE);
  answer.skip(4);
  const done = answer.u8() !== 0;
  const waitingFor = answer.text(answer.u32());
  return answer.ended ? done : waitingFor;
}

export function keysOf(answer: Reader): Buffer[] {
  answer.expect(DONE);
  answer.skip(4);
  const keys: Buffer[] = [];
  while (!answer.ended) keys.push(Buffer.from(answer.bytes(32)));
  return keys;
}

export function pageOf(answer: Reader): Page {
  answer.expect(PAGE);
  const page: Page = { records: [], upto: answer.u64(), next: answer.u64(), more: answer.u8() !== 0 };
  page.records = recordsOf(answer);
  return page;
}

export function firstRecordOf(answer: Reader): LogRecord | undefined {
  return pageOf(answer).records[0];
}

export function tailOf(answer: Reader): bigint {
  return pageOf(answer).upto;
}

function recordsOf(answer: Reader): LogRecord[] {
  const records: LogRecord[] = [];
  answer.skip(4);
  while (!answer.ended) records.push(recordOf(answer));
  return records;
}

function recordOf(answer: Reader): LogRecord {
  const seq = answer.u64();
  const timeLow = answer.u32();
  const timeHigh = answer.u32();
  const time = timeLow + (timeHigh & ~BATCH_CONTINUES) * 2 ** 32;
  const tagSize = answer.u8();
  const idSize = answer.u8();
  const alsoCount = answer.u8();
  const dataSize = answer.u32();
  const tag = answer.tag(tagSize);
  const id = answer.text(idSize);
  const also: string[] = [];
  while (also.length < alsoCount) also.push(answer.text(answer.u8()));
  const record: LogRecord = { seq, tag, id, also, time, data: answer.bytes(dataSize) };
  if (timeHigh >= BATCH_CONTINUES) record.batchContinues = true;
  return record;
}
