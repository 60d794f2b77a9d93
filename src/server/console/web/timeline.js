import { duration, timestamp } from "./format.js";
import { html } from "./html.js";
import { Table } from "./parts.js";
import { linkTo } from "./routing.js";
import { OpeningRow, RecordData } from "./values.js";

/** @typedef {import("./history.js").Span} Span */

/**
 * Where each time lies on the axis, in percent. A wait of days would leave no room for steps of milliseconds,
 * so the gap between two events counts by its logarithm.
 * @param {number[]} times
 */
function axisOf(times) {
  const sorted = [...new Set(times)].sort((a, b) => a - b);
  let length = 0;
  const places = new Map(
    sorted.map((time, i) => [time, (length += Math.log1p((time - (sorted[i - 1] ?? time)) / 20))]),
  );
  return (/** @type {number} */ time) => (100 * (places.get(time) ?? 0)) / (length || 1);
}

/** @param {LogRecord} record */
const recordOf = (record) => html`
  <div>
    <p class="muted">
      <span class="mono">${record.id}</span>
      · record ${record.seq} · ${timestamp(record.time)}
    </p>
    <${RecordData} record=${record} />
  </div>
`;

/** @param {{spans: Span[]}} props */
export function Timeline({ spans }) {
  const now = spans.reduce((latest, span) => Math.max(latest, span.ended ?? span.began), Date.now());
  const place = axisOf(spans.flatMap(({ began, ended = now }) => [began, ended]));
  const rows = spans.map(({ kind, name, tone, note, began, ended, records }) => {
    const [left, right] = [place(began), place(ended ?? now)];
    const title = /^(Child|Restart)/.test(kind)
      ? html`
          <a href=${linkTo("workflow", { id: name })}>${name}</a>
        `
      : name;
    return html`
      <${OpeningRow} key=${records[0].seq} details=${() => records.map(recordOf)}>
        <td class="short">
          <span class=${name && "muted"}>${kind}</span>
          <strong>${title}</strong>
        </td>
        <td class="track">
          <div>
            <span
              class="bar ${tone} ${ended ? "" : "open"}"
              style=${{ left: `${left}%`, width: `${right - left}%` }}
            />
          </div>
        </td>
        <td class="number muted">${ended !== began && duration((ended ?? now) - began)}</td>
        <td class="muted tight" title=${timestamp(began)}>
          ${timestamp(began).slice(now - began < 86_400_000 ? 11 : 0, -4)}
        </td>
        <td class="mono fills ${["red", "amber"].includes(tone) ? `toned ${tone}` : "muted"}" title=${note}>
          ${note}
        </td>
      <//>
    `;
  });
  return html`
    <${Table} columns=${["", "Event", "Timeline (long gaps shortened)", "#Took", "Began", "Value"]}>
      ${rows}
    <//>
  `;
}
