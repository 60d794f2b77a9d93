// A button that changes something. It always asks first, so following a link never does.
import { useLayoutEffect, useRef, useState } from "preact/hooks";
import { newId } from "./api.js";
import { html } from "./html.js";
import { Failure, onFields } from "./parts.js";

/**
 * `act` gets the form's fields, and an ID that stays the same if the user tries again.
 * It returns what to report.
 * @typedef {object} ActionProps
 * @property {string} label
 * @property {string} title
 * @property {string} [verb] For the button that confirms, if not the label.
 * @property {string} [look]
 * @property {(fields: Record<string, string>, id: string) => Promise<string>} act
 * @property {() => void} [onDone]
 * @property {import("preact").ComponentChildren} children
 */

/** @param {string} message */
function report(message) {
  const toast = Object.assign(document.createElement("output"), { className: "toast", textContent: message });
  toast.onanimationend = () => toast.remove();
  document.querySelector(".toast")?.remove();
  document.body.append(toast);
}

/** @param {ActionProps & {onClose: () => void}} props */
function Dialog({ label, title, verb = label, look, act, onDone, onClose, children }) {
  const dialog = useRef(/** @type {HTMLDialogElement | null} */ (null));
  const [id] = useState(newId);
  const [{ isBusy, error }, setState] = useState(/** @type {{isBusy?: boolean, error?: unknown}} */ ({}));
  useLayoutEffect(() => dialog.current?.showModal(), []);
  const submit = onFields(async (fields) => {
    setState({ isBusy: true });
    try {
      report(await act(fields, id));
      onClose();
      onDone?.();
    } catch (error) {
      setState({ error });
    }
  });
  return html`
    <dialog ref=${dialog} onClose=${onClose} closedby=${isBusy ? "none" : "closerequest"} aria-label=${title}>
      <form class="stack" onSubmit=${submit}>
        <h2>${title}</h2>
        ${children}
        <${Failure} error=${error} />
        <div class="buttons">
          <button type="button" disabled=${isBusy} onClick=${onClose}>Close</button>
          <button class="primary ${look}" disabled=${isBusy}>${verb}</button>
        </div>
      </form>
    </dialog>
  `;
}

/**
 * The dialog keeps what it was opened with, though the page behind it is live.
 * @param {ActionProps} props
 */
export function Action(props) {
  const [opened, setOpened] = useState(/** @type {ActionProps | null} */ (null));
  return html`
    <button class=${props.look} onClick=${() => setOpened(props)}>${props.label}</button>
    ${
      opened &&
      html`
        <${Dialog} ...${opened} onClose=${() => setOpened(null)} />
      `
    }
  `;
}

/** @param {{label: string, name: string, value?: string}} props */
export const JsonField = ({ label, name, value }) => html`
  <label>
    ${label}
    <textarea
      name=${name}
      defaultValue=${value}
      rows="5"
      spellcheck=${false}
      placeholder='JSON, such as "cleared" or {"price": 10}'
    />
  </label>
`;

/** @param {{name: string, children: string}} props */
export const Option = ({ name, children }) => html`
  <label class="option">
    <input type="checkbox" name=${name} value="true" />
    ${children}
  </label>
`;
