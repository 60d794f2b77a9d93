// Turns one long read into pages that skip and repeat nothing, whichever engines serve them.
import { setTimeout as sleep } from "node:timers/promises";

import { MetalogError } from "./errors.js";
import { checkedWhole } from "./request.js";
import type { FollowOptions, LogRecord, Page, ReadOptions, RecordsOptions } from "./values.js";

export const FOLLOW_WAIT_MS = 30_000;
/**
 * A waiting scan passes over other records inside its engine, and a trim may take those. Only an answer tells
 * the follower how far it has got, which it needs when that engine goes.
 */
const SCAN_WAIT_MS = 1000;
const OUTAGE_PAUSE_MS = 100;

/** `follows` is as in `request.page`. */
type Read = (options: ReadOptions, follows?: boolean) => Promise<Page>;

/**
 * Reads a tag's page after one with `more`. A forgotten tag reads as empty. Only going backward may that page
 * be so by itself, and then the last record that was given is still there.
 */
async function readOn(read: Read, range: ReadOptions): Promise<Page> {
  const page = await read(range, false);
  if (page.records.length > 0) return page;
  const seq = page.upto + 1n;
  if (range.backward && (await read({ ...range, upto: seq, limit: 1 }, false)).records.length > 0)
    return page;
  const message = "the tag was forgotten while it was being read";
  throw new MetalogError({ code: "trimmed", message, seq: range.backward ? seq + 1n : seq });
}

export async function* snapshotPages(
  read: Read,
  ofTag: boolean,
  options: RecordsOptions,
): AsyncGenerator<Page> {
  const pageSize = Math.max(options.pageSize ?? 10_000, 1);
  let left = checkedWhole("limit", options.limit ?? Number.MAX_SAFE_INTEGER);
  let { after = 0, upto } = options;
  const range = (): ReadOptions => ({ ...options, after, upto, limit: Math.min(pageSize, left) });
  const fetch = (): Promise<Page> => (ofTag ? readOn(read, range()) : read(range()));
  for (let coming: Promise<Page> | undefined = read(range()); coming;) {
    const page: Page = await coming;
    left -= page.records.length;
    if (!options.backward) after = page.next;
    upto = options.backward ? page.next : page.upto;
    // One page ahead and no more. If the consumer stops here, no one is left to hear of its failure.
    coming = page.more && left > 0 && after < upto ? fetch() : undefined;
    coming?.catch(() => undefined);
    yield page;
  }
}

export async function* followedPages(
  read: Read,
  ofTag: boolean,
  options: FollowOptions,
): AsyncGenerator<Page> {
  const limit = Math.max(options.pageSize ?? 1000, 1);
  const waitMs = (options.prefix ?? "") === "" && options.share === undefined ? FOLLOW_WAIT_MS : SCAN_WAIT_MS;
  // The first read doesn't wait, so that a cluster that can't be reached is reported promptly.
  let page = await read({ ...options, limit }, ofTag && (options.after ?? 0) > 0);
  for (;;) {
    yield page;
    const { more, upto } = page;
    const next = { ...options, limit, after: page.next };
    const fetch = (): Promise<Page> =>
      more && ofTag ? readOn(read, { ...next, upto }) : read({ ...next, waitMs }, ofTag);
    let following;
    while (!following) following = await unlessOutage(fetch());
    page = following;
  }
}

/** Gives undefined, after a pause, in place of an error that may pass. */
export async function unlessOutage<T>(reading: Promise<T>): Promise<T | undefined> {
  try {
    return await reading;
  } catch (error) {
    if (!(error instanceof MetalogError && error.retry)) throw error;
    return sleep(OUTAGE_PAUSE_MS, undefined);
  }
}

export async function* recordsOf(pages: AsyncIterable<Page>): AsyncGenerator<LogRecord> {
  for await (const page of pages) {
    for (const record of page.records) yield record;
  }
}
