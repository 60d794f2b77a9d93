// Takes steps that simply follow each other past the history and the replay, which cost more than the steps.
//
// With nothing else pending, and each append on top of the last, no record can come between such steps, and there is
// no order to decide. So the steps do as always, but their records are only set aside. Once anything else happens,
// the run *leaves* the shortcut: the history gets those records, and the replay goes through the steps as any later
// run would. journal/shortcuts.md has the figures.
import { Checkpoint } from "./checkpoints.js";
import type { Recorder } from "./recorder.js";
import type { Replay } from "./replay.js";
import type { Step } from "./steps.js";
import type { Content } from "./values.js";

function goOn(): void {}

function raise(failure: unknown): never {
  throw failure;
}

export class Shortcut {
  /** It has begun alone, and the replay doesn't know of it yet. */
  step: Step | undefined;
  /** By their IDs. */
  #finished: Map<string, Step> | undefined;
  /** The function has returned it since. */
  #result: Content | undefined;

  constructor(
    private readonly recorder: Recorder,
    private readonly replay: Replay,
    /** Gets the step that was under way. */
    private readonly onLeaving: (step: Step) => void,
  ) {}

  get isInUse(): boolean {
    return this.step !== undefined || this.#finished !== undefined;
  }

  /** Past all that earlier runs have done. */
  get hasGoneOn(): boolean {
    return !!this.#finished?.size;
  }

  /** Whether the step with this ID may become `step`. */
  admits(id: string): boolean {
    if (this.step || this.#result || this.#finished?.has(id)) return false;
    const { history } = this.recorder;
    return !history.get(id) && !history.claimsByStep.has(id) && (!!this.#finished || this.replay.isCalm());
  }

  /** Call it at rest, with nothing being read or written. True if the step has queued its claim. */
  claim(step: Step): boolean {
    const { recorder } = this;
    const { dispatch } = recorder;
    if (dispatch ? dispatch.hasCalledSteps && dispatch.isLate() : step.needsRenewals()) return false;
    if (recorder.hasOverlaps && step.claims.areTimers()) return false;
    if (!this.#finished) {
      if (dispatch?.admitted !== undefined || !this.replay.isAtPlainEnd()) return false;
      this.#finished = new Map();
      recorder.setAside(this);
    }
    step.prepare();
    return recorder.hasQueued();
  }

  /** Its outcome has been appended. Gives that, unless it is an error. */
  finish(step: Step): Content | undefined {
    const outcome = this.recorder.lastAside();
    if (outcome.error !== undefined) return undefined;
    this.#finished?.set(step.id, step);
    this.step = undefined;
    return outcome;
  }

  /** Takes what the function has given, if nothing but `end` is left to do. */
  takesResult(result: Content): boolean {
    const { start, inbox } = this.recorder.history;
    if (this.step || !this.#finished || "error" in result || result.value instanceof Checkpoint) return false;
    if (start.parent || inbox?.size) return false;
    this.#result = result;
    return true;
  }

  /** Afterwards the history has ended, or else the run has left the shortcut. */
  async end(result: Content): Promise<void> {
    try {
      await this.recorder.appendAside(goOn, raise, result);
    } finally {
      this.leave();
    }
  }

  leave(): void {
    if (!this.isInUse || (this.#result && this.recorder.history.hasEnded)) return;
    const { replay, step } = this;
    const [finished, result, { caller }] = [this.#finished, this.#result, replay];
    this.step = this.#finished = this.#result = replay.caller = undefined;
    this.recorder.takeAside();
    for (const each of finished?.values() ?? []) replay.pass(each);
    if (step) this.onLeaving(replay.beginStep(step));
    if (result) replay.conclude(result);
    replay.caller = caller;
  }
}
