// Every public call refuses an option that it doesn't know. Plain JavaScript and `tsx` check no types, and a
// misspelt condition, delay or undo would otherwise be left out in silence.
import type { CallOptions } from "./values.js";

/** The compiler sees to it that this has each of T's names. */
export type Known<T> = Readonly<Record<keyof T, true>>;

export const CALL: Known<CallOptions> = { timeoutMs: true, signal: true };
/** For the place after the last argument of a call that has no options. */
export const NONE: Known<object> = {};

/**
 * `known` has the options as its keys. One that is undefined is as good as missing. `ignored` has the further
 * fields of an object that the SDK has given out, and whose type fits here.
 */
export function checkOptions(options: unknown, known: object, ignored: object = NONE): void {
  if (options === undefined) return;
  if (typeof options !== "object" || options === null || Array.isArray(options))
    throw refusal(
      known,
      options === null ? "null" : Array.isArray(options) ? "an array" : `a ${typeof options}`,
    );
  if (options instanceof AbortController && "signal" in known) return; // As `fetch` takes one.
  for (const name in options) {
    if (Object.hasOwn(known, name) || Object.hasOwn(ignored, name)) continue;
    if ((options as Record<string, unknown>)[name] !== undefined) throw refusal(known, name);
  }
}

export function checkedOptions<T extends object>(options: T, known: Known<T>): T {
  checkOptions(options, known);
  return options;
}

/** For a call that is made on behalf of one with more options. */
export function callOptionsOf({ timeoutMs, signal }: CallOptions): CallOptions {
  return { timeoutMs, signal };
}

function refusal(known: object, given: string): TypeError {
  const names = Object.keys(known).join(", ");
  return new TypeError(
    names
      ? `the options are an object with any of ${names}, and not ${given}`
      : `this call has no options, and got ${given}`,
  );
}
