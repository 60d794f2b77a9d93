// State that functions share: a JSON value for each key, which a reducer changes.
import { setTimeout as sleep } from "node:timers/promises";

import { type Client, timeoutOf } from "./client.js";
import { REDATING_MS } from "./dates.js";
import { unavailable } from "./engine.js";
import { drawnId } from "./drawn-ids.js";
import { hasCode, inDoubt, invalid, MetalogError } from "./errors.js";
import { jsonOf } from "./json.js";
import { spellingOf } from "./naming.js";
import { CALL, checkOptions, checkedOptions, type Known } from "./options.js";
import { idInThisProcess } from "./reducer-ids.js";
import { checkedMs, checkedWhole } from "./request.js";
import { type Operation, type Transition, Turn } from "./turn.js";
import type { ApiOptions, CallOptions, EraseOptions, Seq } from "./values.js";

const LONGEST_PAUSE_MS = 50;
const MAY_YET_SUCCEED =
  "the reducer failed, but an earlier attempt got no answer, and may yet succeed on a later state";

export interface StateOptions<S> {
  /** What a key begins as. */
  initial: S;
  /** Raise it when the state gets a new shape. Callers with a lower one are then refused. */
  version?: number;
  /** Brings a state of an earlier version to this one. */
  upgrade?: (state: unknown, version: number) => S;
  /**
   * Callers run each other's operations only within one process, unless they give the same name here, such as their
   * build's hash. Change it whenever the reducer, `initial` or `upgrade` may do something else.
   */
  reducerId?: string;
}

export interface ChangeOptions extends CallOptions {
  /** If it is missing, one is drawn at random. */
  id?: string;
  /**
   * The log's tail from before the ID's first use. With it, a repeat that comes after its record was trimmed fails
   * with `trimmed`, in place of being applied again.
   */
  after?: Seq;
}

const STATE: Known<StateOptions<unknown>> = { initial: true, version: true, upgrade: true, reducerId: true };
const CHANGE: Known<ChangeOptions> = { ...CALL, id: true, after: true };

interface Stored {
  key: string;
  version: number;
  state: unknown;
}

interface GivenTurn {
  turn: string;
  since?: number;
  states: Stored[];
  operations: [Operation, ...Operation[]];
}

type Result = { answer: unknown } | { failure: unknown };

/**
 * The keys that begin with `prefix`. `reducer(state, op)` returns the new state and the answer. It may run more
 * than once, and for other callers of the key, so it must have no side effects.
 */
export class State<S, Op = unknown, Answer = unknown> {
  readonly #prefix: string;
  readonly #initial: string;
  readonly #version: number;
  readonly #reducerId: string;

