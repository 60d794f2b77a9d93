// The functions that the cluster calls for workflows.
import { get } from "../api.js";
import { capitalized, duration, number } from "../format.js";
import { html } from "../html.js";
import { LIVE_MS, useLoad } from "../loading.js";
import { Badge, Empty, Header, Loaded, Table } from "../parts.js";
import { linkTo } from "../routing.js";

/** @type {Record<string, string>} */
const TONES = { configured: "green", registered: "green", paused: "amber" };

/** @param {WorkflowFunction} props */
const Row = ({ prefix, url, concurrency, call_timeout, state }) => html`
  <tr>
    <td><${Badge} tone=${TONES[state]}>${capitalized(state)}<//></td>
    <td class="short"><a class="mono" href=${linkTo("workflows", { prefix })}>${prefix}*</a></td>
    <td class="mono fills" title=${url}>${url}</td>
    <td class="number">${number(concurrency)}</td>
    <td class="number">${duration(1000 * call_timeout)}</td>
  </tr>
`;

/** @param {{functions: WorkflowFunction[]}} answer */
function show({ functions }) {
  if (functions.length === 0)
    return html`
      <${Empty} title="No functions">
        Add one with
        <code>metalog functions</code>
      <//>
    `;
  return html`
    <${Table} columns=${["State", "Workflows", "URL", "#Concurrency", "#Timeout"]}>${functions.map(Row)}<//>
  `;
}

export function FunctionsPage() {
  const list = useLoad(() => get("functions"), 5 * LIVE_MS);
  return html`
    <${Header}
      title="Functions"
      about="A workflow is run by the function with the longest prefix of its ID."
    />
    <${Loaded} from=${list}>${show}<//>
  `;
}
