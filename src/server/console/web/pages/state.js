// The held tags as a tree, with the value of each key, lock and position.
import { get } from "../api.js";
import { bytes, jsonText, plural } from "../format.js";
import { html } from "../html.js";
import { LIVE_MS, useLoad } from "../loading.js";
import { Ago, Badge, Empty, Header, Icon } from "../parts.js";
import { newestRecords } from "../reading.js";
import { linkTo } from "../routing.js";
import { Json, OpeningRow } from "../values.js";
import { HeldList } from "./held.js";

const COLUMNS = ["", "Name", "Kind", "Value", "#Changed", "#Size"];
// A value may be followed by a transaction's mark, or by a few writers' claims.
const TELLING_RECORDS = 3;

/** @typedef {{name: string, isFolder: boolean, tags: HeldTag[]}} Entry */
/** @typedef {{summary?: string, value?: unknown, link?: string}} Description */
/** @typedef {(name: string) => Promise<Description>} Describe */

/**
 * By the request IDs that give them away.
 * @type {{ids: RegExp, kind: string, tone: string, describe: Describe}[]}
 */
const KINDS = [
  {
    ids: /^\$state\//,
    kind: "Key",
    tone: "green",
    async describe(key) {
      const [{ version, state }] = (await get("state", { key })).states;
      return { summary: version === 0 ? "No state" : jsonText(state), value: { version, state } };
    },
  },
  {
    ids: /^\$lock\//,
    kind: "Lock",
    tone: "amber",
    async describe(name) {
      const value = await get("locks", { name });
      const holder = value.fence === null ? "Free" : `Held with fence ${value.fence}`;
      return { value, summary: `${holder}, ${value.waiting} waiting` };
    },
  },
  {
    ids: /^\$position\//,
    kind: "Position",
    tone: "teal",
    async describe(name) {
      const value = await get("positions", { name });
      const lag = value.trimmed ? "overtaken by a trim" : `${plural(value.lag, "record")} behind`;
      return { value, summary: `At ${value.seq}, ${lag}` };
    },
  },
  {
    ids: /^\$queue\//,
    kind: "Queue",
    tone: "violet",
    async describe(name) {
      const value = await get("queues", { name });
      return { value, summary: plural(value.depth, "job"), link: linkTo("queues", { prefix: name }) };
    },
  },
  {
    ids: /^(\d+\/)?(input$|checkpoint$|(workflow|signal|step|call|called)\/)/,
    kind: "Workflow",
    tone: "blue",
    describe: async (id) => ({ link: linkTo("workflow", { id }) }),
  },
];

/** @param {string} tag */
async function examine(tag) {
  const { records } = await newestRecords({ tag }, TELLING_RECORDS);
  const {
    kind = "Tag",
    tone = "gray",
    describe,
  } = KINDS.find(({ ids }) => records.some((it) => it.tag === tag && ids.test(it.id))) ?? {};
  return { kind, tone, changed: records[0]?.time, ...(await describe?.(tag)) };
}

/**
 * Tags that go on past their next slash are gathered in folders.
 * @param {string} prefix
 * @param {HeldTag[]} tags
 * @returns {Entry[]}
 */
function entriesOf(prefix, tags) {
  const folders = Map.groupBy(tags, ({ tag }) => tag.slice(0, tag.indexOf("/", prefix.length) + 1));
  const leaves = (folders.get("") ?? []).map((held) => ({ name: held.tag, isFolder: false, tags: [held] }));
  folders.delete("");
  return [...[...folders].map(([name, tags]) => ({ name, isFolder: true, tags })), ...leaves];
}

/** @param {{tags: HeldTag[]}} props */
const Size = ({ tags }) => html`
  <td class="number muted">${bytes(tags.reduce((sum, held) => sum + held.bytes, 0))}</td>
`;

/** @param {Entry} props */
const Folder = ({ name, tags }) => html`
  <tr>
    <td class="toggle muted"><${Icon} name="folder" /></td>
    <td class="short"><a class="mono" href=${linkTo("state", { prefix: name })}>${name}</a></td>
    <td class="muted tight">${plural(tags.length, "tag")}</td>
    <td class="fills" />
    <td />
    <${Size} tags=${tags} />
  </tr>
`;

/** @param {Entry} props */
function Leaf({ name, tags }) {
  const { data, error } = useLoad(() => examine(name), 2 * LIVE_MS);
  const records = linkTo("log", { tag: name });
  const details = () => html`
    ${
      data?.value !== undefined &&
      html`
        <${Json} value=${data.value} />
      `
    }
    <a href=${records}>Its records</a>
  `;
  return html`
    <${OpeningRow} details=${details}>
      <td class="short"><a class="mono" title=${name} href=${data?.link ?? records}>${name}</a></td>
      <td>
        ${
          data &&
          html`
            <${Badge} tone=${data.tone}>${data.kind}<//>
          `
        }
      </td>
      <td class="fills ${error ? "toned red" : "mono"}">
        ${error instanceof Error ? error.message : data?.summary?.slice(0, 200)}
      </td>
      <td class="number muted">
        <${Ago} at=${data?.changed} />
      </td>
      <${Size} tags=${tags} />
    <//>
  `;
}

/** @param {PageProps} props */
export function StatePage(props) {
  const prefix = props.query.prefix ?? "";
  const crumbs = [...prefix.matchAll(/[^/]*\//g)].map(
    ({ 0: part, index }) => html`
      <a href=${linkTo("state", { prefix: prefix.slice(0, index) + part })}>${part}</a>
    `,
  );
  const path = html`
    <span class="crumbs">
      <a href=${linkTo("state")}>All</a>
      ${crumbs}
    </span>
  `;
  return html`
    <${Header}
      title="State"
      about=${prefix ? path : "Keys, locks, saved positions and every other tag that is held."}
    />
    <${HeldList}
      ...${props}
      page="state"
      columns=${COLUMNS}
      select=${entriesOf.bind(null, prefix)}
      row=${(/** @type {Entry} */ entry) => html`
        <${entry.isFolder ? Folder : Leaf} ...${entry} />
      `}
    >
      <${Empty} title="Nothing is held here">A key appears with its first operation.<//>
    <//>
  `;
}
