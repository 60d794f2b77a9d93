// Turns one long read into pages that skip and repeat nothing, whichever engines serve them.
import { setTimeout as sleep } from "node:timers/promises";

import { MetalogError } from "./errors.js";
import { checkedWhole } from "./request.js";
import type { FollowOptions, LogRecord, Page, ReadOptions, RecordsOptions } from "./values.js";

export const FOLLOW_WAIT_MS = 30_000;
const OUTAGE_PAUSE_MS = 100;

type Read = (options: ReadOptions) => Promise<Page>;

export async function* snapshotPages(read: Read, options: RecordsOptions): AsyncGenerator<Page> {
  const pageSize = Math.max(options.pageSize ?? 10_000, 1);
  let left = checkedWhole("limit", options.limit ?? Number.MAX_SAFE_INTEGER);
  let { after = 0, upto } = options;
  const fetch = (): Promise<Page> => read({ ...options, after, upto, limit: Math.min(pageSize, left) });
  for (let coming: Promise<Page> | undefined = fetch(); coming;) {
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

export async function* followedPages(read: Read, options: FollowOptions): AsyncGenerator<Page> {
  const limit = Math.max(options.pageSize ?? 1000, 1);
  // The first read doesn't wait, so that a cluster that can't be reached is reported promptly.
  let page = await read({ ...options, limit });
  for (;;) {
    yield page;
    const next = { ...options, limit, after: page.next, waitMs: FOLLOW_WAIT_MS };
    let following;
    while (!following) following = await unlessOutage(read(next));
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
