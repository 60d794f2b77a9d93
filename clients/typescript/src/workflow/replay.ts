// Decides in which order a workflow's operations end. It does no I/O.
//
// A run gives the workflow one outcome at a time, and lets it go as far as it can before the next. The next
// is always that of the pending operation which ended first in the log. So the history alone decides what the
// workflow sees, races included.
import { read } from "../request.js";
import { pageOf } from "../wire.js";
import { Heap } from "./heap.js";
import { type History, pairOf } from "./history.js";
import { count, type Operation, Recorded, Send, Sleep, Step, Wait } from "./operations.js";
import { type Position, precedes } from "./position.js";
import type { Recorder } from "./recorder.js";
import { checkMs } from "./timer.js";
import type { Content } from "./values.js";
import { WaitCounts } from "./wait-counts.js";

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
  readonly #names = new Set<string>();
  readonly #sent = new Map<string, number>();
  readonly taken = new Map<string, number>();
  readonly #lastWait = new Map<string, Wait>();
  readonly #counts: WaitCounts;
  /** It began with nothing pending, and nothing has since. */
  #alone: Operation | undefined;

  constructor(recorder: Recorder) {
    this.#recorder = recorder;
    this.#history = recorder.history;
    this.#seen = this.#history.entries.length;
    this.#counts = new WaitCounts(recorder);
  }

  step(name: string, fn: (key: string) => unknown, retries: number): Step {
    const step = new Step(this.#recorder, this.#claim(`step/${name}`), fn, retries);
    this.#uncalled.push(this.#begin(step));
    return step;
  }

  wait(event: string, timeoutMs: number | undefined): Wait {
    const { tag } = this.#history;
    if (timeoutMs === Infinity) timeoutMs = undefined;
    if (timeoutMs !== undefined) checkMs(timeoutMs);
    const last = this.#lastWait.get(checkEvent(event));
    if (last && this.#pending.has(last)) {
      throw new Error(`${tag} is already waiting for '${event}': await or abort that wait first`);
    }
    const number = this.#counts.count(event);
    const wait = new Wait(this.#recorder, event, number, timeoutMs, this.taken);
    this.#lastWait.set(event, wait);
    return this.#begin(wait);
  }

  signal(workflow: string, event: string, value: unknown): Send {
    read(pageOf, workflow ?? "", {}); // This refuses what is no tag.
    const number = count(this.#sent, pairOf(workflow, checkEvent(event)));
    return this.#begin(new Send(this.#recorder, workflow, event, value, number));
  }

  sleep(name: string, ms: number): Sleep {
    checkMs(ms);
    return this.#begin(new Sleep(this.#recorder, this.#claim(`sleep/${name}`), ms));
  }

  /** A cancelled wait takes no event. A signal is still sent, since another run may have sent it. */
  cancel(operation: Operation): void {
    operation.cancelled = true;
    this.#pending.delete(operation);
    this.#watched.delete(operation);
  }

  /** The next outcome, if the history has it. Call it only when the workflow can go no further. */
  next(): [Operation, Content] | undefined {
    this.#readOn();
    for (let first; (first = this.#ended.first());) {
      const { operation, position } = first;
      if (this.#pending.has(operation) && !operation.isCertain()) return undefined;
      this.#ended.pop();
      if (!this.#pending.has(operation)) continue;
      if (operation.position()?.join() !== position.join()) {
        this.#locate(operation);
        continue;
      }
      this.#pending.delete(operation);
      const content = operation.finish();
      if (operation === this.#alone) this.#counts.check(operation, content);
      return [operation, content];
    }
    return undefined;
  }

  /** Call it when `next` gives nothing. Until then, a recorded outcome may yet make a step needless. */
  stepsToCall(): Step[] {
    return this.#ended.first() ? [] : this.stepsBegunAfter(0);
  }

  /** How many operations have begun. */
  get begun(): number {
    return this.#begun;
  }

  /** Takes those of the steps that haven't been called which came after so many operations. */
  stepsBegunAfter(begun: number): Step[] {
    const steps = this.#uncalled.filter((step) => (this.#pending.get(step) ?? 0) > begun);
    this.#uncalled = [];
    return steps;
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

  #claim(id: string): string {
    const { tag } = this.#history;
    read(pageOf, tag, {}, id); // A name that can't be recorded is refused before anything is done.
    if (this.#names.has(id)) {
      throw new Error(`${tag} uses the name '${id}' twice: in a loop, put the index in the name`);
    }
    this.#names.add(id);
    return id;
  }

  #begin<Begun extends Operation>(operation: Begun): Begun {
    this.#alone = this.#pending.size === 0 ? operation : undefined;
    if (this.#alone) this.#counts.record(operation);
    this.#pending.set(operation, ++this.#begun);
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
      this.#byRecord.set(pairOf(operation.tag, operation.id), operation);
    } else {
      this.#watched.add(operation);
    }
  }

  #readOn(): void {
    const entries = this.#history.entries.slice(this.#seen);
    if (entries.length === 0) return;
    this.#seen += entries.length;
    for (const { tag, id } of entries) {
      const operation = this.#byRecord.get(pairOf(tag, id));
      if (operation && this.#byRecord.delete(pairOf(tag, id))) this.#locate(operation);
    }
    for (const operation of this.#watched) this.#locate(operation);
  }
}
