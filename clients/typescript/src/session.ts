// Takes each operation through its attempts: which engine, when to retry, when to give up, and the outcome.
import { Aborts } from "./aborts.js";
import { Clock } from "./clock.js";
import { Dates, REDATING_MS } from "./dates.js";
import { backoff, Engine, Operation, type Owner, unavailable } from "./engine.js";
import { type Failure, MetalogError } from "./errors.js";
import { Mark } from "./mark.js";
import { Line, RetryBudget, Window } from "./overload.js";
import { ASK_DATE, type CallDate, checkedMs, extendRelease, isDated, type Request } from "./request.js";
import type { Settings } from "./settings.js";
import type { CallOptions } from "./values.js";
import { FOLLOW, FUNCTION_KEYS, LIST_HELD, READ, SCAN } from "./wire.js";

const CLOSED: Failure = { code: "unavailable", message: "the client was closed" };
const QUEUED: Failure = {
  code: "overloaded",
  message: "it waited behind the client's other calls",
  retry: true,
};
const FULL: Failure = { code: "overloaded", message: "the client has too much pending", retry: true };

function inDoubt({ maybeApplied, request, since }: Operation): boolean {
  const reads = [READ, FOLLOW, SCAN, LIST_HELD, FUNCTION_KEYS].includes(request.type);
  return maybeApplied && !reads && !request.onlyGets && (!isDated(request) || since > 0n);
}

/** An append's date must not pass a record that its own attempts can have made. */
function mayAdvanceTo(operation: Operation, date: bigint): boolean {
  const isSafe = !inDoubt(operation) || date <= operation.tailSeen + 1n;
  return isSafe && date > operation.since && operation.request.since === undefined;
}

export class Session implements Owner {
  readonly clock = new Clock();
  readonly mark = new Mark();
  readonly dates = new Dates();
  readonly #engines: Engine[];
  readonly #resting = new Map<Operation, NodeJS.Timeout>();
  readonly #window = new Window();
  readonly #backlog = new Line<Operation>();
  /** They have rested, and wait for the budget. */
  readonly #refused = new Line<Operation>();
  readonly #budget = new RetryBudget();
  readonly #aborts = new Aborts<Operation>((operation) => this.#abort(operation));
  #cluster: bigint | undefined;
  #pending = 0;
  #pendingBytes = 0;
  #firstDeadline = Infinity;
  #timer: NodeJS.Timeout | undefined;
  #sendIsDue = false;
  #closed = false;

  constructor(readonly settings: Settings) {
    this.#engines = settings.endpoints.map((endpoint, index) => new Engine(this, endpoint, index));
  }