  constructor(
    private readonly client: Client,
    prefix: string,
    private readonly reducer: ((state: S, op: Op) => readonly [S, Answer]) | undefined,
    private readonly options: StateOptions<S> = { initial: null as S },
  ) {
    checkOptions(options, STATE);
    this.#prefix = spellingOf("a State's prefix", prefix);
    this.#initial = jsonOf("the initial state", options.initial);
    this.#version = checkedWhole("version", options.version ?? 1);
    this.#reducerId =
      options.reducerId === undefined
        ? idInThisProcess(reducer, options.upgrade, this.#initial)
        : spellingOf("`reducerId`", options.reducerId);
  }

  /** The same keys, through another client. */
  through(client: Client): State<S, Op, Answer> {
    return new State(client, this.#prefix, this.reducer, {
      ...this.options,
      initial: JSON.parse(this.#initial) as S,
    });
  }

  /** The state after every operation that was answered before this call. */
  async get(key: string, options: CallOptions = {}): Promise<S> {
    return (await this.getMany([key], options))[0] as S;
  }

  /** These keys' states, all of one moment. */
  async getMany(keys: readonly string[], options: CallOptions = {}): Promise<S[]> {
    checkOptions(options, CALL);
    const answer = await this.client.api("GET", "/v1/state", {
      ...options,
      parameters: { key: this.#tags(keys) },
    });
    return (answer as { states: Stored[] }).states.map((stored) => this.#current(stored));
  }

  /** Applies the operation once for each (key, id), and gives the reducer's answer. */
  async apply(key: string, op: Op, options: ChangeOptions = {}): Promise<Answer> {
    const { reducer } = this;
    if (!reducer) throw invalid("`apply` needs a State with a reducer");
    const transition: Transition<S> = (states, given) => {
      const [state, answer] = pair(reducer(states[0] as S, given as Op));
      return [[state], answer];
    };
    return (await this.#change("apply", [key], jsonOf("the operation", op), transition, options)) as Answer;
  }

  /**
   * Changes all these keys or none, once for each (keys, id), and gives the answer. `change(states)` returns the
   * new states and the answer. It may run more than once.
   */
  async transact<T>(
    keys: readonly string[],
    change: (states: S[]) => readonly [readonly S[], T],
    options: ChangeOptions = {},
  ): Promise<T> {
    const transition: Transition<S> = (states) => {
      const count = states.length;
      const result = pair(change(states));
      if (Array.isArray(result[0]) && result[0].length === count) return result;
      throw new TypeError("a transaction must return an array with one state for each key, and an answer");
    };
    return (await this.#change("transact", keys, "", transition, options)) as T;
  }

  /**
   * Sets the key back to `initial`, and erases its records so far. It also needs the admin right. Others may write
   * the key meanwhile.
   */
  async erase(key: string, given: Omit<EraseOptions, "upto"> = {}): Promise<void> {
    const { wait, ...options } = checkedOptions(given, { ...CALL, wait: true });
    const [tag] = this.#tags([key]) as [string];
    await this.client.erase(tag, { ...options, upto: 0n }); // A token that may not erase must change nothing.
    const clearing = { ...options, parameters: { key: tag } };
    const { upto } = (await this.client.api("POST", "/v1/state/clear", clearing)) as { upto: number };
    await this.client.erase(tag, { ...options, upto, wait }).catch((error: unknown) => {
      throw inDoubt(error);
    });
  }

  async #change(
    verb: "apply" | "transact",
    keys: readonly string[],
    body: string,
    transition: Transition<S>,
    options: ChangeOptions,
  ): Promise<unknown> {
    checkOptions(options, CHANGE);
    const { id = drawnId(), after, signal } = options;
    const target = { key: this.#tags(keys), version: this.#version };
    const began = performance.now();
    const deadline = began + checkedMs("timeoutMs", options.timeoutMs ?? timeoutOf(this.client));
    const post = (path: string, call: ApiOptions): Promise<unknown> => {
      const timeoutMs = deadline - performance.now();
      if (timeoutMs > 0) return this.client.api("POST", `/v1/state/${path}`, { ...call, signal, timeoutMs });
      throw new MetalogError(unavailable("timed out: the reducer is slow, or others keep changing the key"));
    };
    const lost = { attempt: false, commit: false };
    const onLostAttempt = (): void => void (lost.attempt = true);
    let turns = 0;
    let since: number | undefined;
    let committed: Result | undefined;
    try {
      while (!committed) {
        const own = verb === "transact" ? { conflicts: turns } : { reducer: this.#reducerId };
        const parameters = { ...target, ...own, after, since };
        const given = (await post(verb, { parameters, body, id, onLostAttempt })) as
          GivenTurn | { answer: unknown };
        if (!("turn" in given)) return given.answer;
        turns++;
        since = given.since;
        const [turn, result] = this.#takeTurn(given, transition);
        try {
          await post("commit", { parameters: { ...target, turn: given.turn }, body: turn.commit(), id });
          committed = result;
        } catch (error) {
          if (!hasCode(error, "conflict") && !hasCode(error, "trimmed")) throw error;
          lost.commit ||= error.outcome === "unknown";
          if (error.code === "trimmed") {
            // As an append does, it takes a new date only if it can't have made a record.
            if (lost.attempt || lost.commit || performance.now() >= began + REDATING_MS) throw inDoubt(error);
            since = undefined;
          }
          if (verb === "transact") await sleep(Math.random() * Math.min(2 ** turns, LONGEST_PAUSE_MS));
        }
      }
    } catch (error) {
      // After a turn, another caller's turn may still have the operation.
      const mayLand = turns > 0 && error instanceof MetalogError && error.retry;
      throw lost.attempt || lost.commit || mayLand ? inDoubt(error) : error;
    }
    if ("answer" in committed) return committed.answer;
    if (!lost.attempt || verb === "transact") throw committed.failure;
    const doubt = new MetalogError({ ...unavailable(MAY_YET_SUCCEED), maybeApplied: true });
    throw Object.assign(doubt, { cause: committed.failure });
  }

  #takeTurn(
    { states, operations: [own, ...others] }: GivenTurn,
    transition: Transition<S>,
  ): [Turn<S>, Result] {
    let turn: Turn<S> | undefined;
    let result: Result;
    try {
      turn = new Turn(
        states.map((stored) => this.#current(stored)),
        transition,
      );
      result = { answer: turn.run(own) };
    } catch (failure) {
      result = { failure };
    }
    if (others.length > 0) turn?.runForOthers(others);
    return [turn ?? new Turn([], transition), result];
  }

  #tags(keys: readonly string[]): string[] {
    if (typeof keys === "string" || !keys.every((key) => typeof key === "string"))
      throw invalid("a key must be a string, and several must be an array of strings");
    return keys.map((key) => this.#prefix + key);
  }

  #current({ key, version, state }: Stored): S {
    if (version === this.#version) return state as S;
    if (version === 0) return JSON.parse(this.#initial) as S;
    if (version < this.#version && this.options.upgrade) return this.options.upgrade(state, version);
    const lack = version < this.#version ? "has no `upgrade`" : `knows only ${this.#version}`;
    throw invalid(`the state of '${key}' has version ${version}, and this caller ${lack}`);
  }
}

function pair<T>(result: T): T {
  if (Array.isArray(result) && result.length === 2) return result;
  throw new TypeError("the function must return an array [state, answer], and can't be async");
}
