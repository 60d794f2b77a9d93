// Every name that a caller hands over passes through here, so that different names never mean the same thing.
import { inspect } from "node:util";

import { invalid } from "./errors.js";

/** Node would turn a lone surrogate into U+FFFD, and so two different IDs into one. */
export function utf8(what: string, text: unknown): Buffer {
  if (typeof text !== "string" || /\p{Surrogate}/u.test(text))
    throw invalid(`${what} is not valid Unicode text`);
  return Buffer.from(text);
}

/** A name such as a lock's or a queue's, or a number. An object such as a URL may stand for its text. */
export function spellingOf(what: string, name: unknown): string {
  if (typeof name === "string") return name;
  if (typeof name === "number" ? !Number.isNaN(name) : hasOwnText(name)) return String(name);
  throw invalid(`${what} must be text, not ${inspect(name, { depth: -1 })}`);
}

/** Most objects print alike, bytes needn't be text, and a Date's depends on the machine's time zone. */
function hasOwnText(name: unknown): boolean {
  if (typeof name !== "object") return typeof name === "bigint" || typeof name === "boolean";
  if (name === null || Array.isArray(name) || ArrayBuffer.isView(name) || name instanceof Date) return false;
  const { toString } = name as { toString?: () => string };
  return toString?.call(name).startsWith("[object ") === false;
}
