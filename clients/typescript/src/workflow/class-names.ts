// What an error's class is called in every build.
//
// A minifier gives classes short names, which another build may give to other classes. Such a class goes by
// the `name` that it gives its instances instead.

const LONGEST_MINIFIED = 3;
const PROBE = "$probe";

export type ErrorClass = new (message: string) => Error;

const instanceNames = new WeakMap<ErrorClass, string | undefined>();
let probed: Error[] | undefined;

export function mayBeMinified(name: string): boolean {
  return name.length <= LONGEST_MINIFIED;
}

/** Whether a bundler may have made this name from the plain one, as it does if two modules use that. */
export function isNumbered(name: string, plain: string): boolean {
  return name.replace(/^_|[$_]?\d+$/g, "") === plain;
}

/** Whether the class declares a name, and its instances wouldn't have this one without that either. */
export function contradicts(type: ErrorClass, name: string): boolean {
  const inherited = instanceName(Object.getPrototypeOf(type) as ErrorClass);
  return (declaredName(type) ?? name) !== name && inherited !== name;
}

/** The `name` of its instances, unless that is its parent's too. */
export function declaredName(type: ErrorClass): string | undefined {
  const name = instanceName(type);
  return name === instanceName(Object.getPrototypeOf(type) as ErrorClass) ? undefined : name;
}

/** The base class calls it, since a subclass's constructor may throw after its fields are set. */
export function noteConstructed(error: Error): void {
  probed?.push(error);
}

/** A field shows only on an instance, so this makes one. */
function instanceName(type: ErrorClass): string | undefined {
  if (instanceNames.has(type)) return instanceNames.get(type);
  // A name that is copied from the class or from an argument then has the probe in it.
  const Probe = Object.defineProperty(class extends type {}, "name", { value: PROBE });
  const [outer, made] = [probed, [] as Error[]];
  probed = made;
  try {
    new Probe(PROBE);
  } catch {
    // It needs other arguments.
  }
  probed = outer;
  const name: unknown = made.find((it) => Object.getPrototypeOf(it) === Probe.prototype)?.name;
  instanceNames.set(type, typeof name === "string" && !name.includes(PROBE) ? name : undefined);
  return instanceNames.get(type);
}
