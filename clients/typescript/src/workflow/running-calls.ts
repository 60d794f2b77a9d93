// The calls of steps with an undo that are running in this process, whichever run has made them.

/** A call that is older has most likely lost its connection, and must not hold up the undos for ever. */
const AWAITED_TIMEOUTS = 3;

/** By the step's key. */
const calls = new Map<string, Set<{ began: number }>>();

export function isRunning(key: string, timeoutMs: number): boolean {
  return [...(calls.get(key) ?? [])].some(
    ({ began }) => performance.now() - began < AWAITED_TIMEOUTS * timeoutMs,
  );
}

export async function running<T>(key: string, call: PromiseLike<T>): Promise<T> {
  const own = { began: performance.now() };
  const all = calls.get(key) ?? new Set();
  calls.set(key, all.add(own));
  try {
    return await call;
  } finally {
    all.delete(own);
    if (all.size === 0) calls.delete(key);
  }
}
