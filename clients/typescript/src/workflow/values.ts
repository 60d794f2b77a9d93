// A record's data as JSON. Both SDKs accept and refuse the same bytes: clients/workflow-format.md.

export type Content = Record<string, unknown>;

const MAX_DEPTH = 500;
const UTF8 = new TextDecoder("utf-8", { fatal: true });
const NUMBER = /-?\d+(\.\d+)?([eE][+-]?\d+)?/y;

/** Throws a TypeError for a value that wouldn't come back as it was, or as its `toJSON` says. */
export function encode(content: Content): string {
  return isPlain(content, 1) ? JSON.stringify(content) : (write(content, 1) ?? "");
}

/** Throws, with the cause, unless the data is a JSON object. Whole numbers past 2^53 become bigints. */
export function decode(data: Uint8Array): Content {
  const encoding = encodingOf(data);
  const text = (encoding === "utf-8" ? UTF8 : new TextDecoder(encoding, { fatal: true })).decode(data);
  let content: unknown = JSON.parse(text);
  const quoted = withLargeNumbersQuoted(text);
  if (quoted !== text) content = withBigints(content, JSON.parse(quoted));
  if (!isObject(content) || Array.isArray(content)) throw new TypeError("it is not a JSON object");
  return content;
}

/** Whether `decode` gives back this very value. */
export function isScalar(value: unknown): boolean {
  return (
    typeof value === "string" || typeof value === "boolean" || typeof value === "number" || value == null
  );
}

/** Whether two decoded values are equal as JSON. A missing property is null. */
export function same(first: unknown, second: unknown): boolean {
  if (!isObject(first) || !isObject(second)) {
    const numbers = [first, second].every((it) => typeof it === "number" || typeof it === "bigint");
    return numbers ? first == second : (first ?? null) === (second ?? null);
  }
  const [one, other] = [new Map(Object.entries(first)), new Map(Object.entries(second))];
  if (lengthOf(first) !== lengthOf(second)) return false;
  return [...new Set([...one.keys(), ...other.keys()])].every((key) => same(one.get(key), other.get(key)));
}

/** One that a double doesn't hold. */
export function mayHaveLargeNumber(text: string): boolean {
  return /(?<![.\d])\d{16}|\d[eE]\+?\d{3}/.test(text);
}

/** What format 1 made of a value, which had no bigints. */
export function withoutBigints(value: unknown): unknown {
  if (!isObject(value)) return typeof value === "bigint" ? Number(value) : value;
  for (const [key, item] of Object.entries(value)) value[key] = withoutBigints(item);
  return value;
}

function lengthOf(value: unknown): number | undefined {
  return Array.isArray(value) ? value.length : undefined;
}

function isObject(value: unknown): value is Content {
  return typeof value === "object" && value !== null;
}

function refuse(what: string): never {
  throw new TypeError(`a workflow's values must be JSON, which has no ${what}`);
}

/** True only if `write` would give what JSON.stringify does, which is several times as fast. */
function isPlain(value: unknown, depth: number): boolean {
  if (typeof value === "number") return Math.abs(value) <= Number.MAX_SAFE_INTEGER && !Object.is(value, -0);
  if (!isObject(value)) return typeof value === "string" || typeof value === "boolean" || value == null;
  if (depth > MAX_DEPTH || value.toJSON !== undefined) return false;
  if (Array.isArray(value)) return value.every((item) => isPlain(item, depth + 1));
  if (Object.getPrototypeOf(value) !== Object.prototype) return false;
  for (const key in value) if (!isPlain(value[key], depth + 1)) return false;
  return true;
}

