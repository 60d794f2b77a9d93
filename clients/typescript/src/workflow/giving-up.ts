// A cancel ends a workflow whose code fails outside its steps, and still runs the undos.
//
// The failing run only records the result in a note. Each later replay takes the function as far as the
// history does, to learn its undos, and then leaves it. So code that has been mended can't go on half undone.
import { MetalogError } from "../errors.js";
import { failureOf } from "./causes.js";
import { Suspect } from "./dispatch.js";
import { FORMAT_7, GAVE_UP } from "./entries.js";
import { GaveUp, HistoryMismatch, Replayed, Undecided } from "./errors.js";
import type { Recorder } from "./recorder.js";
import type { Replay } from "./replay.js";

/** Call it with what has ended a run. It throws that, or has the round replayed. */
export async function giveUp(recorder: Recorder, replay: Replay, failure: unknown): Promise<never> {
  const { history } = recorder;
  replay.checkInferredPath();
  if (recorder.isDry && !history.get(GAVE_UP)) throw failure;
  if (history.hasEnded || replay.isPastFunction || !endsByCancel(replay, failure)) throw failure;
  if (!history.get(GAVE_UP)) {
    const cause = failureOf(failure);
    try {
      replay.checkReached();
    } catch (mismatch) {
      recorder.beliefs.trustPatches();
      (mismatch as Error).message += `. Its cancel waits for that, since this code fails with ${cause}`;
      throw mismatch;
    }
    const result = history.cancellation();
    const error = `${result.error as string} (its code failed with ${cause})`;
    // A handler that has failed may have left a refund unmade, so someone must look at it.
    const hasFailed = replay.interruption.knowsOfCancel() && !replay.interruption.stop();
    await recorder.appendNow({
      [GAVE_UP]: { ...(hasFailed ? {} : result), error, workflow_format: FORMAT_7 },
    });
  }
  throw new GaveUp(`the cancel has given ${history.tag} up`);
}

export function endsByCancel(replay: Replay, failure: unknown): boolean {
  if (failure instanceof GaveUp) return true;
  if (
    !replay.mayGiveUp(failure) ||
    failure instanceof HistoryMismatch ||
    failure instanceof Suspect ||
    failure instanceof Replayed
  )
    return false;
  if (failure instanceof MetalogError && failure.code !== "too_large" && failure.code !== "invalid")
    return false;
  // A function that has gone on may have refunded by hand, or have chosen to deliver.
  const needsOperator = failure instanceof Undecided || replay.interruption.hasGoneOn;
  return !needsOperator || !!replay.interruption.stop() || replay.followsGivingUp;
}
