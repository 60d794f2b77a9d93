// A follower's saved position.
import { callOptionsOf } from "./options.js";
import { unlessOutage } from "./paging.js";
import type { ApiOptions, CallOptions, FollowOptions, Page, Position, Seq } from "./values.js";

interface Caller {
  api(method: string, path: string, options: ApiOptions): Promise<unknown>;
}

/** A follower that finds nothing must still save now and then, or the retention would pass its position. */
const IDLE_SAVING_MS = 60_000;
/**
 * After a save has timed out, the follower reads on. There may be no room, and trims may be waiting for it. Further
 * saves then get only this long, until one succeeds.
 */
const BRIEF_MS = 1000;
/** Once such a save has timed out too, a follower that is behind makes none for this long. */
const PAUSE_MS = 10_000;

export async function positionOf(
  client: Caller,
  parameters: ApiOptions["parameters"],
  options: CallOptions,
): Promise<Position> {
  const answer = await client.api("GET", "/v1/positions", { ...callOptionsOf(options), parameters });
  const saved = answer as { seq: number; lag?: number; lag_ms?: number; trimmed?: boolean };
  return {
    seq: BigInt(saved.seq),
    lag: saved.lag ?? 0,
    lagMs: saved.lag_ms ?? 0,
    trimmed: saved.trimmed ?? false,
  };
}

/** A page's end is saved when the next page is asked for, and so after its records were handled. */
export async function* pagesFromPosition(
  client: Caller,
  tag: string | undefined,
  options: FollowOptions,
  pagesAfter: (after: Seq) => AsyncIterable<Page>,
): AsyncGenerator<Page> {
  const { position: name, prefix, share = [0, 1], after = 0 } = options;
  const followed = { name, tag, prefix: prefix === "" ? undefined : prefix, share: share.join("/") };
  let { seq: saved } = await positionOf(client, followed, options);
  let savedAt = -Infinity;
  let hasFailed = false;
  let pausedUntil = -Infinity;
  /** The number before an atomic batch that hasn't ended yet. */
  let beforeBatch: bigint | undefined;
  for await (const page of pagesAfter(saved > after ? saved : after)) {
    for (const record of page.records)
      beforeBatch = record.batchContinues ? (beforeBatch ?? record.seq - 1n) : undefined;
    const seq = beforeBatch ?? page.next;
    // Saving is a record too, which mustn't lead to another.
    const hasNews = page.records.some((record) => !record.id.startsWith("$position/"));
    yield page;
    if (seq <= saved || performance.now() < savedAt + (hasNews ? 0 : IDLE_SAVING_MS)) continue;
    if (page.more && performance.now() < pausedUntil) continue;
    const timeoutMs: number | undefined = hasFailed ? BRIEF_MS : options.timeoutMs;
    const saving: ApiOptions = { signal: options.signal, timeoutMs, parameters: { ...followed, seq } };
    const isSaved = (await unlessOutage(client.api("PUT", "/v1/positions", saving))) !== undefined;
    savedAt = isSaved ? performance.now() : -Infinity;
    pausedUntil = hasFailed && !isSaved ? performance.now() + PAUSE_MS : -Infinity;
    hasFailed = !isSaved;
    if (isSaved) saved = seq;
  }
}