function write(value: unknown, depth: number): string | undefined {
  if (isObject(value) && typeof value.toJSON === "function" && !ArrayBuffer.isView(value)) {
    if (value instanceof Date && Number.isNaN(value.getTime())) refuse("invalid Date");
    value = (value as { toJSON(): unknown }).toJSON();
  }
  if (typeof value === "number") return writeNumber(value);
  if (typeof value === "bigint") {
    if (Number.isSafeInteger(Number(value)))
      refuse("bigint below 2^53, which would come back as a number: convert it with Number or String");
    return Number.isFinite(Number(value)) ? String(value) : refuse("number past 1.8e308");
  }
  if (typeof value === "function" || typeof value === "symbol") refuse(typeof value);
  if (!isObject(value)) return JSON.stringify(value);
  if (depth > MAX_DEPTH) refuse(`value that contains itself, or is nested over ${MAX_DEPTH} deep`);
  const parts: string[] = [];
  if (Array.isArray(value)) {
    for (const item of value) parts.push(write(item, depth + 1) ?? "null");
    return `[${parts.join()}]`;
  }
  // An object from another realm, such as a test runner's, has an Object.prototype of its own.
  const prototype = Object.getPrototypeOf(value) as object | null;
  if (prototype && Object.getPrototypeOf(prototype)) refuse(prototype.constructor.name || "class");
  for (const [key, item] of Object.entries(value)) {
    const text = write(item, depth + 1);
    if (text !== undefined) parts.push(`${JSON.stringify(key)}:${text}`);
  }
  return `{${parts.join()}}`;
}

function writeNumber(value: number): string {
  if (!Number.isFinite(value)) refuse(String(value));
  if (Object.is(value, -0)) return "-0.0";
  // With all its digits, a large one would come back as a bigint.
  return Math.abs(value) > Number.MAX_SAFE_INTEGER ? value.toExponential() : String(value);
}

/** Windows tools save text as UTF-16. JSON begins with an ASCII character, which shows the byte order. */
function encodingOf({ 0: first, 1: second }: Uint8Array): string {
  if ((first === 0xff && second === 0xfe) || second === 0) return "utf-16le";
  return (first === 0xfe && second === 0xff) || first === 0 ? "utf-16be" : "utf-8";
}

/** Takes valid JSON, and checks its depth and its numbers too. */
function withLargeNumbersQuoted(text: string): string {
  const checksNumbers = mayHaveLargeNumber(text);
  if (text.length <= 2 * MAX_DEPTH && !checksNumbers) return text;
  let [quoted, copied, depth] = ["", 0, 0];
  for (let at = 0; at < text.length; at++) {
    const character = text.charAt(at);
    if (character === '"') {
      at = endOfString(text, at);
    } else if (character === "[" || character === "{") {
      if (++depth > MAX_DEPTH) throw new RangeError(`it is nested over ${MAX_DEPTH} deep`);
    } else if (character === "]" || character === "}") {
      depth--;
    } else if (checksNumbers && "-0123456789".includes(character)) {
      NUMBER.lastIndex = at;
      const [number = "", fraction, exponent] = NUMBER.exec(text) ?? [];
      if (!Number.isFinite(Number(number)))
        throw new RangeError(`${number.slice(0, 20)} is not a finite number`);
      if (!fraction && !exponent && !Number.isSafeInteger(Number(number))) {
        quoted += `${text.slice(copied, at)}"${number}"`;
        copied = at + number.length;
      }
      at += number.length - 1;
    }
  }
  return quoted + text.slice(copied);
}

function endOfString(text: string, start: number): number {
  for (let end = start; ;) {
    end = text.indexOf('"', end + 1);
    let backslashes = 0;
    while (text[end - 1 - backslashes] === "\\") backslashes++;
    if (backslashes % 2 === 0) return end;
  }
}

function withBigints(rounded: unknown, quoted: unknown): unknown {
  if (typeof rounded === "number" && typeof quoted === "string") return BigInt(quoted);
  if (isObject(rounded) && isObject(quoted)) {
    for (const key of Object.keys(rounded)) rounded[key] = withBigints(rounded[key], quoted[key]);
  }
  return rounded;
}
