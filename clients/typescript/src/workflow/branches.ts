// Follows a run's branches through its promises, as Node's hooks show them.
import { isBuiltIn, sitesBetween } from "./call-sites.js";
import { type Calls, callersOfReaction, isAwait, isInCatch, type Turn } from "./calls.js";

/** The code that a `then` or an `await` has left for later. */
interface Reaction {
  awaited: Promise<unknown>;
  callers: Calls | undefined;
  precedesCancel: boolean;
  hasAsked: boolean;
}

type AnyFunction = (...words: never[]) => unknown;

export class Branches {
  /** The promise whose reaction is running, in any run. */
  static reacting: Promise<unknown> | undefined;
  #turn: Turn = { hasError: false };
  #knowsOfCancel = false;
  /** By the promise that each settles. */
  readonly #reactions = new WeakMap<Promise<unknown>, Reaction>();
  readonly #rejected = new WeakSet<Promise<unknown>>();
  readonly #wakers = new WeakMap<Promise<unknown>, Calls>();
  /** The `await`s that haven't come back. */
  readonly #suspended = new Map<Promise<unknown>, Calls>();

  /** The workflow's own calls begin within `entry`. */
  constructor(private readonly entry: AnyFunction) {}

  beginTurn(hasError: boolean, knowsOfCancel: boolean): void {
    this.#turn = { hasError };
    this.#knowsOfCancel = knowsOfCancel;
  }

  /** Those that have led to this function. */
  callsOf(inner: AnyFunction): Calls {
    const reaction = this.#running();
    const answersRejection = !!reaction && this.#rejected.has(reaction.awaited);
    return {
      sites: sitesBetween(inner, this.entry),
      turn: this.#turn,
      answersRejection,
      waker: reaction?.precedesCancel && !answersRejection ? this.#wakers.get(reaction.awaited) : undefined,
      hasAsked: !!reaction?.hasAsked,
      earlier: reaction?.callers,
      suspended: this.#suspended,
    };
  }

  /** Whether a `catch` block has yet to finish. */
  isHandling(): boolean {
    return [...this.#suspended.values()].some(isInCatch);
  }

  noteAsked(): void {
    const reaction = this.#running();
    if (reaction) reaction.hasAsked = true;
  }

  noteReaction(promise: Promise<unknown>, awaited: Promise<unknown>, hook: AnyFunction): void {
    const calls = this.callsOf(hook);
    const callers = callersOfReaction(calls);
    this.#reactions.set(promise, { awaited, callers, precedesCancel: !this.#knowsOfCancel, hasAsked: false });
    if (isAwait(calls)) this.#suspended.set(promise, calls);
  }

  noteRejected(promise: Promise<unknown>): void {
    this.#rejected.add(promise);
  }

  noteSettled(promise: Promise<unknown>, hook: AnyFunction): void {
    this.#suspended.delete(promise);
    const calls = this.#knowsOfCancel ? this.callsOf(hook) : undefined;
    // A function that `new Promise` gave out is built in, and has no name.
    const [resolve, caller] = calls?.sites ?? [];
    if (calls && resolve && caller && isBuiltIn(resolve) && !resolve.getFunctionName())
      this.#wakers.set(promise, calls);
  }

  #running(): Reaction | undefined {
    return Branches.reacting && this.#reactions.get(Branches.reacting);
  }
}
