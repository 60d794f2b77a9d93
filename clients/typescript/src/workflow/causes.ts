// How an error that isn't recorded as an outcome is shown to an operator.
import { inspect } from "node:util";

const MOST_CAUSES = 4;

/** Its class and message, and then its causes'. A wrapper's own message seldom says what went wrong. */
export function summaryOf(error: unknown): string {
  let summary = lineOf(error);
  for (let count = 0; count < MOST_CAUSES && (error = causeOf(error)) != null; count++) {
    const line = lineOf(error);
    if (!summary.includes(line)) summary += ` (caused by ${line})`;
  }
  return summary;
}

function lineOf(error: unknown): string {
  return error instanceof Error ? String(error) : inspect(error);
}

function causeOf(error: unknown): unknown {
  if (!(error instanceof Error)) return undefined;
  return error.cause ?? (error instanceof AggregateError ? error.errors[0] : undefined);
}
