// A gateway may cut off the answer that frees a call's places under a limit, so the history shows it too.
//
// A claim that takes a place has its call's number as `place`. The step's outcome or the claim's end gives the
// place back. A dropped step gets neither, so its run appends `freed/CALL` once the function has ended.
import type { Dispatch } from "./dispatch.js";
import type { Claim } from "./entries.js";
import type { History } from "./history.js";
import type { Recorder } from "./recorder.js";

/** If this fails, and the answer is lost too, the call's timeout frees them. */
export async function freePlaces(recorder: Recorder, dispatch: Dispatch): Promise<void> {
  const histories = [...(recorder.placedIn ?? [])];
  if (!histories.some((history) => placed(history, dispatch).some((it) => seemsInUse(history, it)))) return;
  const freed = { data: "{}", id: `freed/${String(dispatch.number)}` };
  await recorder.client
    .appendBatch(recorder.history.tag, [freed], { since: recorder.date })
    .catch(() => undefined);
}

function placed(history: History, { number }: Dispatch): Claim[] {
  return history.claims.filter((it) => number !== undefined && it.fields.place === number);
}

/** If the step has other claims, its outcome may be that of a stop, or of a twin's call. */
function seemsInUse(history: History, claim: Claim): boolean {
  const isContested = history.claimsByStep.get(claim.step)?.length !== 1;
  return !history.get(claim.end) && (isContested || !history.get(claim.step));
}
