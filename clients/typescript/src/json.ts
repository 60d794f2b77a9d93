// The values of keys and queues.
import { MetalogError } from "./errors.js";

const MAX_VALUE_BYTES = 64 << 10;

/**
 * Throws for a value that JSON would silently turn into another, such as NaN or a Map. A number past 2^53 may be
 * another language's, and have been rounded as it was read.
 */
export function jsonOf(what: string, value: unknown): string {
  const text = JSON.stringify(value ?? null, (_, part: unknown) => {
    const isLost =
      typeof part === "number"
        ? !Number.isFinite(part)
        : [Map, Set, Promise, Function].some((kind) => part instanceof kind);
    if (isLost) throw new TypeError(`${what} must be JSON, which can't hold ${String(part)}`);
    if (typeof part === "number" && Math.abs(part) > Number.MAX_SAFE_INTEGER)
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
