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

export async function* snapshotPages(read: Read, options: RecordsOptions): AsyncGenerator<Page> {
  const pageSize = Math.max(options.pageSize ?? 10_000, 1);
  let left = checkedWhole("limit", options.limit ?? Number.MAX_SAFE_INTEGER);
  let { after = 0, upto } = options;
  const range = (): ReadOptions => ({ ...options, after, upto, limit: Math.min(pageSize, left) });
  for (let coming: Promise<Page> | undefined = read(range()); coming;) {
    const page: Page = await coming;
    left -= page.records.length;
    if (!options.backward) after = page.next;
    upto = options.backward ? page.next : page.upto;
    // One page ahead and no more. If the consumer stops here, no one is left to hear of its failure.
    coming = page.more && left > 0 && after < upto ? read(range()) : undefined;
    coming?.catch(() => undefined);
    yield page;
  }
}

export async function* followedPages(read: Read, options: FollowOptions): AsyncGenerator<Page> {
  const limit = Math.max(options.pageSize ?? 1000, 1);
  const waitMs = (options.prefix ?? "") === "" && options.share === undefined ? FOLLOW_WAIT_MS : SCAN_WAIT_MS;
  // The first read doesn't wait, so that a cluster that can't be reached is reported promptly.
  let page = await read({ ...options, limit });
  for (;;) {
    yield page;
    const next = { ...options, limit, after: page.next, waitMs };
    let following;
    while (!following) following = await unlessOutage(read(next, true));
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
