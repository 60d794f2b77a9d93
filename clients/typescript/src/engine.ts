// One endpoint: its connection, the attempts on that, and how far it is trusted.
import { ChurningMap } from "./churning-map.js";
import type { Clock } from "./clock.js";
import type { Dates } from "./dates.js";
import type { Rotation } from "./dialer.js";
import type { Failure } from "./errors.js";
import { Connection, PING, TRIAL } from "./connection.js";
import type { Mark } from "./mark.js";
import { ASK_DATE, dated, isAppend, isDated, read, type Request, withdrawal } from "./request.js";
import type { Endpoint, Settings } from "./settings.js";
import {
  clusterOf,
  CROWDED,
  DONE,
  ERROR,
  failureOf,
  type HeldPage,
  LAST_RESTORE,
  LIFE,
  LIST_HELD,
  Malformed,
  NEW_TRIM_POINT,
  PROGRESS,
  type Reader,
  tailOf,
} from "./wire.js";

const PING_REQUEST = read(tailOf, undefined, { upto: 0, limit: 0 }); // Needs no other node.
const TRIAL_REQUEST = read(tailOf, undefined, { limit: 0 }); // Needs the quorum.
const MOST_REST_DOUBLINGS = 5;

/**
 * This and whatever else lasts for a round trip is no literal. V8 would soon make all objects of such a literal in its old
 * generation, where each keeps young ones alive long after its own end. journal/shortcuts.md has the cost.
 */
export class Operation {
  /** These two are in real time, unlike the others. */
  waitUntil: number;
  began: number;
  /** An append's date. While it is 0, attempts only ask for one, and can't take effect. */
  since: bigint;
  /** When it was dated. A record that it makes comes later. */
  tailSeen = 0n;
  /** It is in the window from its first attempt on, unless it is a blocking read. */
  place: "outside" | "window" | "ended" = "outside";
  failures = 0;
  maybeApplied = false;
  lastFailure: Failure | undefined;
  /** Of its latest attempt. */
  engine: Engine | undefined;
  number = 0;
  sentAt: number;

  constructor(
    readonly request: Request<unknown>,
    readonly resolve: (result: unknown) => void,
    readonly reject: (error: unknown) => void,
    readonly signal: AbortSignal | undefined,
    public deadline: number,
    { now, real }: Clock,
  ) {
    this.waitUntil = real + request.waitMs;
    this.began = real;
    this.since = request.since ?? 0n;
    this.sentAt = now;
  }
}

export interface Owner {
  readonly settings: Settings;
  readonly clock: Clock;
  readonly mark: Mark;
  readonly dates: Dates;
  ringBy(time: number): void;
  acceptsCluster(cluster: bigint): boolean;
  /** Gives an append a date if it has none and a fresh one is known, and returns its date. */
  dateOf(operation: Operation): bigint;
  onFailedDial(engine: number): void;
  onCrowded(queuedMs: number, now: number): void;
  noteAnswer(operation: Operation, now: number): void;
  succeed(operation: Operation, result: unknown): void;
  onFailedAttempt(operation: Operation, failure: Failure, engine: number): void;
}

export function backoff(firstMs: number, failures: number): number {
  return Math.min(firstMs * 2 ** failures, 500) * (0.25 + 0.75 * Math.random());
}

export class Engine {
  suspect = false;
  welcomed = false;
  /** Why its last connection ended. */
  lastFailure: Failure | undefined;
  #connection: Connection | undefined;
  /** Until the connection is established these are held back, so they can't have taken effect. */
  #operations = new ChurningMap<number, Operation>();
  #lastNumber = TRIAL;
  readonly #rotation: Rotation = { hasOthers: false };
  /** Since it last served a call that needs storage. */
  #failures = 0;
  #restUntil = 0;
  #servedAt = -Infinity;
  #crowdedAt = -Infinity;
  #onTrial = false;
  /** One that reaches no storage would pass every trial, and its name would stay with it. */
  #failsTrial = false;

  constructor(
    private readonly owner: Owner,
    private readonly endpoint: Endpoint,
    readonly index: number,
  ) {}

