// What an operator can do to one workflow.
import { Action, JsonField, Option } from "../action.js";
import { covers, post, tail } from "../api.js";
import { html } from "../html.js";
import { Field } from "../parts.js";
import { goTo } from "../routing.js";
import { AbandonOption, CancelFields, hasEnded } from "./workflow-parts.js";

/** @typedef {{workflow: Workflow, onDone: () => void}} Props */

const TOO_LATE = "The workflow had ended already.";

/** @param {Props} props */
function Retry({ workflow: { id, halted }, onDone }) {
  const act = async (/** @type {Query} */ fields) =>
    (await post("workflows/retry", { id, ...fields })).retried ? "Its function is being called." : TOO_LATE;
  return html`
    <${Action} label="Retry" title="Retry ${id}" act=${act} onDone=${onDone}>
      <p>
        Its function is called now, without waiting for the backoff. Steps that have a result don't run again.
      </p>
      ${
        halted &&
        html`
          <${AbandonOption} />
        `
      }
    <//>
  `;
}

/** @param {Props} props */
function Signal({ workflow: { id, events }, onDone }) {
  /** @param {Record<string, string>} fields @param {string} key */
  const act = async ({ event, value }, key) => {
    await post("workflows/signal", { id, event }, { body: value.trim() || "null", id: key });
    return "The signal is sent.";
  };
  return html`
    <${Action} label="Send signal" title="Signal ${id}" act=${act} onDone=${onDone}>
      <${Field} label="Event" name="event" value=${events[0]} required />
      <${JsonField} label="Value" name="value" />
    <//>
  `;
}

/** @param {Props} props */
function CloseSignals({ workflow: { id }, onDone }) {
  const act = async () =>
    (await post("workflows/close-signals", { id, upto: await tail() })).closed
      ? "Its signals are closed."
      : TOO_LATE;
  return html`
    <${Action}
      label="Close signals"
      title="Close the signals of ${id}"
      look="danger"
      act=${act}
      onDone=${onDone}
    >
      <p>It refuses every further signal, and still gets those that it has. This can't be taken back.</p>
    <//>
  `;
}

/** @param {Props} props */
function Cancel({ workflow: { id }, onDone }) {
  const act = async (/** @type {Query} */ fields) =>
    (await post("workflows/cancel", { id, ...fields, upto: await tail() })).cancelled
      ? "The cancel is recorded."
      : TOO_LATE;
  return html`
    <${Action} label="Cancel workflow" title="Cancel ${id}" look="danger" act=${act} onDone=${onDone}>
      <p>It is woken to undo its steps and end. A cancel can't be taken back.</p>
      <${CancelFields} />
    <//>
  `;
}

/** @param {Props} props */
function Restart({ workflow: { id } }) {
  const act = async (/** @type {Query} */ fields) => {
    const copy = await post("workflows/restart", { id, ...fields });
    goTo("workflow", { id: copy.id });
    return `It goes on as ${copy.id}.`;
  };
  return html`
    <${Action} label="Restart" title="Restart ${id}" act=${act}>
      <p>A new workflow takes over its history up to a step, and goes on from there.</p>
      <${Field}
        label="From step"
        name="from_step"
        placeholder="The first that was undone, or else the one that failed"
      />
      <${Field} label="New ID" name="new_id" placeholder="This one with a number after it" />
      <${Option} name="force">Force: restart even if that may repeat an effect<//>
    <//>
  `;
}

/** @param {Props & {rights: Rights}} props */
export function WorkflowActions({ rights, ...props }) {
  const { id, state } = props.workflow;
  // Also after a restart, which may have been interrupted. A repeat leads to the same copy.
  if (state === "failed" && covers(rights.append, id))
    return html`
      <${Restart} ...${props} />
    `;
  if (hasEnded(state)) return null;
  const mayManage = covers(rights.append, id) && state !== "unstarted";
  return html`
    ${
      mayManage &&
      html`
        <${Retry} ...${props} />
      `
    }
    ${
      covers([...rights.append, ...rights.signal], id) &&
      html`
        <${Signal} ...${props} />
      `
    }
    ${
      mayManage &&
      html`
        <${CloseSignals} ...${props} />
        <${Cancel} ...${props} />
      `
    }
  `;
}
