// A workflow's records, as far as this run has read them. docs/workflows.md describes their form.
import { createHash } from "node:crypto";

import type { Client } from "../client.js";
import { hasCode, MetalogError } from "../errors.js";
import { FOLLOW_WAIT_MS, unlessOutage } from "../paging.js";
import type { Page } from "../values.js";

export const SIGNAL_PREFIX = "signal/";

export interface Content {
  value?: unknown;
  error?: string;
  event?: string;
}

/** Refuses what JSON would silently turn into something else. */
export function encode(content: Content): string {
  return JSON.stringify(content, (_, value: unknown) => {
    if (
      (typeof value === "number" && !Number.isFinite(value)) ||
      value instanceof Map ||
      value instanceof Set
    ) {
      throw new TypeError("a workflow's values must be JSON, which has no NaN, Infinity, Map or Set");
    }
    return value;
  });
}

/** The same in every run, in both SDKs, and different for each (tag, id). */
export function keyOf(tag: string, id: string): string {
  const size = Uint8Array.of(Buffer.byteLength(tag));
  return createHash("sha256").update(size).update(tag).update(id).digest("hex").slice(0, 32);
}

function nameOf(tag: string, id: string): string {
  return `${tag.length} ${tag}${id}`;
}

export class History {
  /** Records of other home tags are here too, if they carry this one, and may have the same IDs. */
  readonly #records = new Map<string, string>();
  readonly #events = new Map<string, unknown[]>();
  /** The last record that carries the tag. */
  #last = 0n;
  #readUpto = 0n;

  constructor(
    private readonly client: Client,
    readonly tag: string,
  ) {}

  has(id: string, tag = this.tag): boolean {
    return this.#records.has(nameOf(tag, id));
  }

  content(id: string): Content {
    return JSON.parse(this.#records.get(nameOf(this.tag, id)) ?? "") as Content;
  }

  events(name: string): unknown[] {
    return this.#events.get(name) ?? [];
  }

  async catchUp(): Promise<void> {
    for await (const page of this.client.pages(this.tag, { after: this.#readUpto })) this.#addPage(page);
  }

  /** Reads on, through any outage, until `ready` or the Unix milliseconds `deadline`. */
  async waitUntil(ready: () => boolean, deadline: number, signal?: AbortSignal): Promise<boolean> {
    while (!ready()) {
      const waitMs = Math.min(deadline - Date.now(), FOLLOW_WAIT_MS);
      if (waitMs <= 0) {
        await this.catchUp();
        return ready();
      }
      const page = await unlessOutage(this.client.read(this.tag, { after: this.#readUpto, waitMs, signal }));
      if (page) this.#addPage(page);
    }
    return true;
  }

  /** Afterwards the history has this ID, with this content or with that of a twin that came first. */
  async record(id: string, content: Content): Promise<void> {
    const data = encode(content);
    if (await this.#extend(id, data)) return;
    await this.catchUp();
    if (!this.has(id)) await this.recordAt(this.tag, id, data);
  }

  /** Like `record`, for any home tag, and with no condition that a busy tag could keep failing. */
  async recordAt(tag: string, id: string, data: string): Promise<void> {
    try {
      await this.client.append(tag, data, { id, also: tag === this.tag ? [] : [this.tag] });
    } catch (error) {
      if (!hasCode(error, "id_reused")) throw error;
    }
    await this.catchUp();
    if (!this.has(id, tag)) throw this.#forgotten();
  }

  /**
   * The usual case, in one round trip. The condition shows that nothing was missed: not even a twin's
   * record that has since been trimmed, and no longer guards its ID.
   */
  async #extend(id: string, data: string): Promise<boolean> {
    const ifLast = this.#last;
    try {
      const { seq, duplicate } = await this.client.append(this.tag, data, { id, ifLast });
      if (!duplicate) this.#add(seq, this.tag, id, data);
      return !duplicate;
    } catch (error) {
      if (hasCode(error, "conflict") && error.seq < ifLast) throw this.#forgotten();
      if (hasCode(error, "conflict") || hasCode(error, "id_reused")) return false;
      throw error;
    }
  }

  #forgotten(): MetalogError {
    const message = `the history of ${this.tag} was trimmed and forgotten while it ran`;
    return new MetalogError({ code: "trimmed", message });
  }

  #addPage(page: Page): void {
    for (const { seq, tag, id, data } of page.records) this.#add(seq, tag, id, data.toString());
    if (page.next > this.#readUpto) this.#readUpto = page.next;
  }

  #add(seq: bigint, tag: string, id: string, data: string): void {
    if (seq <= this.#readUpto) return;
    this.#last = this.#readUpto = seq;
    if (!this.has(id, tag)) this.#records.set(nameOf(tag, id), data);
    if (tag === this.tag && id.startsWith(SIGNAL_PREFIX)) this.#addEvent(data);
  }

  #addEvent(data: string): void {
    let content: Content | null;
    try {
      content = JSON.parse(data) as Content | null;
    } catch {
      return; // Anyone who may append could have written it, and it must not wedge the workflow.
    }
    if (typeof content?.event !== "string") return;
    const values = this.events(content.event);
    values.push(content.value);
    this.#events.set(content.event, values);
  }
}
