// What the calls that have led to an operation say of its branch: whether it handles an error, or was queued.
//
// `catch { await a }` and `catch {} await a` do the same things in the same order, so only the text tells them
// apart. A run notes the calls, and looks them up once a cancel or an end makes it matter. The stack is empty
// again after an `await`, so each promise's reaction keeps its callers.
import type { Place } from "./blocks.js";
import { functionOf, isBuiltIn, placeOf, type Site } from "./call-sites.js";

/** All that the workflow does upon one outcome. */
export interface Turn {
  hasError: boolean;
}

export interface Calls {
  /** The innermost first. */
  sites: Site[];
  turn: Turn;
  /** Whether a rejected promise woke the outermost. */
  answersRejection: boolean;
  /** If it has waited since before the cancel, and other code has woken it by hand, then that code's. */
  waker: Calls | undefined;
  /** Whether it has read `context.cancelled` since. */
  hasAsked: boolean;
  /** Those that had led to the outermost before it awaited. */
  earlier: Calls | undefined;
  /** The run's `await`s that haven't come back by now. */
  suspended: ReadonlyMap<Promise<unknown>, Calls>;
}

/** A function that awaits is on the stack again when it goes on, and may have left its block by then. */
export function callersOfReaction(calls: Calls): Calls | undefined {
  if (!isAwait(calls)) return calls;
  const sites = calls.sites.slice(1);
  return sites.length > 0 || calls.waker ? { ...calls, sites } : calls.earlier;
}

/** Whether these calls have made a reaction by `await`, and not by `then`. */
export function isAwait({ sites: [first] }: Calls): boolean {
  return first !== undefined && !isBuiltIn(first);
}

/**
 * A limiter starts its next job from a handler too, but doesn't await it. So that counts only in the turn of
 * the error, as does code whose text can't be had.
 */
export function handlesError(innermost: Calls | undefined): boolean {
  if (!innermost) return false;
  if (isInCatch(innermost)) return true;
  return chainOf(innermost).some((calls) => {
    if (calls.waker && calls.hasAsked) return true;
    if (calls.turn !== innermost.turn || !calls.turn.hasError) return false;
    const places = placesOf(calls);
    if (places.some((it) => !it || it.block === "catch" || (it.block === "finally" && it.awaits)))
      return true;
    // An async function that a rejection wakes goes on through a block, so one that has none is a callback.
    return calls.answersRejection && (places.at(-1)?.block ?? "plain") === "plain";
  });
}

/** Whether it is written in a `catch` block, or one awaits it. */
export function isInCatch(innermost: Calls): boolean {
  return chainOf(innermost).some((calls) =>
    placesOf(calls).some((it) => it?.block === "catch" && (it.awaits || calls === innermost)),
  );
}

/**
 * Whether a `finally` block awaits or has stored it, and has yet to finish. A pool starts its next job there,
 * so a function that has been entered again doesn't count.
 */
export function isInFinally(innermost: Calls | undefined): boolean {
  const inner = new Set<string>();
  for (const calls of chainOf(innermost)) {
    for (const site of calls.sites.filter((it) => !isBuiltIn(it))) {
      const [place, owner] = [placeOf(site), functionOf(site)];
      if (place?.block === "finally" && (place.awaits || place.stores) && !inner.has(owner)) {
        if ((place.awaits && calls === innermost) || waitsInFinally(owner, calls.suspended)) return true;
      }
      inner.add(owner);
    }
  }
  return false;
}

function waitsInFinally(owner: string, suspended: Calls["suspended"]): boolean {
  for (const {
    sites: [site],
  } of suspended.values())
    if (site && functionOf(site) === owner && placeOf(site)?.block === "finally") return true;
  return false;
}

/** Whether a function has come back from an `await`, and awaits this. A limiter's next job hasn't. */
export function isNextOfItsFunction(calls: Calls | undefined): boolean {
  const outermost = calls && placesOf(calls).at(-1);
  return !!outermost && outermost.awaits && outermost.followsAwait;
}

/** Whether a limiter seems to have let it in. A worker that a handler wakes is being handed a compensation. */
export function wasLetIn(innermost: Calls | undefined): boolean {
  return chainOf(innermost).some(({ turn, waker }) => {
    if (!waker || turn !== innermost?.turn) return false;
    if (!isInCatch(waker)) return true;
    // A limiter that a handler awaits lets the next job in as it finishes, and doesn't await that.
    const outermost = placesOf(waker).at(-1);
    return !outermost?.awaits && (outermost?.block === "finally" || outermost?.block === "besideCatch");
  });
}

function chainOf(innermost: Calls | undefined): Calls[] {
  const chain = [];
  for (let calls = innermost; calls; calls = calls.earlier) chain.push(calls);
  return chain;
}

function placesOf({ sites }: Calls): (Place | undefined)[] {
  return sites.filter((it) => !isBuiltIn(it)).map(placeOf);
}
