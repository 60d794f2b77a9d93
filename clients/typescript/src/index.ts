export { Client } from "./client.js";
export { type ErrorCode, MetalogError, type Outcome } from "./errors.js";
export type * from "./values.js";
export * as workflow from "./workflow/index.js";