  get connected(): boolean {
    return this.#connection !== undefined;
  }

  get dialing(): boolean {
    return !this.welcomed && this.#connection?.lookingUp === false;
  }

  /** Where to repeat an attempt. An engine that is crowded works, and in a crowd a new connection adds work. */
  nextAfter({ sentAt }: Operation): number {
    return this.index + (this.#crowdedAt > sentAt ? 0 : 1);
  }

  /** Whether an answer is arriving right now. */
  get receiving(): boolean {
    return this.#connection?.receiving === true;
  }

  attempt(operation: Operation, now: number): void {
    const connection = this.#connectionForRequest(now);
    operation.engine = this;
    operation.number = ++this.#lastNumber;
    this.#operations.set(operation.number, operation);
    if (connection.established) this.#send(connection, operation.number, operation, now);
  }

  /** Removes its attempt, if that is still here. */
  forget(operation: Operation): void {
    const { number, request } = operation;
    if (!this.#operations.delete(number) || !this.#connection?.established) return;
    // The engine would otherwise still give it a job or a lock, or keep its read.
    if (request.waitMs > 0) this.#connection.send(withdrawal(number), PING, 0);
  }

  /** A suspect that has rested is trusted again once it serves a strong read. */
  tryOut(now: number): void {
    if (!this.suspect || this.#onTrial || now < this.#restUntil) return;
    this.#onTrial = true;
    this.#connectionForRequest(now).send(TRIAL_REQUEST, TRIAL, this.owner.settings.silenceLimitMs);
  }

  /** Removes the attempts that `due` picks, with no answer. */
  withdraw(due: (operation: Operation, engine: Engine) => boolean): Operation[] {
    const withdrawn = [];
    for (const [number, operation] of this.#operations.entries()) {
      if (!due(operation, this)) continue;
      this.#operations.delete(number);
      operation.maybeApplied ||= this.#connection?.established === true;
      operation.lastFailure ??= unavailable(`no answer from ${this.endpoint.name}`);
      withdrawn.push(operation);
    }
    return withdrawn;
  }

  close(): void {
    this.#connection?.close();
    this.#connection = undefined;
    this.welcomed = this.#onTrial = this.#failsTrial = false;
  }

  /**
   * Silence alone proves nothing: the work may be a blocking read, or this process may have been frozen.
   * So an engine is given up only when a ping has gone unanswered too.
   */
  watch(now: number): void {
    const connection = this.#connection;
    if (!connection || this.#isIdle(connection)) return;
    const { silenceLimitMs, maxPendingBytes } = this.owner.settings;
    if (connection.measureBacklog(now) > 2 * maxPendingBytes) return this.#onLost("it reads too slowly");
    if (connection.lookingUp && now >= connection.silentSince + silenceLimitMs)
      this.#passOver(connection, now);
    if (connection.pingedAt === Infinity && now >= connection.silentSince + silenceLimitMs / 2) {
      connection.pingedAt = now;
      if (connection.established) connection.send(PING_REQUEST, PING, silenceLimitMs);
    }
    const due =
      (connection.pingedAt === Infinity ? connection.silentSince : connection.pingedAt) + silenceLimitMs / 2;
    if (now >= due) this.#onLost(`it was silent for ${silenceLimitMs} ms`);
    else this.owner.ringBy(due);
  }

  /** A slow lookup would be as slow again, so it goes on while its operations try other engines. */
  #passOver(connection: Connection, now: number): void {
    connection.noteActivity(now);
    if (!this.owner.settings.retry) return;
    this.#distrust(now);
    this.#failAttempts(
      unavailable(`cannot connect to ${this.endpoint.name}: its name is still being looked up`),
    );
  }

  #isIdle(connection: Connection): boolean {
    return this.welcomed && connection.answersOwed === 0 && this.#operations.size === 0;
  }

  #connectionForRequest(now: number): Connection {
    const wasIdle = !this.#connection || this.#isIdle(this.#connection);
    const connection = (this.#connection ??= this.#connect());
    if (wasIdle) {
      connection.noteActivity(now);
      this.owner.ringBy(now + this.owner.settings.silenceLimitMs / 2);
    }
    return connection;
  }

  #connect(): Connection {
    const { settings, clock, mark } = this.owner;
    const connection: Connection = new Connection(this.endpoint, this.#rotation, settings, clock, mark, {
      onEstablished: () => {
        for (const [number, operation] of this.#operations.entries())
          this.#send(connection, number, operation, connection.silentSince);
      },
      onMessage: (message) =>
        this.welcomed ? this.#onAnswer(connection, message) : this.#onGreeting(message),
      onLost: (reason) => this.#onLost(reason),
    });
    return connection;
  }

