// `context.apply` is a step whose key is its operation's ID.
import { hasCode } from "../errors.js";
import { jsonOf, takenNow } from "../json.js";
import type { State } from "../state.js";
import type { Claim } from "./entries.js";
import { TerminalError } from "./errors.js";
import type { History } from "./history.js";
import type { Recorder } from "./recorder.js";
import type { Undo } from "./steps.js";

/** A record that precedes every use of the step's key, so that no trim can hide a repeat. */
function beforeFirstCall({ start, claimsByStep }: History, step: string): bigint {
  if (start.keys?.[step] && start.keys_after !== undefined) return BigInt(start.keys_after);
  const first = claimsByStep.get(step)?.[0] as Claim;
  let outermost = first;
  for (
    let next;
    (next = claimsByStep.get(outermost.fields.within as string)?.[0]) && next.seq < outermost.seq;
  )
    outermost = next;
  // An earlier release called inner steps under their outermost step's claim.
  return "patches" in outermost.fields ? first.seq : outermost.seq;
}

/** A restore that has lost a claim has lost that call's operation too. */
function mayHaveApplied(history: History, step: string): boolean {
  const mayLackClaims = !!history.formatOfClaims() || !!history.start.keys?.[step];
  return mayLackClaims || !!history.claimsByStep.get(step)?.some(({ run }) => run);
}

/** The step's function. */
export function applying<S, Op, Answer>(
  recorder: Recorder,
  name: string,
  state: State<S, Op, Answer>,
  key: string,
  op: Op,
): (id: string) => Promise<Answer> {
  // The function is called after its claim, and perhaps again for its undo. The workflow has gone on by then.
  const taken = takenNow(() => JSON.parse(jsonOf("the operation", op)) as Op);
  return async (id) => {
    const after = beforeFirstCall(recorder.history, `step/${name}`);
    const call = () => state.through(recorder.client).apply(key, taken(), { id, after });
    try {
      // One call may be refused for its own age. A second refusal is for the ID, and lasts.
      return await call().catch((cause: unknown) => {
        if (hasCode(cause, "trimmed")) return call();
        throw cause;
      });
    } catch (cause) {
      if (hasCode(cause, "trimmed"))
        throw new TerminalError(
          "the key was erased or trimmed during this operation, so it is unknown whether it counted",
        );
      // The key doesn't record a failure, so a twin's call could succeed after the step had recorded one.
      if (!(cause instanceof TerminalError)) throw cause;
      throw new TypeError("a reducer must return its refusal as the answer, and not throw it", { cause });
    }
  };
}

/** Gives the step's ID to a transaction that changes nothing. False if the operation may have it. */
export function usingUp<S, Op, Answer>(
  recorder: Recorder,
  name: string,
  state: State<S, Op, Answer>,
  key: string,
): (id: string) => Promise<boolean> {
  return async (id) => {
    const after = beforeFirstCall(recorder.history, `step/${name}`);
    try {
      await state.through(recorder.client).transact([key], (same) => [same, null], { id, after });
      return true;
    } catch (cause) {
      if (hasCode(cause, "id_reused") || hasCode(cause, "trimmed")) return false;
      throw cause;
    }
  };
}

/** An operation that is in doubt is finished first. If that fails, it is ruled out instead. */
export function withAnswer<Answer>(
  history: History,
  name: string,
  apply: (id: string) => Promise<Answer>,
  useUp: (id: string) => Promise<boolean>,
  undo?: Undo<Answer>,
): Undo<Answer> | undefined {
  if (typeof undo !== "function") return undo;
  return async (key, done) => {
    if (done.hasValue) return undo(key, done);
    if (!mayHaveApplied(history, `step/${name}`)) return undefined;
    let value;
    try {
      value = await apply(done.key);
    } catch (cause) {
      if (cause instanceof TerminalError || !(await useUp(done.key))) throw cause;
      return undefined;
    }
    return undo(key, { key: done.key, value, hasValue: true });
  };
}
