// What a handler says of a call. clients/handler-protocol.md describes both forms.
import type { LimitUse } from "./loans.js";

const MAX_NAMED_CLAIMS = 32;
const MAX_ERROR_CHARACTERS = 1000;
const OUTCOMES: Record<number, string> = { 200: "done", 409: "suspect", 410: "gone" };
const HEADERS_BY_STATUS: Record<number, Record<string, string>> = {
  401: { "www-authenticate": "Metalog-Signature" },
  405: { allow: "POST" },
  409: { "metalog-workflow": "suspect" },
  410: { "metalog-workflow": "gone" },
};

export interface Verdict {
  status: number;
  text: string;
  /** That has failed. */
  step?: string;
  /** The ends of those at which the workflow halts. */
  claims?: string[];
  /** Of a suspect. */
  hasSpareAttempts?: boolean;
  /** Other code that is deployed may fit the history. */
  isUnfit?: boolean;
  /** A step's function may still be using a place under a limit. */
  isBusy?: boolean;
  limits?: LimitUse[];
  hasRepaid?: boolean;
}

export interface Answer {
  status: number;
  text: string;
  headers: Record<string, string>;
}

export function answerOf({ status, text, step, claims, hasSpareAttempts }: Verdict): Answer {
  const headers: Answer["headers"] = {
    "content-type": "text/plain; charset=utf-8",
    ...HEADERS_BY_STATUS[status],
  };
  if (hasSpareAttempts) headers["metalog-attempts"] = "spare";
  if (claims) headers["metalog-claim"] = claims.slice(0, MAX_NAMED_CLAIMS).join();
  if (step) headers["metalog-step"] = encodeURIComponent(step);
  return { status, text, headers };
}

/** Gateways rewrite errors, and make their own. So this has the status 200, and names its call. */
export function reportOf(call: number, verdict: Verdict): Answer {
  const text = JSON.stringify({
    call,
    outcome: OUTCOMES[verdict.status] ?? "failed",
    // The round trip replaces half of a surrogate pair.
    error: verdict.text ? Buffer.from(verdict.text.slice(0, MAX_ERROR_CHARACTERS)).toString() : undefined,
    step: verdict.step,
    claims: verdict.claims?.slice(0, MAX_NAMED_CLAIMS),
    spare: verdict.hasSpareAttempts || undefined,
    unfit: verdict.isUnfit || undefined,
    busy: verdict.isBusy || undefined,
    limits: verdict.limits,
    repaid: verdict.hasRepaid || undefined,
  });
  return { status: 200, text, headers: { "content-type": "application/json" } };
}
