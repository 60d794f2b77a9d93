export { Client } from "./client.js";
export { type ErrorCode, MetalogError, type Outcome } from "./errors.js";
export { Lock, type LockOptions } from "./lock.js";
export { type Job, type NewJob, Queue, type QueueOptions, type QueueSize } from "./queue.js";
export { type ChangeOptions, State, type StateOptions } from "./state.js";
export type * from "./values.js";
export * as workflow from "./workflow/index.js";
