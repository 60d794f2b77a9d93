// The newest records of a tag, of a prefix, or of the whole log.
import { useState } from "preact/hooks";
import { plural } from "../format.js";
import { html } from "../html.js";
import { LIVE_MS, useLoad } from "../loading.js";
import { Empty, Field, Filters, Header, Loaded, Pager } from "../parts.js";
import { newestRecords } from "../reading.js";
import { Records } from "../values.js";

const PAGE_RECORDS = 50;

/** @param {PageProps} props */
export function LogPage({ query, rights }) {
  const { tag, upto } = query;
  const prefix = tag ? undefined : (query.prefix ?? rights.read.toSorted()[0]);
  const [isLive, setLive] = useState(false);
  const page = useLoad(
    () => newestRecords({ tag, prefix, upto }, PAGE_RECORDS),
    isLive ? LIVE_MS : undefined,
  );
  const show = (/** @type {NonNullable<typeof page.data>} */ { records, next, isCut }) => html`
    ${
      records.length > 0
        ? html`
            <${Records} records=${records} />
          `
        : html`
            <${Empty} title=${next ? "No records in this part of the log" : "No records"} />
          `
    }
    <${Pager} page="log" query=${query} name="upto" next=${next}>
      ${plural(records.length, "record")}, newest first. ${isCut && "The one before is trimmed or erased."}
    <//>
  `;
  return html`
    <${Header} title="Log" about="The records of one tag, of all tags with a prefix, or of the whole log.">
      ${
        !upto &&
        html`
          <button aria-pressed=${isLive} onClick=${() => setLive(!isLive)}>
            <span class="dot ${isLive ? "green" : "gray"}" />
            Follow
          </button>
        `
      }
    <//>
    <${Filters} page="log">
      <${Field} label="Tag" name="tag" value=${tag} placeholder="shipment/42" />
      <${Field} label="Or tags that begin with" name="prefix" value=${prefix} placeholder="shipment/" />
      <${Field}
        label="Up to sequence number"
        name="upto"
        value=${upto}
        inputmode="numeric"
        placeholder="The tail"
      />
    <//>
    <${Loaded} from=${page}>${show}<//>
  `;
}
