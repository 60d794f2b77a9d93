// How an error that isn't recorded as an outcome is shown to an operator.
import { inspect } from "node:util";

const MOST_CAUSES = 4;
const MAX_FAILURE_CHARACTERS = 1000;

/** Its class and message, and then its causes'. A wrapper's own message seldom says what went wrong. */
export function summaryOf(error: unknown): string {
  let summary = lineOf(error);
  for (let count = 0; count < MOST_CAUSES && (error = causeOf(error)) != null; count++) {
    const line = lineOf(error);
    if (!summary.includes(line)) summary += ` (caused by ${line})`;
  }
  return summary;
}

/** The same, for a record. */
export function failureOf(error: unknown): string {
  return summaryOf(error).slice(0, MAX_FAILURE_CHARACTERS);
}

/** The error itself, an aggregate's members, and its causes. */
export function errorsWithin(error: unknown, depth = 0): unknown[] {
  if (!(error instanceof Error) || depth === 2 * MOST_CAUSES) return [error];
  const inner = [...(error instanceof AggregateError ? (error.errors as unknown[]) : []), error.cause];
  return [error, ...inner.flatMap((it) => errorsWithin(it, depth + 1))];
}

function lineOf(error: unknown): string {
  return error instanceof Error ? String(error) : inspect(error);
}

function causeOf(error: unknown): unknown {
  if (!(error instanceof Error)) return undefined;
  return error.cause ?? (error instanceof AggregateError ? error.errors[0] : undefined);
}