  #send(connection: Connection, number: number, operation: Operation, now: number): void {
    const { retry, endpoints, silenceLimitMs } = this.owner.settings;
    operation.sentAt = now;
    let left = operation.deadline - now;
    const waitMs =
      // Rounding could otherwise make what is left a little longer than the whole.
      Math.min(operation.request.waitMs, Math.max(operation.waitUntil - this.owner.clock.real, 0));
    left -= waitMs;
    // A little short of the deadline, so that the engine's own account of a failure arrives in time. If
    // there are other engines it is shorter still, in case this one is cut off from the cluster. But the log may
    // only be slow, so after three failures an attempt gets as long as the call has been trying.
    left -= Math.min(left / 10, 50);
    if (retry && endpoints.length > 1) {
      const triedMs = operation.failures > 2 ? this.owner.clock.real - operation.waitUntil : 0;
      left = Math.min(left, Math.max(silenceLimitMs * (1 << Math.min(operation.failures, 2)), triedMs));
    }
    const { request } = operation;
    const attempt = isDated(request) ? dated(request, this.owner.dateOf(operation)) : request;
    connection.send(attempt, number, left, attempt === ASK_DATE ? 0 : waitMs);
  }

  #onGreeting(message: Reader): void {
    if (message.type === ERROR) {
      message.skip(8);
      // An engine that refuses the greeting carries out nothing that came after it.
      this.#drop(failureOf(message));
    } else if (this.owner.acceptsCluster(clusterOf(message))) {
      this.welcomed = true;
    } else {
      const problem = `${this.endpoint.name} belongs to another cluster than the one first reached`;
      this.#drop({ code: "invalid", message: problem, maybeApplied: true });
    }
  }

  #onAnswer(connection: Connection, answer: Reader): void {
    if (answer.type === PROGRESS) return;
    const { mark, dates, clock } = this.owner;
    if (answer.type === NEW_TRIM_POINT) {
      answer.skip(12);
      connection.trimmedBefore = answer.u64();
      return;
    }
    if (answer.type === LAST_RESTORE) {
      answer.skip(8);
      mark.restoredAt = answer.u64();
      if (!answer.ended) mark.clusterName = answer.u64();
      return;
    }
    if (answer.type === LIFE) {
      const life = mark.onLife(connection, answer);
      if (life === undefined)
        this.#onLost("the log has started again, so the client must show its mark anew");
      else connection.life = life;
      return;
    }
    const number = answer.u53();
    if (answer.type === CROWDED) return this.#onCrowded(answer.u16(), connection.silentSince);
    if (connection.answersOwed-- === 0) throw new Malformed();
    const now = connection.silentSince;
    if (answer.type === ERROR) {
      const failure = failureOf(answer);
      // A call's new date needn't be a sequence number, and the first that a trim keeps may be after the tail.
      if (failure.code !== "conflict" || !failure.retry)
        mark.note(connection.life, (failure.seq ?? 0n) - (failure.code === "trimmed" ? 1n : 0n));
      return this.#onRefusal(number, failure, now);
    }
    const operation = this.#operations.get(number);
    if (operation) {
      // An append's answer begins with its number, and a page with its snapshot.
      if (answer.type !== DONE) mark.note(connection.life, answer.peekU64());
      const result = operation.request.decode(answer);
      if (operation.request.type === LIST_HELD)
        for (const { first } of (result as HeldPage).tags) mark.note(connection.life, first);
      this.#operations.delete(number);
      const { request } = operation;
      // An engine that reaches only the sequencers can serve the rest.
      if (isAppend(request) || request.readsTag) this.#noteServed(now);
      if (request.needsQuorum && connection.trimmedBefore > 0n)
        dates.renew(connection.trimmedBefore, clock.real);
      this.owner.noteAnswer(operation, now);
      this.owner.succeed(operation, result);
    } else if (number === TRIAL) {
      this.#endTrial(undefined, now);
    }
  }

  /** Without a queue it is only short of memory, as it also is when it has been cut off. */
  #onCrowded(queuedMs: number, now: number): void {
    if (queuedMs > 0) this.#crowdedAt = this.#servedAt = now;
    this.owner.onCrowded(queuedMs, now);
  }

  #onRefusal(number: number, failure: Failure, now: number): void {
    const operation = this.#operations.get(number);
    if (operation) {
      this.#operations.delete(number);
      const { endpoints, silenceLimitMs } = this.owner.settings;
      // Calls that wait keep their room for long, so a further one must try elsewhere.
      const isPassing = failure.code === "overloaded" && operation.request.waitMs === 0;
      // If it has lately served, this is of a crowd or a quota, and trials would only add to that.
      const isBusy = isPassing && this.#failures === 0 && this.#servedAt > now - silenceLimitMs;
      if (isBusy) this.#crowdedAt = now;
      // One shard's trouble brings refusals from every engine: keep one that serves the rest.
      const refused = failure.code === "unavailable" || (failure.code === "overloaded" && !isBusy);
      const stalled = refused && this.#servedAt < operation.sentAt;
      if (stalled && (endpoints.length > 1 || this.#rotation.hasOthers) && !this.suspect) {
        this.#failsTrial = failure.code === "unavailable" && this.#failures > 0;
        this.#distrust(now, endpoints.length > 1 ? Math.min(now - operation.sentAt, silenceLimitMs) : 0);
      }
      this.owner.onFailedAttempt(operation, failure, this.index);
    } else if (number === TRIAL) {
      this.#endTrial(failure, now);
    } else if (number === 0) {
      this.#onLost(failure.message);
    }
  }

  #endTrial(failure: Failure | undefined, now: number): void {
    this.#onTrial = false;
    const hasOthers = this.#rotation.hasOthers && this.owner.settings.retry;
    if (hasOthers && this.#failsTrial && this.suspect) {
      this.#onLost("it keeps refusing calls");
    } else if (!failure?.retry) {
      this.#servedAt = now;
      this.suspect = false;
    } else if (failure.code === "unavailable" && hasOthers) {
      this.#onLost(failure.message); // The name's next address may do better.
    } else {
      this.#distrust(now);
    }
  }

  #noteServed(now: number): void {
    this.#servedAt = now;
    this.suspect = false;
    this.#failures = 0;
  }

  /**
   * An engine that reaches the sequencers and no storage passes its trial, and then wastes another call's time.
   * So it rests for a growing multiple of that.
   */
  #distrust(now: number, wastedMs = 0): void {
    this.suspect = true;
    const multiple = 2 << Math.min(this.#failures, MOST_REST_DOUBLINGS);
    this.#restUntil = now + Math.max(backoff(20, this.#failures++), wastedMs * multiple);
  }

  #onLost(reason: string): void {
    const maybeApplied = this.#connection?.established === true;
    const what = maybeApplied ? "lost the connection to" : "cannot connect to";
    this.#drop({ ...unavailable(`${what} ${this.endpoint.name}: ${reason}`), maybeApplied });
  }

  #drop(failure: Failure): void {
    if (!this.welcomed) this.owner.onFailedDial(this.index);
    this.close();
    this.#distrust(this.owner.clock.read());
    this.lastFailure = { ...failure, maybeApplied: false };
    this.#failAttempts(failure);
  }

  #failAttempts(failure: Failure): void {
    const lost = this.#operations.entries();
    this.#operations = new ChurningMap();
    for (const [, operation] of lost) this.owner.onFailedAttempt(operation, failure, this.index);
  }
}

export function unavailable(message: string): Failure {
  return { code: "unavailable", message, retry: true };
}
