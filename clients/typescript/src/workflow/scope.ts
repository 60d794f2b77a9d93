// Which code is running: a workflow's own, a step's function, or neither.
import { AsyncLocalStorage } from "node:async_hooks";
import { promiseHooks } from "node:v8";

import { Branches } from "./branches.js";
import type { Step } from "./steps.js";

const scope = new AsyncLocalStorage<Branches | { run: object; step: Step } | undefined>();
let hooked = false;
let marking = false;

export function asWorkflow<T>(branches: Branches, code: () => T): T {
  if (!hooked) {
    promiseHooks.createHook({
      init: onPromise,
      settled: onSettled,
      before: (promise) => void (Branches.reacting = promise),
      after: () => (Branches.reacting = undefined),
    });
  }
  hooked = true;
  return scope.run(branches, code);
}

export function asStepOf<T>(run: object, step: Step, code: () => T): T {
  return scope.run({ run, step }, code);
}

export function runningStepOf(run: object): Step | undefined {
  const running = scope.getStore();
  return !(running instanceof Branches) && running?.run === run ? running.step : undefined;
}

/** Undefined unless a workflow's own code is running. */
export function runningBranches(): Branches | undefined {
  const running = scope.getStore();
  return running instanceof Branches ? running : undefined;
}

export function outside<T>(code: () => T): T {
  return scope.run(undefined, code);
}

export function markAsHandledInAnyScope<T>(promise: Promise<T>): Promise<T> {
  if (!runningBranches()) promise.catch(() => undefined);
  return promise;
}

/**
 * Node ends the process if a promise is rejected before anything awaits it. A recorded failure would do so in
 * every replay, through any async function of the workflow that is awaited late. So all the promises that a
 * workflow makes outside its steps count as handled.
 */
function onPromise(promise: Promise<unknown>, awaited: Promise<unknown> | undefined): void {
  const branches = marking ? undefined : runningBranches();
  if (!branches || promise.constructor !== Promise) return;
  marking = true;
  // It is the first reaction, so the others know what has woken them.
  promise.catch(() => branches.noteRejected(promise));
  marking = false;
  if (awaited) branches.noteReaction(promise, awaited, onPromise);
}

function onSettled(promise: Promise<unknown>): void {
  runningBranches()?.noteSettled(promise, onSettled);
}
