// Ends a round, with the workflow's result or with a checkpoint.
import { Checkpoint } from "./checkpoints.js";
import { jsonOf } from "./entries.js";
import { asChilds, asOwn } from "./errors.js";
import type { Recorder } from "./recorder.js";
import type { Content } from "./values.js";

/** A twin's end will do too. Nothing may be queued. */
export async function endRound(recorder: Recorder, result: Content, knowsOfCancel: boolean): Promise<void> {
  const { history } = recorder;
  if (result.value instanceof Checkpoint) {
    await recorder.checkKept();
    for (const [id, data] of history.inbox?.copies() ?? []) recorder.put(id, data);
    await recorder.flush();
    while (!history.hasEnded)
      await recorder.checkpoint(history.checkpoint(result.value.state, knowsOfCancel));
    return;
  }
  const { parent } = history.start;
  if (parent && !history.tombstones?.has(parent.id)) {
    // Nothing runs a workflow after its result, so the parent is told first. Twins agree by that note.
    recorder.put(parent.note, asChilds(result), parent.id);
    await recorder.flush();
    const note = history.get(parent.note, parent.id);
    if (note) result = asOwn(history.content(note));
  }
  if (!history.hasEnded && !history.inbox?.size) await recorder.extend("result", result);
  if (history.hasEnded) return;
  // A steady sender could keep failing a condition, so the list says how far it goes.
  recorder.put("untaken", { count: 0, signals: [], ...history.inbox?.listing(), seen: jsonOf(history.last) });
  recorder.put("result", result);
  await recorder.flush();
}
