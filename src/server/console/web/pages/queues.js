// Queues, with their backlogs.
import { get } from "../api.js";
import { duration, number } from "../format.js";
import { html } from "../html.js";
import { LIVE_MS, useLoad } from "../loading.js";
import { Badge, Empty, Header } from "../parts.js";
import { linkTo } from "../routing.js";
import { HeldList } from "./held.js";

const ITEMS = "/$items";
const DEAD = "/$dead";
const COLUMNS = ["Queue", "#Jobs", "#Leased", "#Delayed", "#Oldest due for", "#Dead letters"];

/** @typedef {{name: string}} Queue */

/** @param {HeldTag[]} tags @returns {Queue[]} */
function queuesAmong(tags) {
  return tags
    .map(({ tag }) => ({ name: tag.slice(0, -ITEMS.length) }))
    .filter(({ name }) => !name.endsWith(DEAD));
}

/** @param {Queue} props */
function Row({ name }) {
  /** @type {() => Promise<QueueSize & {dead: number}>} */
  const load = async () => ({
    ...(await get("queues", { name })),
    dead: (await get("queues", { name: name + DEAD })).depth,
  });
  const { data: size, error } = useLoad(load, 2 * LIVE_MS);
  const figures = size
    ? [
        number(size.depth),
        number(size.leased),
        number(size.delayed),
        size.oldest_age_ms > 0 ? duration(size.oldest_age_ms) : "–",
        size.dead > 0
          ? html`
              <a href=${linkTo("log", { tag: name + DEAD + ITEMS })}>
                <${Badge} tone="red">${number(size.dead)}<//>
              </a>
            `
          : "0",
      ]
    : COLUMNS.slice(1).fill("…");
  return html`
    <tr>
      <td class="fills"><a class="mono" href=${linkTo("log", { tag: name + ITEMS })}>${name}</a></td>
      ${
        error instanceof Error
          ? html`
              <td class="toned red" colspan="5">${error.message}</td>
            `
          : figures.map(
              (figure) => html`
                <td class="number">${figure}</td>
              `,
            )
      }
    </tr>
  `;
}

/** @param {PageProps} props */
export const QueuesPage = (props) => html`
  <${Header}
    title="Queues"
    about="Each queue's backlog, live. Its name leads to the jobs that were put, newest first."
  />
  <${HeldList}
    ...${props}
    page="queues"
    suffix=${ITEMS}
    columns=${COLUMNS}
    select=${queuesAmong}
    row=${(/** @type {Queue} */ queue) => html`
      <${Row} ...${queue} />
    `}
  >
    <${Empty} title="No queues">A queue appears when its first job is put.<//>
  <//>
`;
