// Every value that a caller hands over passes through here. It is stored as it was at the call, or refused.
import { checkLimit } from "./errors.js";

export const MAX_DEPTH = 500;
const MAX_SHARED_BYTES = 64 << 10;
// The calls that take an instance and hide nothing of it: the language's own, and compilers' helpers for classes.
const KEEPS_NOTHING =
  /(\.(assign|defineProperties|setPrototypeOf|bind|call|apply)|class_?call_?check|call_?super|constructor_?return|runInitializers)$/i;

/**
 * A workflow gets its own values back, and must find them as they were: large numbers too, and no instance.
 * Any program may read and write a shared value, so it has only safe numbers. An instance's fields will do there.
 */
type Use = "workflow" | "shared";
type Class = { name: string; toString(): string };

/** Throws for a value that wouldn't come back as it was, or as its `toJSON` says. */
export function jsonText(what: string, value: unknown, use: Use): string {
  return (isPlain(value, 1) ? JSON.stringify(value) : new Encoder(what, use).write(value, 1)) ?? "null";
}

/** The same, for a state, an operation, an answer or a job. */
export function jsonOf(what: string, value: unknown): string {
  const text = jsonText(what, value, "shared");
  checkLimit(what, Buffer.byteLength(text), MAX_SHARED_BYTES);
  return text;
}

/** For a value that is needed later, or never. It is encoded at once, and a refusal is thrown only then. */
export function takenNow<T>(take: () => T): () => T {
  try {
    const taken = take();
    return () => taken;
  } catch (refusal) {
    return () => {
      throw refusal;
    };
  }
}

export function isObject(value: unknown): value is Record<string, unknown> {
  return typeof value === "object" && value !== null;
}

/** True only if an Encoder would give what JSON.stringify does, which is several times as fast. */
function isPlain(value: unknown, depth: number): boolean {
  if (typeof value === "number") return Math.abs(value) <= Number.MAX_SAFE_INTEGER && !Object.is(value, -0);
  if (!isObject(value)) return typeof value === "string" || typeof value === "boolean" || value == null;
  if (depth > MAX_DEPTH || value.toJSON !== undefined) return false;
  if (Array.isArray(value)) return value.every((item) => isPlain(item, depth + 1));
  if (Object.getPrototypeOf(value) !== Object.prototype) return false;
  for (const key in value) if (!isPlain(value[key], depth + 1)) return false;
  return true;
}

class Encoder {
  constructor(
    private readonly what: string,
    private readonly use: Use,
  ) {}

  write(value: unknown, depth: number): string | undefined {
    // `Buffer.from` takes a Buffer's JSON, but a workflow would expect a Buffer back.
    if (
      isObject(value) &&
      typeof value.toJSON === "function" &&
      (this.use === "shared" || !ArrayBuffer.isView(value))
    ) {
      if (value instanceof Date && Number.isNaN(value.getTime())) this.#refuse("invalid Date");
      value = (value as { toJSON(): unknown }).toJSON();
    }
    if (typeof value === "number" || typeof value === "bigint") return this.#writeNumber(value);
    if (typeof value === "function" || typeof value === "symbol") this.#refuse(typeof value);
    if (!isObject(value)) return JSON.stringify(value);
    if (depth > MAX_DEPTH) this.#refuse(`value that contains itself, or is nested over ${MAX_DEPTH} deep`);
    const parts: string[] = [];
    if (Array.isArray(value)) {
      for (const item of value) parts.push(this.write(item, depth + 1) ?? "null");
      return `[${parts.join()}]`;
    }
    const classes = classesOf(value);
    if (classes.length > 0 && !(this.use === "shared" && showsAll(value, classes)))
      this.#refuse(classes[0]?.name || "class");
    for (const [key, item] of Object.entries(value)) {
      const text = this.write(item, depth + 1);
      if (text !== undefined) parts.push(`${JSON.stringify(key)}:${text}`);
    }
    return `{${parts.join()}}`;
  }

  #writeNumber(value: number | bigint): string {
    if (!Number.isFinite(Number(value)))
      this.#refuse(typeof value === "number" ? String(value) : "number past 1.8e308");
    const isLarge = Math.abs(Number(value)) > Number.MAX_SAFE_INTEGER;
    if (isLarge && this.use === "shared")
      throw new RangeError(
        `${this.what} has the number ${value}, which JavaScript may have rounded: keep it as a string`,
      );
    if (typeof value === "bigint") {
      if (!isLarge)
        this.#refuse(
          "bigint below 2^53, which would come back as a number: convert it with Number or String",
        );
      return String(value);
    }
    if (Object.is(value, -0) && this.use === "workflow") return "-0.0";
    // With all its digits, a large one would come back as a bigint.
    return isLarge ? value.toExponential() : String(value);
  }

  #refuse(kind: string): never {
    throw new TypeError(`${this.what} must be JSON, which has no ${kind}`);
  }
}

/** Nearest first, without Object. Another realm, such as a test runner's, has an Object of its own. */
function classesOf(value: object): (Class | undefined)[] {
  const prototypes: { constructor?: Class }[] = [];
  for (let it: object | null = value; (it = Object.getPrototypeOf(it) as object | null);) prototypes.push(it);
  return prototypes.slice(0, -1).map((it) => (Object.hasOwn(it, "constructor") ? it.constructor : undefined));
}

/**
 * Whether an instance's content is all in its own fields. That of a built-in, such as a Blob or an Error, isn't.
 * Only a class's source shows its private fields.
 */
function showsAll(instance: object, classes: (Class | undefined)[]): boolean {
  const isBuiltIn = Object.prototype.toString.call(instance) !== "[object Object]";
  return (
    !isBuiltIn &&
    Object.keys(instance).length > 0 &&
    // Babel's and SWC's loose modes hide them under such names.
    !Object.getOwnPropertyNames(instance).some((it) => it.startsWith("__private_")) &&
    classes.every((it) => it && !hasPrivateFields(it.toString()))
  );
}

/**
 * For an older target a compiler turns `#cents` into a WeakMap. Its helpers may be minified, but the constructor
 * must hand over the instance together with that map, as in `_cents.set(this, 1)` or `a(this, b, 1)`.
 * A public field is named by a string there.
 */
function hasPrivateFields(source: string): boolean {
  if (source.includes(".#") || /\b_+class_?private_?field/i.test(source)) return true;
  const handovers = source.matchAll(/\.set\(\s*this\s*,|\(\s*this\s*,\s*(?!void\b|null\b|arguments\b)[\w$]/g);
  return [...handovers].some((it) => !KEEPS_NOTHING.test(source.slice(Math.max(0, it.index - 32), it.index)));
}
