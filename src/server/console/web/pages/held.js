// What the pages for queues and for state share: both list held tags.
import { number } from "../format.js";
import { html } from "../html.js";
import { useLoad } from "../loading.js";
import { Field, Filters, Loaded, Notice, Pager, Table } from "../parts.js";
import { heldTags, MOST_HELD_TAGS } from "../reading.js";

const PAGE_ROWS = 25;

/** @type {{key: string, held: Awaited<ReturnType<typeof heldTags>>} | undefined} */
let lastWalk;

/**
 * Listing costs storage a walk over all its held tags, so only the first page does it, and only once.
 * The children show if there is no row.
 * @template T
 * @param {PageProps & {page: string, suffix?: string, columns: string[], select: (tags: HeldTag[]) => T[],
 *   row: (item: T) => unknown, children: unknown}} props
 */
export function HeldList({ page, query, rights, suffix = "", columns, select, row, children }) {
  const list = useLoad(async () => {
    const key = JSON.stringify([rights.read, query.prefix, suffix]);
    if (!query.from || lastWalk?.key !== key)
      lastWalk = { key, held: await heldTags(rights, query.prefix ?? "", suffix) };
    const { tags, isPartial } = lastWalk.held;
    return { items: select(tags), isPartial };
  });
  const from = Math.max(0, parseInt(query.from ?? "") || 0);
  const show = (/** @type {{items: T[], isPartial: boolean}} */ { items, isPartial }) => {
    const to = Math.min(from + PAGE_ROWS, items.length);
    return html`
      ${
        isPartial &&
        html`
          <${Notice} tone="amber" title="This covers only ${number(MOST_HELD_TAGS)} tags">
            Give a longer prefix to see all that have it.
          <//>
        `
      }
      ${
        from >= to
          ? children
          : html`
              <${Table} columns=${columns}>${items.slice(from, to).map(row)}<//>
              <${Pager} page=${page} query=${query} name="from" next=${to < items.length && to}>
                ${from + 1} to ${to} of ${number(items.length)}
              <//>
            `
      }
    `;
  };
  return html`
    <${Filters} page=${page}><${Field} label="Name begins with" name="prefix" value=${query.prefix} /><//>
    <${Loaded} from=${list}>${show}<//>
  `;
}
