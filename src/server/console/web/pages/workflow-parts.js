// What the list of workflows and one workflow's page both show.
import { h } from "preact";
import { Option } from "../action.js";
import { capitalized, relative } from "../format.js";
import { html } from "../html.js";
import { Badge, Field } from "../parts.js";
import { linkTo } from "../routing.js";

/** @type {Record<string, string>} */
export const TONES = {
  running: "blue",
  waiting: "violet",
  retrying: "amber",
  halted: "red",
  completed: "green",
  failed: "red",
  cancelled: "gray",
};

export const hasEnded = (state = "") => ["completed", "failed", "cancelled", "ended"].includes(state);

/** @param {{row: WorkflowRow}} props */
export function StateBadge({ row }) {
  const state = row.halted ? "halted" : row.state;
  return html`
    <${Badge} tone=${TONES[state]}>${capitalized(state)}<//>
  `;
}

/** The filter has commas between its labels, and a backslash before a comma within one. */
export const labelsIn = (filter = "") =>
  [...filter.matchAll(/(?:\\.|[^,\s])(?:\\.|[^,])*/gs)].map(([label]) => label.replace(/\\(.)/gs, "$1"));

/** @param {[string, string][]} labels */
export const spellLabels = (labels) =>
  labels.map((pair) => pair.join("=").replace(/[,\\]|^\s/g, "\\$&")).join(", ");

/** @param {{row: WorkflowRow}} props */
export function Labels({ row }) {
  const chips = Object.entries(row.labels).map(([name, value]) => {
    const labels = spellLabels([[name, value]]);
    return html`
      <a class="chip" href=${linkTo("workflows", { labels, state: hasEnded(row.state) && "ended" })}>
        ${name}=${h("b", null, value)}
      </a>
    `;
  });
  return html`
    <div class="chips">${chips}</div>
  `;
}

/** @param {WorkflowRow} row */
export function awaited({ state, events, children, until, limit }) {
  if (state !== "waiting") return "";
  const things = events.map((event) => `the signal “${event}”`);
  things.push(...children.map((child) => `the child “${child}”`));
  if (limit) things.push(`a place under the limit “${limit}”`);
  if (typeof until === "number")
    things.push(until === 0 ? "its next run" : `a timer, due ${relative(until)}`);
  return `Waits for ${things.join(" or ") || "a child"}`;
}

export const CancelFields = () => html`
  <${Field} label="Reason" name="reason" />
  <${Option} name="stop_steps">Stop steps: also those with no option, and still run the undos<//>
  <${Option} name="force">Force: end at once, and run no undo<//>
`;

export const AbandonOption = () => html`
  <${Option} name="abandon_claims">Go on without the interrupted step. I have checked its effect.<//>
`;
