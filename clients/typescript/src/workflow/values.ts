// A record's data as JSON. Both SDKs accept and refuse the same bytes: clients/workflow-format.md.
import { isObject, jsonText, MAX_DEPTH } from "../json.js";

export type Content = Record<string, unknown>;

const UTF8 = new TextDecoder("utf-8", { fatal: true });
const NUMBER = /-?\d+(\.\d+)?([eE][+-]?\d+)?/y;

/** Throws a TypeError for a value that wouldn't come back as it was, or as its `toJSON` says. */
export function encode(content: Content): string {
  return jsonText("a workflow's values", content, "workflow");
}

/** Parses an answer that has users' values. Another language's whole numbers past 2^53 become bigints. */
export function exactly(text: string): unknown {
  return mayHaveLargeNumber(text) ? decode(Buffer.from(text)) : JSON.parse(text);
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

/** One that a double doesn't hold. 2^53 has sixteen digits, and begins with a 9. */
export function mayHaveLargeNumber(text: string): boolean {
  return /(?<![.\d])(?:9\d{15}|\d{17})|\d[eE]\+?\d{3}/.test(text);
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
