// The values of keys and queues.
import { MetalogError } from "./errors.js";
import { decode, mayHaveLargeNumber } from "./workflow/values.js";

const MAX_VALUE_BYTES = 64 << 10;

/** Parses an answer that has such values. Another language's whole numbers past 2^53 become bigints. */
export function exactly(text: string): unknown {
  return mayHaveLargeNumber(text) ? decode(Buffer.from(text)) : JSON.parse(text);
}

/** Throws for a value that JSON would silently turn into another, such as NaN or a Map. */
export function jsonOf(what: string, value: unknown): string {
  const text = JSON.stringify(value ?? null, (_, part: unknown) => {
    const isLost =
      typeof part === "number"
        ? !Number.isFinite(part)
        : [Map, Set, Promise, Function].some((kind) => part instanceof kind);
    if (isLost) throw new TypeError(`${what} must be JSON, which can't hold ${String(part)}`);
    if (
      (typeof part === "number" || typeof part === "bigint") &&
      Math.abs(Number(part)) > Number.MAX_SAFE_INTEGER
    )
      throw new RangeError(
        `${what} has the number ${part}, which JavaScript may have rounded: keep it as a string`,
      );
    return part;
  });
  const size = Buffer.byteLength(text);
  if (size <= MAX_VALUE_BYTES) return text;
  throw new MetalogError({
    code: "too_large",
    message: `${what} has ${size} bytes; the limit is ${MAX_VALUE_BYTES}`,
  });
}
