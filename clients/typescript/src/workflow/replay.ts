// Decides in which order a workflow's operations end. It does no I/O.
//
// A run gives the workflow one outcome at a time, and lets it go as far as it can before the next. The next
// is always that of the pending operation which ended first in the log. So the history alone decides what the
// workflow sees, races included.
import { checkNames } from "../request.js";
import type { Branches } from "./branches.js";
import type { Calls } from "./calls.js";
import { ChildResult, Start } from "./children.js";
import { CodeCheck } from "./code-check.js";
import { Compensations, isWork } from "./compensations.js";
import { type Entry, pairOf } from "./entries.js";
import { hasSdksClass } from "./errors.js";
import { Heap } from "./heap.js";
import type { History } from "./history.js";
import { Names } from "./names.js";
import { count, type Operation, Recorded, Send, Sleep, Wait } from "./operations.js";
import { isSame, type Position, positionOf, precedes } from "./position.js";
import type { Recorder } from "./recorder.js";
import { Step, type StepOptions } from "./steps.js";
import { checkMs } from "./timer.js";
import { Twins } from "./twins.js";
import type { Content } from "./values.js";
import { WaitCounts } from "./wait-counts.js";

/** Waiting this long costs less than being called again. */
const SHORT_WAIT_MS = 50;

interface Ended {
  position: Position;
  operation: Operation;
}

export function checkEvent(event: string): string {
  if (typeof event === "string") return event;
  throw new TypeError(`an event's name must be a string, not ${String(event)}`);
}

export class Replay {
  readonly #recorder: Recorder;
  readonly #history: History;
  #begun = 0;
  /** With the order in which they began. */
  readonly #pending = new Map<Operation, number>();
  // A pending operation is in one of these three: ended, looked for by its record, or asked each time.
  readonly #ended = new Heap<Ended>((one, other) => precedes(one.position, other.position));
  readonly #byRecord = new Map<string, Recorded>();
  readonly #watched = new Set<Operation>();
  #seen: number;
  #uncalled: Step[] = [];
  #unsent: Send[] | undefined;
  readonly #code: CodeCheck;
  #sent: Map<string, number> | undefined;
  #lastWait: Map<string, Wait> | undefined;
  #counts: WaitCounts | undefined;
  /** It began with nothing pending, and nothing has since. */
  #alone: Operation | undefined;
  readonly #names: Names;
  readonly #twins: Twins;
  /** The step whose function begins the next operation. */
  caller: Step | undefined;
  /** Those that begin it. */
  calls: Calls | undefined;
  #begunBeforeTurn = 0;
  #turnGivesCancel = false;
  readonly #compensations: Compensations;
  readonly #wasCancelled: boolean;
  #toCancel: Operation[] = [];

  constructor(recorder: Recorder, branches: Branches) {
    this.#recorder = recorder;
    this.#history = recorder.history;
    this.#seen = this.#history.entries.length;
    this.#code = new CodeCheck(recorder);
    this.#names = new Names(this.#history, this.#code);
    this.#twins = new Twins(recorder);
    this.#compensations = new Compensations(this.#pending, branches);
    // An earlier release gives the workflow a second cancel, if a trim has let one in.
    const { start, cancel } = this.#history;
    this.#wasCancelled = !!start.was_cancelled && (!cancel || recorder.beliefs.hold("one cancel"));
  }

  /** In this round. */
  get gaveCancel(): boolean {
    return this.#compensations.gaveCancel;
  }

  /** Whether the workflow has been given it. */
  get knowsOfCancel(): boolean {
    return this.gaveCancel || this.#wasCancelled;
  }

  step(name: string, fn: (key: string, step: Step) => unknown, options: StepOptions): Step {
    return this.#beginStep(new Step(this.#recorder, this.#claim(`step/${name}`), fn, options));
  }

