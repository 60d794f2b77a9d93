// One workflow: why it stands where it does, its history, and what can be done about it.
import { useRef, useState } from "preact/hooks";
import { get } from "../api.js";
import { duration, plural, timestamp } from "../format.js";
import { spansOf } from "../history.js";
import { html } from "../html.js";
import { LIVE_MS, useLoad } from "../loading.js";
import { Ago, Header, Loaded, Notice } from "../parts.js";
import { newestRecords } from "../reading.js";
import { lastVisitTo, linkTo } from "../routing.js";
import { Timeline } from "../timeline.js";
import { Code, Json, Records } from "../values.js";
import { WorkflowActions } from "./workflow-actions.js";
import { awaited, hasEnded, Labels, StateBadge, TONES } from "./workflow-parts.js";

const FIRST_RECORDS = 500;

/**
 * @typedef {import("../history.js").Span} Span
 * @typedef {Awaited<ReturnType<typeof newestRecords>> & {spans: Span[], version: string}} History
 * @typedef {{workflow: Workflow, history: History}} Shown
 */

/**
 * The history is read again only if it has changed.
 * @param {string} id
 * @param {number} count
 * @param {History} [known]
 * @returns {Promise<Shown>}
 */
async function load(id, count, known) {
  const workflow = await get("workflows/show", { id });
  const { record } = await get("records/latest", { tag: id });
  const version = `${record?.seq} ${record?.time} ${count}`;
  if (known?.version === version) return { workflow, history: known };
  const read = await newestRecords({ tag: id }, count);
  read.records.reverse();
  return { workflow, history: { ...read, spans: spansOf(id, read.records), version } };
}

/** @param {Workflow} workflow */
function explain({ state, step, halted }) {
  const at = step === null ? "" : ` at the step “${step}”`;
  if (halted)
    return [
      `It has halted${at}`,
      "A run died inside a step that the deployed code no longer reaches. " +
        "Deploy code that reaches it, or check its effect and retry without it.",
    ];
  if (state === "cancelled") return ["It was cancelled"];
  if (state === "failed") return [`It has failed${at}`];
  return [
    `Its last run failed${at}`,
    "The cluster keeps calling it. Once you have fixed the cause, Retry calls it at once.",
  ];
}

/** @param {{workflow: Workflow}} props */
function Diagnosis({ workflow }) {
  const { state, error, unserved, cancelled, pending_steps, steps_after_cancel, untaken_count } = workflow;
  const [title, advice] = explain(workflow);
  const notices = [
    [
      unserved,
      "red",
      "No function serves this ID",
      "It goes on once a function is registered for a prefix of its ID.",
    ],
    [
      error !== null,
      hasEnded(state) ? TONES[state] : "amber",
      title,
      html`
        ${advice}
        <${Code} text=${error} />
      `,
    ],
    [state === "waiting", "violet", awaited(workflow)],
    [state === "unstarted", "gray", "This tag has records, but no workflow has started with its ID"],
    [
      cancelled && !hasEnded(state),
      "gray",
      workflow.stop_steps
        ? "It has been asked to cancel, and to stop its steps"
        : "It has been asked to cancel",
      pending_steps.length > 0 && `The cancel waits for: ${pending_steps.join(", ")}`,
    ],
    [workflow.signals_closed && !hasEnded(state), "gray", "It refuses further signals"],
    [
      steps_after_cancel.length > 0,
      "gray",
      "Steps were called after the cancel",
      steps_after_cancel.join(", "),
    ],
    [untaken_count > 0, "amber", `It ended without taking ${plural(untaken_count, "signal")}`],
  ];
  return notices.map(
    ([applies, tone, title, more]) =>
      applies &&
      html`
        <${Notice} tone=${tone} title=${title}>${more}<//>
      `,
  );
}

/** @param {string | null} [id] */
const linkToWorkflow = (id) =>
  id &&
  html`
    <a class="mono" href=${linkTo("workflow", { id })}>${id}</a>
  `;

/** @param {Shown} props */
function Facts({ workflow, history }) {
  const own = (/** @type {string} */ id) =>
    history.records.find((it) => it.tag === workflow.id && it.id === id);
  const [began, parent] = [own("input")?.time, own("workflow/start")?.also[0]];
  const isOver = hasEnded(workflow.state);
  const facts = [
    ["Started", began && timestamp(began).slice(0, -4)],
    [
      isOver ? "Ended" : "Last activity",
      workflow.active &&
        html`
          <${Ago} at=${workflow.active} />
        `,
    ],
    ["Duration", began && duration((isOver ? workflow.active : Date.now()) - began)],
    ["Parent", linkToWorkflow(parent)],
    ["Restarted as", linkToWorkflow(workflow.restarted_as)],
    ["Version", workflow.version],
    ["Fair key", workflow.fair_key],
    [
      "Labels",
      Object.keys(workflow.labels).length &&
        html`
          <${Labels} row=${workflow} />
        `,
    ],
  ].filter(([, value]) => value);
  return html`
    <dl class="facts">
      ${facts.map(
        ([name, value]) => html`
          <div>
            <dt>${name}</dt>
            <dd>${value}</dd>
          </div>
        `,
      )}
    </dl>
  `;
}

/** @param {{history: History, onMore: () => void}} props */
function HistoryView({ history: { records, spans, next, isCut }, onMore }) {
  const [showsRecords, setShowsRecords] = useState(false);
  return html`
    <nav class="tabs" aria-label="View">
      <button aria-current=${!showsRecords} onClick=${() => setShowsRecords(false)}>Timeline</button>
      <button aria-current=${showsRecords} onClick=${() => setShowsRecords(true)}>
        Records
        <span class="chip">${records.length}</span>
      </button>
    </nav>
    ${
      isCut &&
      html`
        <p class="muted">Earlier records are trimmed or erased.</p>
      `
    }
    ${
      next !== undefined &&
      html`
        <div><button onClick=${onMore}>Load earlier records</button></div>
      `
    }
    ${
      showsRecords
        ? html`
            <${Records} records=${records} />
          `
        : html`
            <${Timeline} spans=${spans} />
          `
    }
  `;
}

/** @param {PageProps} props */
export function WorkflowPage({ query: { id = "" }, rights }) {
  const count = useRef(FIRST_RECORDS);
  const shown = useLoad(
    (/** @type {Shown | undefined} */ last) => load(id, count.current, last?.history),
    LIVE_MS,
  );
  const onMore = () => ((count.current *= 2), shown.reload());
  const show = (/** @type {Shown} */ { workflow, history }) => html`
    <${Facts} workflow=${workflow} history=${history} />
    <${Diagnosis} workflow=${workflow} />
    <${HistoryView} history=${history} onMore=${onMore} />
    <div class="columns">
      <section class="card padded">
        <h2>Input</h2>
        <${Json} value=${workflow.input} />
      </section>
      ${
        workflow.state === "completed" &&
        html`
          <section class="card padded">
            <h2>Result</h2>
            <${Json} value=${workflow.result} />
          </section>
        `
      }
    </div>
  `;
  const workflow = shown.data?.workflow;
  return html`
    <a class="back" href=${lastVisitTo("workflows")}>← Workflows</a>
    <${Header}
      title=${html`
        <bdi>${id}</bdi>
        ${
          workflow &&
          html`
            <${StateBadge} row=${workflow} />
          `
        }
      `}
    >
      ${
        workflow &&
        html`
          <${WorkflowActions} workflow=${workflow} rights=${rights} onDone=${shown.reload} />
        `
      }
    <//>
    <${Loaded} from=${shown}>${show}<//>
  `;
}