  /** Throws if it can't take the request. Otherwise it calls `resolve` or `reject` later. */
  submit<T>(
    request: Request<T>,
    options: CallOptions,
    resolve: (result: T) => void,
    reject: Operation["reject"],
  ): void {
    const { settings } = this;
    const { signal } = options;
    signal?.throwIfAborted();
    if (this.#closed) throw new MetalogError(CLOSED);
    if (this.#pending >= settings.maxPending || this.#pendingBytes >= settings.maxPendingBytes) {
      throw new MetalogError(FULL);
    }
    const timeoutMs = checkedMs("timeoutMs", options.timeoutMs ?? settings.timeoutMs);
    const now = this.clock.read();
    if (request === ASK_DATE && this.clock.real < this.dates.freshUntil)
      return resolve(this.dates.trimmedBefore as T);
    const deadline = now + request.waitMs + timeoutMs;
    const operation = new Operation(
      request,
      resolve as Operation["resolve"],
      reject,
      signal,
      deadline,
      this.clock,
    );
    if (this.#pending++ === 0) this.#timer?.ref();
    this.#pendingBytes += request.body.length;
    if (deadline < this.#firstDeadline) this.ringBy(this.clock.halfwayTo((this.#firstDeadline = deadline)));
    if (signal) this.#aborts.add(signal, operation);
    if (request.waitMs > 0) return this.#attempt(operation, 0, now);
    if (this.#backlog.isEmpty && this.#window.hasRoom) return this.#admit(operation, now);
    this.#backlog.push(operation);
    this.#sendWaiting(now);
  }

  close(): void {
    this.#closed = true;
    clearTimeout(this.#timer);
    for (const operation of this.#withdraw(() => true)) this.#fail(operation, CLOSED);
    for (const engine of this.#engines) engine.close();
  }

  ringBy(time: number): void {
    if (time >= this.clock.alarm) return;
    clearTimeout(this.#timer);
    this.clock.alarm = time;
    // After a busy or frozen stretch, the answers that came meanwhile are read before anything is judged.
    this.#timer = setTimeout(() => setImmediate(() => this.#tick()), this.clock.msToAlarm());
    if (this.#pending === 0) this.#timer.unref();
  }

  acceptsCluster(cluster: bigint): boolean {
    return (this.#cluster ??= cluster) === cluster;
  }

  dateOf(operation: Operation): bigint {
    if (operation.request === ASK_DATE) return 0n;
    if (operation.since === 0n && this.clock.real < this.dates.freshUntil)
      this.#setDate(operation, this.dates.trimmedBefore);
    return operation.since;
  }

  /** So the dials go through the list without a pause. */
  onFailedDial(engine: number): void {
    this.#engines[engine + 1]?.tryOut(this.clock.read());
  }

  onCrowded(queuedMs: number, now: number): void {
    this.#window.onCrowded(queuedMs, now);
  }

  noteAnswer(operation: Operation, now: number): void {
    this.#window.onAnswer(operation.sentAt, now);
    this.#budget.onAnswer(operation.failures > 0);
  }

  succeed(operation: Operation, result: unknown): void {
    this.#release(operation);
    if (operation.maybeApplied) operation.request.onLostAttempt?.();
    operation.resolve(result);
  }

  onFailedAttempt(operation: Operation, failure: Failure, engine: number): void {
    operation.maybeApplied ||= failure.maybeApplied === true;
    const { callDate } = operation.request;
    // A call's other `trimmed` may be of a read, and name an erasure's number in place of the trim point.
    if (failure.code === "trimmed" && isDated(operation.request) && (!callDate || failure.retry)) {
      this.#onTrim(operation, failure, engine);
    } else if (callDate && failure.code === "conflict" && failure.retry) {
      this.#onOutdatedCall(operation, callDate, failure, engine);
    } else if (failure.code === "conflict" && extendRelease(operation.request, failure.seq ?? 0n)) {
      // Its caller still waits, so the hold that overtook it is no later than the call.
      this.#attempt(operation, engine, this.clock.read());
    } else if (failure.retry && this.settings.retry) {
      this.#rest(operation, failure, operation.engine?.nextAfter(operation) ?? 0);
    } else {
      this.#fail(operation, failure);
    }
  }

  /** A refusal that allows a retry knows of no record with the ID, and only wants a newer date. */
  #onTrim(operation: Operation, failure: Failure, engine: number): void {
    const { seq = 0n } = failure;
    const { request, since } = operation;
    const now = this.clock.read();
    if (seq > since) this.dates.renew(seq, this.clock.real);
    if (request === ASK_DATE) return this.succeed(operation, seq);
    if (!failure.retry || !mayAdvanceTo(operation, seq))
      return this.#fail(operation, { ...failure, retry: false });
    if (since > 0n && this.clock.real >= operation.began + REDATING_MS) return this.#fail(operation, failure);
    this.#setDate(operation, seq);
    this.#attempt(operation, engine, now);
  }

  /** Its caller still waits, so all that has happened so far is no later than the call. */
  #onOutdatedCall(operation: Operation, date: CallDate, failure: Failure, engine: number): void {
    if (date.hasOwnUpto) return this.#fail(operation, failure);
    date.upto = operation.tailSeen = failure.seq ?? 0n;
    operation.began = Infinity; // From now on `upto` bounds its date, and no clock.
    this.#attempt(operation, engine, this.clock.read());
  }

  #setDate(operation: Operation, date: bigint): void {
    if (!inDoubt(operation)) {
      operation.maybeApplied = false;
      operation.tailSeen = this.mark.seq;
    }
    operation.since = date;
  }

  #admit(operation: Operation, now: number): void {
    operation.place = "window";
    this.#window.enter();
    this.#attempt(operation, 0, now);
  }

  #sendWaiting(now: number): void {
    while (!this.#refused.isEmpty && now >= this.#budget.nextTime) {
      const operation = this.#refused.takeOldest();
      if (operation && operation.place !== "ended" && this.#budget.take(now))
        this.#attempt(operation, operation.engine?.nextAfter(operation) ?? 0, now);
    }
    this.#window.onTime(now);
    while (!this.#backlog.isEmpty && this.#window.hasRoom) {
      const operation = this.#backlog.takeNext(now);
      if (operation?.place === "outside") this.#admit(operation, now);
    }
    if (!this.#refused.isEmpty) this.ringBy(this.#budget.nextTime);
    if (!this.#backlog.isEmpty) this.ringBy(this.#window.growsBy);
  }

  #attempt(operation: Operation, first: number, now: number): void {
    const engine = this.#choose(first, now);
    if (engine) return engine.attempt(operation, now);
    const failure = this.#engines[first % this.#engines.length]?.lastFailure;
    this.#rest(operation, failure ?? unavailable("no engine could be reached"), first);
  }

  /** The first trusted engine from `first` on, or else a connected one. */
  #choose(first: number, now: number): Engine | undefined {
    let fallback: Engine | undefined;
    for (let step = 0; step < this.#engines.length; step++) {
      const engine = this.#engines[(first + step) % this.#engines.length];
      if (!engine?.suspect) return engine;
      // One dial at a time, or after a restart of all engines every client would shake hands with each.
      if (engine.connected || !this.#engines.some(({ dialing }) => dialing)) engine.tryOut(now);
      if (engine.connected && (!fallback || (engine.welcomed && !fallback.welcomed))) fallback = engine;
    }
    return fallback;
  }

  #rest(operation: Operation, failure: Failure, nextEngine: number): void {
    operation.lastFailure = failure;
    const retry = (): void => {
      this.#resting.delete(operation);
      const now = this.clock.read();
      if (now >= operation.deadline) return this.#timeOut(operation);
      // A blocking read needs no budget, since it earns none while it waits.
      if (failure.code !== "overloaded" || operation.request.waitMs > 0)
        return this.#attempt(operation, nextEngine, now);
      this.#refused.push(operation);
      this.#sendWaiting(now);
    };
    let pauseMs = backoff(failure.code === "unavailable" ? 5 : 20, operation.failures++);
    if (failure.code === "overloaded") pauseMs += Math.max(this.#window.crowdedUntil - this.clock.read(), 0);
    this.#resting.set(operation, setTimeout(retry, Math.ceil(pauseMs)));
  }

  #tick(): void {
    if (this.#closed) return;
    const now = this.clock.read();
    this.clock.alarm = Infinity;
    if (now >= this.#firstDeadline) this.#expire(now);
    for (const engine of this.#engines) engine.watch(now);
    this.#sendWaiting(now);
    if (this.#pending === 0) this.#firstDeadline = Infinity;
    this.ringBy(this.clock.halfwayTo(this.#firstDeadline));
  }

  #expire(now: number): void {
    let first = Infinity;
    const expired = this.#withdraw((operation, engine) => {
      if (operation.deadline <= now && operation.request.paged && engine?.receiving) {
        operation.deadline = now + this.settings.silenceLimitMs;
      }
      const { deadline } = operation;
      if (deadline > now) first = Math.min(first, deadline);
      return deadline <= now;
    });
    for (const operation of expired) this.#timeOut(operation);
    // This looks at every operation, so the more there are, the rarer it is.
    this.#firstDeadline = Math.max(first, now + 5 + this.#pending / 2000);
  }

  #withdraw(due: (operation: Operation, engine?: Engine) => boolean): Operation[] {
    const withdrawn = this.#engines.flatMap((engine) => engine.withdraw(due));
    for (const [operation, timer] of this.#resting) {
      if (!due(operation)) continue;
      clearTimeout(timer);
      this.#resting.delete(operation);
      withdrawn.push(operation);
    }
    const queued = this.#backlog.withdraw(due);
    for (const operation of queued) operation.lastFailure = QUEUED;
    return withdrawn.concat(queued, this.#refused.withdraw(due)).filter(({ place }) => place !== "ended");
  }

  #abort(operation: Operation): void {
    operation.engine?.forget(operation);
    clearTimeout(this.#resting.get(operation));
    this.#resting.delete(operation);
    this.#release(operation);
    operation.reject(operation.signal?.reason);
  }

  #timeOut(operation: Operation): void {
    const last = operation.lastFailure ?? unavailable("no answer");
    const message = last.message.startsWith("timed out") ? last.message : `timed out: ${last.message}`;
    this.#fail(operation, { ...last, message });
  }

  /** Even a definite refusal speaks only for its own attempt. An earlier one may still be on its way. */
  #fail(operation: Operation, failure: Failure): void {
    this.#release(operation);
    operation.reject(new MetalogError({ ...failure, maybeApplied: inDoubt(operation) }));
  }

  #release(operation: Operation): void {
    if (operation.signal) this.#aborts.delete(operation.signal, operation);
    this.#pendingBytes -= operation.request.body.length;
    if (--this.#pending === 0) this.#timer?.unref();
    if (operation.place === "window") this.#window.leave();
    operation.place = "ended";
    if (this.#sendIsDue || (this.#backlog.isEmpty && this.#refused.isEmpty)) return;
    // Not at once, since the same signal may be about to abort those that wait.
    this.#sendIsDue = true;
    queueMicrotask(() => {
      this.#sendIsDue = false;
      this.#sendWaiting(this.clock.read());
    });
  }
}
