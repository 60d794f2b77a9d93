// Shows JSON values and records. Anyone may have written them, and they may be of any size or shape.
import { useMemo, useState } from "preact/hooks";
import { bytes, jsonText, sizeOf, textOf, timestamp, valueOf } from "./format.js";
import { html } from "./html.js";
import { Icon, Table } from "./parts.js";
import { linkTo } from "./routing.js";

const FIRST_CHARS = 10_000;
const PREVIEW_CHARS = 200;
const JSON_TOKEN = /("(?:[^"\\]|\\.)*"?:?|[\w.+-]+)/;

/** @param {string} json */
function highlighted(json) {
  return json.split(JSON_TOKEN).map((part, index) => {
    if (index % 2 === 0) return part;
    return html`
      <span class=${part.endsWith(":") ? "name" : part.startsWith('"') ? "string" : "literal"}>${part}</span>
    `;
  });
}

/** @param {{text: string, isJson?: boolean}} props */
export function Code({ text, isJson }) {
  const [isWhole, setWhole] = useState(false);
  const [first, rest] = [text.slice(0, FIRST_CHARS), text.slice(FIRST_CHARS)];
  const more =
    rest &&
    html`
      <button onClick=${() => setWhole(true)}>Show the rest</button>
    `;
  return html`
    <pre tabindex="0">${isJson ? highlighted(first) : first}${isWhole ? rest : more}</pre>
  `;
}

/** @param {{value: unknown}} props */
export const Json = ({ value }) => html`
  <${Code} text=${jsonText(value, 2)} isJson />
`;

/** @param {{record: LogRecord}} props */
export function RecordData({ record }) {
  const value = valueOf(record);
  if (value !== undefined)
    return html`
      <${Json} value=${value} />
    `;
  return html`
    <${Code} text=${textOf(record) ?? `In base64: ${record.data}`} />
  `;
}

/** @param {{tag: string}} props */
export const TagLink = ({ tag }) => html`
  <a class="mono" href=${linkTo("log", { tag })}>${tag}</a>
`;

/**
 * A table's row that opens to show more.
 * @param {{details: () => unknown, children: unknown}} props
 */
export function OpeningRow({ details, children }) {
  const [isOpen, setOpen] = useState(false);
  const toggle = (/** @type {{target: Element}} */ { target }) => target.closest("a") ?? setOpen(!isOpen);
  return html`
    <tr class="opens" onClick=${toggle}>
      <td class="toggle">
        <button aria-expanded=${isOpen} aria-label="Details"><${Icon} name="chevron" /></button>
      </td>
      ${children}
    </tr>
    ${
      isOpen &&
      html`
        <tr class="details">
          <td />
          <td colspan="9"><div class="stack">${details()}</div></td>
        </tr>
      `
    }
  `;
}

/** @param {{record: LogRecord}} props */
function RecordRow({ record }) {
  const preview = useMemo(() => textOf(record)?.slice(0, PREVIEW_CHARS) ?? "(binary)", [record.data]);
  const details = () => html`
    ${
      record.also.length > 0 &&
      html`
        <div class="chips">
          Also tagged
          ${record.also.map(
            (tag) => html`
              <${TagLink} tag=${tag} />
            `,
          )}
        </div>
      `
    }
    <span class="mono muted">${record.id}</span>
    <${RecordData} record=${record} />
  `;
  return html`
    <${OpeningRow} details=${details}>
      <td class="number mono">${record.seq}</td>
      <td class="muted tight">${timestamp(record.time)}</td>
      <td class="short"><${TagLink} tag=${record.tag} /></td>
      <td class="mono short">${record.id}</td>
      <td class="mono muted fills">${preview}</td>
      <td class="number muted">${bytes(sizeOf(record))}</td>
    <//>
  `;
}

/** @param {{records: LogRecord[]}} props */
export const Records = ({ records }) => html`
  <${Table} columns=${["", "#Seq", "Time", "Tag", "Request ID", "Data", "#Size"]}>
    ${records.map(
      (record) => html`
        <${RecordRow} key=${record.seq} record=${record} />
      `,
    )}
  <//>
`;
