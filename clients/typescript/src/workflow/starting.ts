// Starts a workflow for the cluster to call, from outside or from another workflow.
import type { Client } from "../client.js";
import { hasCode } from "../errors.js";
import type { Entry } from "../values.js";
import { FORMAT, START } from "./entries.js";
import type { Parent } from "./history.js";
import { encode } from "./values.js";

/** The nonce tells a repeat of this start from another's. */
export function startRecords(input: unknown, nonce: string, also?: string[], parent?: Parent): Entry[] {
  return [
    { id: "input", data: encode({ value: input, workflow_format: FORMAT, parent }) },
    { id: START, data: encode({ nonce }), also },
  ];
}

/** False if the workflow had begun. Its input may be trimmed, and no longer guard its ID. */
export async function appendStart(client: Client, workflow: string, records: Entry[]): Promise<boolean> {
  for (let ifLast = 0n; ;) {
    try {
      await client.appendBatch(workflow, records, { ifLast, hold: true });
      return true;
    } catch (error) {
      if (hasCode(error, "id_reused")) return false;
      if (!hasCode(error, "conflict") && !hasCode(error, "trimmed")) throw error;
      if (await mayHaveInput(client, workflow)) return false;
      if (error.code === "trimmed") throw error;
      ifLast = error.seq;
    }
  }
}

/** Hands a workflow that has begun to the cluster, unless it has been, has ended, or has lost records. */
export async function adopt(client: Client, workflow: string): Promise<void> {
  try {
    if (await client.byId(workflow, START)) return;
    const last = await client.latest(workflow);
    if (last && !(await client.byId(workflow, "result")))
      await client.append(workflow, "{}", { id: START, ifLast: last.seq, hold: true });
  } catch (error) {
    if (hasCode(error, "conflict")) return adopt(client, workflow);
    if (!hasCode(error, "id_reused") && !hasCode(error, "trimmed")) throw error;
  }
}

/** Whether the tag has an input, or has lost records among which one may have been. */
export async function mayHaveInput(client: Client, tag: string): Promise<boolean> {
  try {
    return (await client.byId(tag, "input")) !== undefined;
  } catch (error) {
    if (hasCode(error, "trimmed")) return true;
    throw error;
  }
}
