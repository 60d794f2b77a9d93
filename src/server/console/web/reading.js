// Reads that take several calls.
import { covers, get, hasCode } from "./api.js";

const MOST_PAGES = 100;
const MOST_DATA_CHARS = 20_000_000;
// A browser opens six connections to one host.
const WALKS = 6;
export const MOST_HELD_TAGS = 200_000;

/**
 * Up to `count` records, newest first. `next` is the `upto` of older ones, if there may be any.
 * @param {{tag?: string, prefix?: string, upto?: string | number}} query @param {number} count
 * @returns {Promise<{records: LogRecord[], next?: number, isCut?: boolean}>}
 */
export async function newestRecords(query, count) {
  /** @type {LogRecord[]} */
  const records = [];
  let { upto } = query;
  for (let limit = count, pages = 1, size = 0; ; pages++) {
    /** @type {RecordPage} */
    let page;
    try {
      limit = Math.min(limit, count - records.length);
      page = await get("records", { ...query, upto, limit, backward: true });
    } catch (error) {
      if (!hasCode(error, "trimmed")) throw error;
      // A page that reaches a trimmed record fails whole.
      if ((limit >>= 1) === 0) return { records, isCut: true };
      continue;
    }
    records.push(...page.records);
    size += page.records.reduce((sum, { data }) => sum + data.length, 0);
    upto = page.next;
    if (!page.more) return { records };
    if (records.length === count || pages >= MOST_PAGES || size > MOST_DATA_CHARS)
      return { records, next: upto };
  }
}

/**
 * The held tags with the prefix and the suffix that the token may read, by name.
 * @param {Rights} rights @param {string} wanted @param {string} suffix
 */
export async function heldTags(rights, wanted, suffix) {
  const narrower = rights.read.filter((prefix) => prefix.startsWith(wanted));
  /** @type {Map<string, HeldTag>} */
  const found = new Map();
  const { hash } = location;
  const walk = async (/** @type {string} */ prefix, /** @type {string} */ share) => {
    for (let cursor = ""; cursor !== null && found.size < MOST_HELD_TAGS;) {
      if (location.hash !== hash) throw new Error("the page was left");
      const page = await get("held", { prefix, cursor, share });
      for (const held of page.tags) {
        const isHidden = wanted === "" && held.tag.startsWith("$workflows/");
        if (!isHidden && held.tag.endsWith(suffix)) found.set(held.tag, held);
      }
      cursor = page.cursor;
    }
  };
  for (const prefix of covers(rights.read, wanted) || narrower.length === 0 ? [wanted] : narrower)
    await Promise.all(Array.from({ length: WALKS }, (_, index) => walk(prefix, `${index}/${WALKS}`)));
  const { compare } = new Intl.Collator("en", { numeric: true });
  return {
    tags: [...found.values()].sort((a, b) => compare(a.tag, b.tag)),
    isPartial: found.size >= MOST_HELD_TAGS,
  };
}

/**
 * A page of workflows may be short or empty, so this goes on until it has `count`.
 * @param {Query} query
 * @param {number} count
 */
export async function listWorkflows(query, count) {
  /** @type {WorkflowRow[]} */
  const workflows = [];
  for (let { cursor } = query, pages = 1; ; pages++) {
    /** @type {WorkflowPage} */
    const page = await get("workflows", { ...query, cursor, limit: count - workflows.length });
    workflows.push(...page.workflows);
    cursor = page.cursor;
    if (!cursor || workflows.length >= count || pages === MOST_PAGES) return { workflows, cursor };
  }
}
