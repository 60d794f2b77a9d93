// Tells when promises are as far as they can get: a tick that a microtask schedules waits for the last one.
import { AsyncResource } from "node:async_hooks";

/** All runs share a tick, which must not take on the asynchronous context of the one that asked first. */
const neutral = new AsyncResource("MetalogTurn");
let waiting: (() => void)[] = [];

export function whenAtRest(callback: () => void): void {
  if (waiting.push(callback) === 1) neutral.runInAsyncScope(queueMicrotask, undefined, tickNext);
}

function tickNext(): void {
  process.nextTick(callAll);
}

function callAll(): void {
  const callbacks = waiting;
  waiting = [];
  for (const callback of callbacks) callback();
}
