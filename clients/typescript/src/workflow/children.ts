// The operations with which one workflow starts another, and awaits its result.
import { TerminalError } from "./errors.js";
import { type Entry, type History, START } from "./history.js";
import { Operation, Step } from "./operations.js";
import { type Position, positionOf } from "./position.js";
import type { Recorder } from "./recorder.js";
import { appendStart, startRecords } from "./starting.js";
import type { Content } from "./values.js";

function noteOf(history: History, child: string): string {
  return `workflow/child/${history.keyOf(`child/${child}`)}`;
}

/** The child's start also carries the parent's tag. So it isn't repeated, though the child is trimmed. */
export function startOf(recorder: Recorder, child: string, input: unknown, awaited: boolean): Step {
  const { history, client } = recorder;
  const nonce = history.keyOf(`${awaited ? "child" : "start"}/${child}`);
  const parent = awaited ? { id: history.tag, note: noteOf(history, child) } : undefined;
  const records = startRecords(input, nonce, [history.tag], parent);
  async function call(): Promise<boolean> {
    if (!history.get(START, child)) {
      await appendStart(client, child, records);
      await recorder.catchUp();
    }
    const start = history.get(START, child);
    const started = start !== undefined && history.content(start).nonce === nonce;
    if (started || !awaited) return started;
    throw new TerminalError(`${child} had already been started, so it can't be a child`);
  }
  return new Step(recorder, `start/${nonce}`, call, 0);
}

export class ChildResult extends Operation {
  constructor(recorder: Recorder, child: string) {
    super(recorder, noteOf(recorder.history, child));
  }

  position(): Position | undefined {
    return positionOf(this.history.get(this.id));
  }

  override finish(): Content {
    return this.history.content(this.history.get(this.id) as Entry);
  }
}
