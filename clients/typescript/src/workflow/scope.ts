// Which code is running: a workflow's own, a step's function, or neither.
import { AsyncLocalStorage } from "node:async_hooks";
import { promiseHooks } from "node:v8";

import type { Step } from "./steps.js";

const WORKFLOW = Symbol("workflow");
const scope = new AsyncLocalStorage<typeof WORKFLOW | { run: object; step: Step } | undefined>();
let hooked = false;
let marking = false;
let rejections = 0;

export function asWorkflow<T>(code: () => T): T {
  if (!hooked) promiseHooks.onInit(markAsHandled);
  hooked = true;
  return scope.run(WORKFLOW, code);
}

export function asStepOf<T>(run: object, step: Step, code: () => T): T {
  return scope.run({ run, step }, code);
}

export function runningStepOf(run: object): Step | undefined {
  const running = scope.getStore();
  return running !== WORKFLOW && running?.run === run ? running.step : undefined;
}

export function outside<T>(code: () => T): T {
  return scope.run(undefined, code);
}

export function markAsHandledInAnyScope<T>(promise: Promise<T>): Promise<T> {
  if (scope.getStore() !== WORKFLOW) promise.catch(() => undefined);
  return promise;
}

/**
 * Node ends the process if a promise is rejected before anything awaits it. A recorded failure would do so in
 * every replay, through any async function of the workflow that is awaited late. So all the promises that a
 * workflow makes outside its steps count as handled.
 */
function markAsHandled(promise: Promise<unknown>): void {
  if (marking || scope.getStore() !== WORKFLOW || promise.constructor !== Promise) return;
  marking = true;
  promise.catch(noteRejection);
  marking = false;
}

/** It is a promise's first reaction. The others are queued by now, and whatever they wake comes later. */
function noteRejection(): void {
  rejections++;
  queueMicrotask(() => rejections--);
}

/** True in code that a rejected promise has woken, such as a `catch` block, and mostly false in other code. */
export function isAnsweringRejection(): boolean {
  return rejections > 0;
}
