// The IDs of a workflow's signals. A trim ends the protection of an ID, so the log may repeat one.
import { type Entry, isWorkflowsSignal, keyOf } from "./entries.js";
import type { Content } from "./values.js";

const REMEMBERED_SIGNALS = 10_000;
const HEAD_DIGITS = 16;
/** A signal that has this field is followed by one that counts in its place. */
export const RESENT = "resent";

export function headOf(tag: string, id: string): string {
  return keyOf(tag, id).slice(0, HEAD_DIGITS);
}

export type SavedIds = { signals?: string[]; signal_tails?: string };

/** Each has a digest. Its head depends only on the ID, and is all that formats up to 3 have saved. */
export class SignalIds {
  #digests: Set<string>;
  #heads: Set<string>;

  constructor(
    private readonly tag: string,
    { signals = [], signal_tails: tails = "" }: SavedIds = {},
  ) {
    const withTail = (head: string, index: number): string => {
      const at = tails.length - (signals.length - index) * HEAD_DIGITS;
      return at < 0 ? head : head + tails.slice(at, at + HEAD_DIGITS);
    };
    this.#digests = new Set(signals.map(withTail));
    this.#heads = new Set(signals);
  }

  /** False if it is a repeat. */
  add({ id, also }: Entry, content: Content): boolean {
    let digest = keyOf(this.tag, id);
    const head = digest.slice(0, HEAD_DIGITS);
    const sender = also?.length && isWorkflowsSignal(id) ? also[0] : undefined;
    if (sender && RESENT in content) return false;
    const life = sender && Object.keys(content).find((it) => /^life_[0-9]+$/.test(it));
    // A workflow whose ID is used again sends other signals under the same IDs.
    if (sender && life) digest = head + keyOf(sender, life).slice(0, HEAD_DIGITS);
    else if ((sender ? this.#heads : this.#digests).has(head)) return false;
    if (this.#digests.has(digest)) return false;
    this.#digests.add(digest);
    this.#heads.add(head);
    return true;
  }

  /** Its fields of a checkpoint. It forgets what those leave out. */
  save(): SavedIds {
    const digests = [...this.#digests].slice(-REMEMBERED_SIGNALS);
    const signals = digests.map((digest) => digest.slice(0, HEAD_DIGITS));
    [this.#digests, this.#heads] = [new Set(digests), new Set(signals)];
    return { signals, signal_tails: digests.map((digest) => digest.slice(HEAD_DIGITS)).join("") };
  }
}
