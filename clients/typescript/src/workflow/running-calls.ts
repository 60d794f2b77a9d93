// The calls of steps with an undo that are running in this process, whichever run has made them.

/** By the step's key. */
const counts = new Map<string, number>();

export function isRunning(key: string): boolean {
  return counts.has(key);
}

export async function running<T>(key: string, call: PromiseLike<T>): Promise<T> {
  counts.set(key, (counts.get(key) ?? 0) + 1);
  try {
    return await call;
  } finally {
    const left = (counts.get(key) ?? 1) - 1;
    if (left > 0) counts.set(key, left);
    else counts.delete(key);
  }
}