  wait(event: string, timeoutMs: number | undefined): Wait {
    this.#refuseInsideStep("wait");
    const { tag } = this.#history;
    if (timeoutMs === Infinity) timeoutMs = undefined;
    if (timeoutMs !== undefined) checkMs(timeoutMs);
    const last = (this.#lastWait ??= new Map<string, Wait>()).get(checkEvent(event));
    if (last && this.#pending.has(last)) {
      throw new Error(`${tag} is already waiting for '${event}': await or abort that wait first`);
    }
    const number = this.#waitCounts().count(event);
    const wait = new Wait(this.#recorder, event, number, timeoutMs);
    this.#lastWait.set(event, wait);
    return this.#begin(wait);
  }

  signal(workflow: string, event: string, value: unknown): Send {
    this.#refuseInsideStep("signal");
    checkNames(workflow);
    const number = count((this.#sent ??= new Map<string, number>()), pairOf(workflow, checkEvent(event)));
    const send = this.#begin(new Send(this.#recorder, workflow, event, value, number));
    (this.#unsent ??= []).push(send);
    return send;
  }

  sleep(name: string, ms: number): Sleep {
    checkMs(ms);
    return this.#beginNamed(new Sleep(this.#recorder, this.#claim(`sleep/${name}`), ms));
  }

  start(child: string, input: unknown, awaited: boolean, cancellable: boolean | undefined): Step {
    checkNames(child);
    const start = new Start(this.#recorder, child, input, awaited, cancellable);
    if (!this.#names.isFree(start.id, this.caller))
      throw new Error(`${this.#history.tag} starts ${child} twice`);
    return this.#beginStep(start);
  }

  childResult(child: string, cancellable: boolean | undefined): ChildResult {
    return this.#begin(new ChildResult(this.#recorder, child, cancellable));
  }

  patched(name: string): boolean {
    this.#refuseInsideStep("ask for a patch");
    if (typeof name !== "string") throw new TypeError(`a patch's name must be a string, not ${String(name)}`);
    checkNames(this.#history.tag, this.#history.storedId(`patch/${name}`));
    return this.#code.patched(`patch/${name}`);
  }

  /** Call it before the run does anything: when `next` gives nothing, and at the workflow's end. */
  checkCode(atEnd = false): void {
    this.#send();
    if ((atEnd || this.#pending.size > 0) && !this.#history.hasEnded)
      this.#code.check(() => [...this.#byRecord.values()].some((it) => this.#pending.has(it)));
  }

  /** A dropped wait takes no event. A signal is still sent, since another run may have sent it. */
  drop(operation: Operation): void {
    operation.dropped = true;
    this.#pending.delete(operation);
    this.#watched.delete(operation);
  }

  /** Whether other branches may have to compensate before the round ends. */
  holdsResult(): boolean {
    // Another run may have seen a compensation where this one sees none. A replay must not depend on that.
    const hasGoneOn = this.#pending.size > 0 && this.#code.firstUnreached() !== undefined;
    return hasGoneOn || this.seesCompensations();
  }

  seesCompensations(): boolean {
    return this.gaveCancel || this.#compensations.areUnfinished();
  }

  /** Whether one is pending. */
  hasCompensation(): boolean {
    return this.#compensations.hasCompensation();
  }

  noteWaitingHandler(): void {
    this.#compensations.handlerWaits = true;
  }

  /** Whether the history has a record to which no pending operation can lead, since none ended before it. */
  lacksOperation(): boolean {
    const entry = this.#code.firstUnreached();
    if (!entry) return false;
    for (const it of this.#pending.keys()) {
      const position = isWork(it) && it.position();
      if (position && position[0] < entry.seq) return false;
    }
    return true;
  }

  /** The workflow has its result, so only compensations go on. True once none is left. */
  windDown(): boolean {
    this.#compensations.noteResult(this.#begunBeforeTurn);
    while (this.#toCancel.length > 0 && !this.#pending.has(this.#toCancel.at(-1) as Operation))
      this.#toCancel.pop();
    if (this.#toCancel.length > 0) return false;
    for (const wait of this.#compensations.sweep()) this.drop(wait);
    if (this.#compensations.areUnfinished()) return false;
    for (const operation of this.#pending.keys()) this.drop(operation);
    return true;
  }

  /** The next outcome, if the history has it. Call it only when the workflow can go no further. */
  next(): [Operation, Content] | undefined {
    const ended = this.#next();
    this.#begunBeforeTurn = this.#begun;
    this.#turnGivesCancel = !!ended?.[1].cancelled;
    if (ended && hasSdksClass(ended[1]) && !this.#recorder.beliefs.hold("own classes"))
      return [ended[0], { ...ended[1], by_bare_name: true }];
    return ended;
  }

  #next(): [Operation, Content] | undefined {
    this.#send();
    const cancelled = this.#toCancel.length > 0 && this.#nextToCancel();
    if (cancelled) return cancelled;
    this.#readOn();
    for (let first; (first = this.#ended.first());) {
      const { operation, position } = first;
      // A run that hasn't read this outcome yet may give the cancel here, so all do.
      const overtaking = !operation.cancellable && this.#followsCancel(position) && this.#nextToCancel();
      if (overtaking) return overtaking;
      const stopped = this.#isStoppedAt(operation, position);
      if (this.#pending.has(operation) && !stopped && operation.isCertain?.(this.#code) === false)
        return undefined;
      this.#ended.pop();
      if (!this.#pending.has(operation)) continue;
      if (!isSame(position, operation.position())) {
        this.#locate(operation);
        continue;
      }
      const content = stopped ? {} : operation.finish();
      if (!stopped && !operation.inStep) this.#code.give(position[0]);
      if (stopped || (operation.cancellable && content.cancelled)) {
        operation.isStopped = true;
        continue;
      }
      this.#pending.delete(operation);
      if (operation === this.#alone && (content.waits || !(operation instanceof Step)))
        this.#waitCounts().check(operation, content);
      return [operation, content];
    }
    return this.#history.cancel && this.#nextToCancel();
  }

  /** Call it when `next` gives nothing. Until then, a recorded outcome may yet make a step needless. */
  stepsToCall(): Step[] {
    if (this.#ended.first() || this.#uncalled.length === 0) return [];
    const [steps, { dispatch }] = [this.uncalledAfter(0), this.#recorder];
    this.#uncalled = [];
    // A late run leaves new steps to the next. Each run calls some, however long its replay took.
    const [isLate, due] = [dispatch?.hasCalledSteps && dispatch.isLate(), [] as Step[]];
    this.#compensations.admitOneOf(steps);
    for (const step of steps) {
      const isCancelled = this.#compensations.defers(step) ? undefined : step.isCancelled();
      const isDue = isCancelled !== undefined && (isCancelled || step.inStep || !isLate);
      (isDue ? due : this.#uncalled).push(step);
    }
    if (dispatch) dispatch.hasCalledSteps ||= due.length > 0;
    return due;
  }

  /** How many operations have begun. */
  get begun(): number {
    return this.#begun;
  }

  /** Those of the steps that haven't been called which came after so many operations. */
  uncalledAfter(begun: number): Step[] {
    return this.#uncalled.filter((step) => (this.#pending.get(step) ?? 0) > begun);
  }

  /** Whether a record from elsewhere could end an operation. */
  isWaiting(): boolean {
    return this.#watched.size > 0;
  }

  /** Queues the records that are due. Gives the monotonic time at which to call it again. */
  pollTimers(): number {
    let first = Infinity;
    for (const { timer } of this.#watched) first = Math.min(first, timer?.poll() ?? Infinity);
    return first;
  }

  /**
   * What to tell the dispatcher, if the run should end here. Call it after `stepsToCall`, with what
   * `pollTimers` gave. It holds for the history's last record.
   */
  suspension(alarm: number): Content | undefined {
    const { dispatch } = this.#recorder;
    const stopped = this.#history.cancel ? [...this.#pending.keys()].filter((it) => it.isStopped).length : 0;
    const resting = this.#watched.size + this.#uncalled.length + stopped;
    const idle = this.#pending.size > 0 && this.#pending.size === resting;
    if (!dispatch || !idle || this.#recorder.hasQueued() || this.#seen < this.#history.entries.length)
      return undefined;
    if (this.#uncalled.some((it) => !this.#compensations.defers(it))) return { until: 0 };
    if (alarm < performance.now() + SHORT_WAIT_MS && !dispatch.isLate()) return undefined;
    const events = [...this.#watched].flatMap((it) => (it instanceof Wait ? [it.event] : [])).sort();
    const first: Record<string, number> = {};
    for (const { timer } of this.#watched) {
      for (const [field, at] of Object.entries(timer?.wakeTimes() ?? {}))
        first[field] = Math.min(at, first[field] ?? at);
    }
    return { events: events.length > 0 ? events : undefined, ...first };
  }

  /** Tombstones have no IDs, so signals are sent in an order that is the same in both languages. */
  #send(): void {
    if (!this.#unsent) return;
    const sends = this.#unsent.sort((one, other) => (one.id < other.id ? -1 : 1));
    this.#unsent = undefined;
    for (const send of sends) {
      const wasLocated = send.position();
      send.send(this.#code.horizon);
      if (!wasLocated) this.#locate(send);
    }
  }

  /**
   * The steps that were under way end first. Then all that is pending gets the cancel together, so that no
   * branch takes its next step for a compensation.
   */
  #nextToCancel(): [Operation, Content] | undefined {
    if (!this.knowsOfCancel) {
      const pending = [...this.#pending.keys()].filter((it) => it.cancellable);
      if (pending.length === 0 || !pending.every((it) => this.#awaitsCancel(it))) return undefined;
      // The order in which branches begin differs between languages, and that of keys doesn't.
      const keyed = pending.map((it) => [this.#history.keyOf(it.id), it] as const);
      this.#toCancel = keyed.sort(([one], [other]) => (one < other ? 1 : -1)).map(([, it]) => it);
      this.#compensations.gaveCancel = true;
    }
    for (let operation; (operation = this.#toCancel.pop());) {
      if (!this.#pending.has(operation)) continue;
      this.#code.give((this.#history.cancel as Entry).seq);
      this.drop(operation);
      return [operation, this.#history.cancellation()];
    }
    return undefined;
  }

  /** The answer for a wait is the same however far past the cancel the run has read. */
  #awaitsCancel(operation: Operation): boolean {
    if (operation.isStopped || this.#watched.has(operation)) return true;
    const position = operation.position();
    return !!position && this.#isStoppedAt(operation, position);
  }

  #isStoppedAt(operation: Operation, position: Position): boolean {
    return this.#followsCancel(position) && operation.cancellable && !(operation instanceof Recorded);
  }

  #followsCancel(position: Position): boolean {
    const cancel = positionOf(this.#history.cancel);
    return !!cancel && precedes(cancel, position);
  }

  #waitCounts(): WaitCounts {
    return (this.#counts ??= new WaitCounts(this.#recorder, this.#code));
  }

  #refuseInsideStep(what: string): void {
    if (!this.caller) return;
    throw new Error(`a step's function can't ${what}, since a replay skips it: do that outside the step`);
  }

  #claim(id: string): string {
    const { tag } = this.#history;
    checkNames(tag, this.#history.storedId(id)); // A name that can't be recorded is refused before anything is done.
    if (!this.#names.isFree(id, this.caller)) {
      throw new Error(`${tag} uses the name '${id}' twice: in a loop, put the index in the name`);
    }
    return id;
  }

  #beginStep(step: Step): Step {
    step.caller = this.caller;
    step.twins = this.#twins;
    step.isRefused = step.mark === true && this.knowsOfCancel && !this.caller;
    step.followsCancel = this.#turnGivesCancel;
    this.#uncalled.push(this.#beginNamed(step));
    return step;
  }

  #beginNamed<Begun extends Operation>(operation: Begun): Begun {
    const earlier = this.#names.use(operation, this.caller);
    if (earlier) this.drop(earlier);
    return this.#begin(operation);
  }

  #begin<Begun extends Operation>(operation: Begun): Begun {
    operation.within = this.caller?.id;
    operation.calls = this.calls;
    const isSpared = operation instanceof ChildResult && operation.compensates;
    operation.cancellable = !this.caller && !this.knowsOfCancel && !isSpared;
    operation.begin(this.#code);
    this.#alone = this.#pending.size === 0 ? operation : undefined;
    if (this.#alone) this.#counts?.record(operation);
    this.#pending.set(operation, ++this.#begun);
    this.#compensations.noteBegun(operation);
    this.#locate(operation);
    return operation;
  }

  #locate(operation: Operation): void {
    if (!this.#pending.has(operation)) return;
    const position = operation.position();
    if (position) {
      this.#watched.delete(operation);
      this.#ended.push({ position, operation });
    } else if (operation instanceof Recorded) {
      this.#byRecord.set(this.#history.slotOf(operation.tag, operation.id), operation);
    } else {
      this.#watched.add(operation);
    }
  }

  #readOn(): void {
    const { entries } = this.#history;
    if (this.#seen === entries.length) return;
    while (this.#seen < entries.length) {
      const { tag, id } = entries[this.#seen++] as Entry;
      const slot = this.#history.slotOf(tag, id);
      const operation = this.#byRecord.get(slot);
      if (operation && this.#byRecord.delete(slot)) this.#locate(operation);
    }
    for (const operation of this.#watched) this.#locate(operation);
  }
}
