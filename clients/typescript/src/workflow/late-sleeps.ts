// A plain sleep that runs out while the interruption waits for a step may pace that step, or be its deadline.
//
// So its end is tried. If an operation follows at once that the interruption wouldn't stop, the sleep was on the
// way to that, and must be interrupted as if no step were unfinished. Nothing of that turn begins, the workflow
// is given nothing more, and the round is replayed.
import { type Beliefs, LedOn } from "./beliefs.js";
import type { Interruption } from "./interruption.js";
import { type Operation, Recorded, Sleep } from "./operations.js";
import { Step } from "./steps.js";

/** Each costs every run a replay. After so many, no further sleep of the round is tried. */
const MOST_THAT_LEAD_ON = 32;

export class LateSleeps {
  /** Of those that have led on in an earlier replay. */
  #interrupted = 0;
  #ending: Operation | undefined;
  /** Its end has begun this turn. */
  #tried: Operation | undefined;
  /** They have begun in that turn. */
  #followers: Operation[] = [];
  #ledOn: LedOn | undefined;

  constructor(
    private readonly beliefs: Beliefs,
    private readonly interruption: Interruption,
    private readonly pending: ReadonlyMap<Operation, unknown>,
  ) {}

  /** For a wait that the interruption would stop, and that has ended just before this record. */
  ends(operation: Operation, seq: bigint): boolean {
    if (!(operation instanceof Sleep) || operation.cancellable || operation.chain.hasSleptEnough())
      return false;
    if (this.#interrupted === MOST_THAT_LEAD_ON || !this.#isBesideWork(operation, seq)) return false;
    if (this.beliefs.sleepsThatLeadOn?.has(operation.id)) {
      this.#interrupted++;
      this.beliefs.hold("sleeps are tried");
      return false;
    }
    this.#ending = operation;
    return true;
  }

  noteGiven(operation: Operation): void {
    this.#tried = operation === this.#ending ? operation : undefined;
    this.#followers = [];
  }

  isTrying(): boolean {
    return !!this.#tried;
  }

  /**
   * If it makes a sleep lead on, this gives the others that have followed that. Undefined stands for a patch
   * that the history has gone on without, perhaps only because it lacks that end.
   */
  noteBegun(operation: Operation | undefined): Operation[] {
    if (!this.#tried || this.#ledOn) return [];
    if (operation && this.#wouldBeStopped(operation)) {
      this.#followers.push(operation);
    } else if (this.beliefs.hold("sleeps are tried")) {
      this.#ledOn = new LedOn(this.#tried.id);
      return this.#followers;
    }
    return [];
  }

  /** Whether its outcome is to be kept from a replay that has been taken back. */
  withholds(operation: Operation): boolean {
    return !!this.#ledOn && !operation.inStep;
  }

  /** True while this run's calls are under way, which a replay would repeat. Then it throws. */
  haveLedOn(): boolean {
    if (!this.#ledOn) return false;
    for (const it of this.pending.keys())
      if (it instanceof Step && it.isUnderWay() && !it.position()) return true;
    throw this.#ledOn;
  }

  check(): void {
    if (this.#ledOn) throw this.#ledOn;
  }

  /** A wait isn't if its signal has preceded the cancel. */
  #wouldBeStopped(operation: Operation): boolean {
    if (operation instanceof Recorded) return !!operation.cancellable;
    const position = operation.position();
    const isInTime = position && !this.interruption.isDueBefore(position);
    return operation.cancellable !== false && !isInTime;
  }

  /**
   * A step that is still to be made counts too, since a run's end, a crash or a limit can put its claim off.
   * Release 0.5.0 didn't count it, and 0.6.0 not always for a sleep that preceded the cancel.
   */
  #isBesideWork(sleep: Sleep, seq: bigint): boolean {
    const work = [...this.pending.keys()].filter((it) => it instanceof Recorded && !it.isStopped);
    if (work.some((it) => it instanceof Step && it.claims.countBefore(seq) > 0)) return true;
    return (
      work.some((it) => it.isExposed && !this.#isToBeStopped(it, seq)) &&
      sleep.endsBeforeClaims() &&
      this.beliefs.hold(`${sleep.followsCancel() ? "late" : "early"} sleeps end before claims`)
    );
  }

  /** As things stood before that record. Until the steps are stopped, only a first one has a stop without a mark. */
  #isToBeStopped(work: Operation, seq: bigint): boolean {
    const stop = this.interruption.stop();
    return work instanceof Step && (work.cancellable ?? (stop ? stop.seq < seq : work.claims.isStopped()));
  }
}
