// A step's, a sleep's or a start's name is its identity, so one that is used twice must stop the run.
import type { CodeCheck } from "./code-check.js";
import { fieldsOf } from "./entries.js";
import type { History } from "./history.js";
import type { Operation } from "./operations.js";
import type { Step } from "./steps.js";

const IN_STEP = Buffer.from('"in_step":true');

export class Names {
  /** With the call of the step that began it. */
  readonly #users = new Map<string, [user: Operation, caller?: Step, call?: number]>();

  constructor(
    private readonly history: History,
    private readonly code: CodeCheck,
  ) {}

  /** A step's function uses its names again when it is retried. */
  isFree(id: string, caller: Step | undefined): boolean {
    const use = this.#users.get(id);
    if (!use) return !this.#hasAnothersRecord(id, caller);
    const [user, earlier, call] = use;
    return caller !== undefined && user.within === caller.id && (earlier !== caller || call !== caller.calls);
  }

  /** Gives the operation of an earlier try that had this name. */
  use(operation: Operation, caller: Step | undefined): Operation | undefined {
    const earlier = this.#users.get(operation.id);
    this.#users.set(operation.id, [operation, caller, caller?.calls]);
    return earlier?.[0];
  }

  /** A replay skips a recorded step's function, so only records show the names that that has used. */
  #hasAnothersRecord(id: string, caller: Step | undefined): boolean {
    const entry = this.history.get(id);
    if (!entry || (!caller && !entry.data.includes(IN_STEP))) return false;
    const { within, in_step: inStep } = fieldsOf(entry);
    if (within !== undefined) return within !== caller?.id;
    // An earlier release took such a record for the operation's own, and its workflows must go on.
    return inStep === !caller && !this.code.wasPassed();
  }
}
