// Whether a twin may be calling a step that was reached before the cancel.
//
// If so, only the step's function can say when it has had its effect, and a compensation must come after. The
// dispatcher knows of earlier calls. A later one might begin the step while this run stops it, so each run
// records its answer first, and goes by the one that wins.
import { type Entry, fieldsOf } from "./entries.js";
import type { History } from "./history.js";
import type { Recorder } from "./recorder.js";

export class Twins {
  readonly #history: History;
  readonly #id: string;
  readonly #areRuledOut: boolean = false;

  constructor(private readonly recorder: Recorder) {
    this.#history = recorder.history;
    let number = 1;
    for (let answer; (answer = this.#history.get(`twins/${number}`)); number++)
      this.#areRuledOut = !fieldsOf(answer).value;
    this.#id = `twins/${number}`;
  }

  /** Undefined until the record that it queues has been appended. */
  mayBeCalling(cancel: Entry): boolean | undefined {
    const { dispatch } = this.recorder;
    // Twins that began between this run and the cancel have recorded nothing.
    if (!dispatch || cancel.seq > dispatch.openedAt) return true;
    if (this.#areRuledOut) return false;
    const answer = this.#history.get(this.#id);
    if (answer) return Boolean(fieldsOf(answer).value);
    this.recorder.put(this.#id, { value: dispatch.mayOverlap(cancel.time) });
    return undefined;
  }
}
