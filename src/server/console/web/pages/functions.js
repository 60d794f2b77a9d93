// The functions that the cluster calls for workflows, and the limits of their steps.
import { get } from "../api.js";
import { capitalized, duration, number } from "../format.js";
import { html } from "../html.js";
import { LIVE_MS, useLoad } from "../loading.js";
import { Badge, Empty, Header, Loaded, Table } from "../parts.js";
import { linkTo } from "../routing.js";

/** @type {Record<string, string>} */
const TONES = { configured: "green", registered: "green", paused: "amber", removed: "red" };

/** @param {WorkflowFunction} props */
const Row = ({ prefix, url, concurrency, call_timeout, state, version, share, workflows }) => html`
  <tr>
    <td><${Badge} tone=${TONES[state]}>${capitalized(state)}<//></td>
    <td class="short"><a class="mono" href=${linkTo("workflows", { prefix, version })}>${prefix}*</a></td>
    <td class="mono">${version}</td>
    <td class="number">${share !== null && `${share}%`}</td>
    <td class="number">${workflows !== null && number(workflows)}</td>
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
    <${Table}
      columns=${["State", "Workflows", "Version", "#New workflows", "#Unfinished", "URL", "#Concurrency", "#Timeout"]}
    >
      ${functions.map(Row)}
    <//>
  `;
}

/** @param {Limit} props */
const LimitRow = ({ prefix, name, concurrency, per_second }) => html`
  <tr>
    <td class="short"><strong>${name}</strong></td>
    <td class="mono fills">${prefix}*</td>
    <td class="number">${concurrency ?? "Any"}</td>
    <td class="number">${per_second ?? "Any"}</td>
  </tr>
`;

/** @param {{limits: Limit[]}} answer */
const showLimits = ({ limits }) =>
  limits.length > 0 &&
  html`
    <${Table} columns=${["Limit", "Workflows", "#Steps at once", "#Steps a second"]}>
      ${limits.map(LimitRow)}
    <//>
  `;

export function FunctionsPage() {
  const limits = useLoad(() => get("limits"), 5 * LIVE_MS);
  const list = useLoad(() => get("functions"), 5 * LIVE_MS);
  return html`
    <${Header}
      title="Functions"
      about="A workflow is run by the function with the longest prefix of its ID."
    />
    <${Loaded} from=${list}>${show}<//>
    <${Loaded} from=${limits}>${showLimits}<//>
  `;
}
