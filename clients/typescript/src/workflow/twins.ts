// Whether a twin may be calling a step that was reached before the cancel.
//
// If so, only the step's function can say when it has had its effect, and a compensation must come after. The
// dispatcher knows of earlier calls, and the history shows runs that it didn't call. A later run might begin the
// step while this one stops it, so each records its answer first, and goes by the one that wins.
import { type Entry, fieldsOf, START } from "./entries.js";
import type { History } from "./history.js";
import type { Recorder } from "./recorder.js";

const OWN_RUN = "own_run";

function isStarted(history: History): boolean {
  return Boolean(history.get(START) ?? history.start.started);
}

/** A run that the cluster didn't call makes itself known to those that it does, before any step. */
export async function announceOwnRun(recorder: Recorder): Promise<void> {
  if (recorder.dispatch || !isStarted(recorder.history)) return;
  recorder.put(OWN_RUN, {});
  await recorder.flush();
}

export class Twins {
  readonly #history: History;
  readonly #id: string;
  readonly #areRuledOut: boolean = false;
  /** When such a run last answered. */
  readonly #ownRunAt: number = 0;
  readonly #lastAnswer: bigint = 0n;

  constructor(private readonly recorder: Recorder) {
    this.#history = recorder.history;
    let number = 1;
    for (let answer; (answer = this.#history.get(`twins/${number}`)); number++) {
      this.#areRuledOut = !fieldsOf(answer).value;
      this.#lastAnswer = answer.seq;
      if (fieldsOf(answer)[OWN_RUN]) this.#ownRunAt = answer.time;
    }
    this.#id = `twins/${number}`;
  }

  /** Undefined until the record that it queues has been appended. */
  mayBeCalling(cancel: Entry): boolean | undefined {
    const { dispatch } = this.recorder;
    // Twins that began between this run and the cancel have recorded nothing.
    if (dispatch ? cancel.seq > dispatch.openedAt : !isStarted(this.#history)) return true;
    if (this.#areRuledOut) return false;
    const answer = this.#history.get(this.#id);
    if (answer) return Boolean(fieldsOf(answer).value);
    if (!dispatch) return void this.recorder.put(this.#id, { value: true, [OWN_RUN]: true });
    const start = this.#history.get(START);
    const handedOverAt = start && !this.#history.beganWithStart() ? start.time : 0;
    const hasOwnRun =
      handedOverAt > 0 || this.#history.get(OWN_RUN) !== undefined || !isStarted(this.#history);
    const since = Math.max(cancel.time, handedOverAt, this.#ownRunAt);
    // A call knows of no twin that began after it. Such a one precedes the cancel, or has answered.
    const isOutdated = dispatch.mayPrecede(cancel.seq) || dispatch.mayPrecede(this.#lastAnswer);
    this.recorder.put(this.#id, { value: dispatch.mayOverlap(since, hasOwnRun || isOutdated) });
    return undefined;
  }
}
