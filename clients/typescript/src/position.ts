// A follower's saved position.
import type { Client } from "./client.js";
import { unlessOutage } from "./paging.js";
import type { ApiOptions, CallOptions, FollowOptions, Page, Position, Seq } from "./values.js";

/** A follower that finds nothing must still save now and then, or the retention would pass its position. */
const IDLE_SAVING_MS = 60_000;

export async function positionOf(
  client: Client,
  parameters: ApiOptions["parameters"],
  options: CallOptions,
): Promise<Position> {
  const answer = await client.api("GET", "/v1/positions", { ...options, parameters });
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
  client: Client,
  tag: string | undefined,
  options: FollowOptions,
  pagesAfter: (after: Seq) => AsyncIterable<Page>,
): AsyncGenerator<Page> {
  const { position: name, prefix, share = [0, 1], after = 0 } = options;
  const followed = { name, tag, prefix: prefix === "" ? undefined : prefix, share: share.join("/") };
  const { seq } = await positionOf(client, followed, options);
  let savedAt = performance.now();
  for await (const page of pagesAfter(seq > after ? seq : after)) {
    yield page;
    // Saving is a record too, which mustn't lead to another.
    const hasNews = page.records.some((record) => !record.id.startsWith("$position/"));
    if (!hasNews && performance.now() < savedAt + IDLE_SAVING_MS) continue;
    const saving = { ...options, parameters: { ...followed, seq: page.next } };
    while ((await unlessOutage(client.api("PUT", "/v1/positions", saving))) === undefined);
    savedAt = performance.now();
  }
}
