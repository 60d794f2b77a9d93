// Small components that several pages use.
import { ApiError } from "./api.js";
import { capitalized, relative, timestamp } from "./format.js";
import { html } from "./html.js";
import { goTo, linkTo } from "./routing.js";

/** @typedef {import("preact").ComponentChildren} Children */

const ICONS = {
  workflows: "M4 6h8M8 12h9M13 18h7",
  schedules: "M12 3a9 9 0 1 0 .01 0M12 7v5l3 2",
  functions: "M13 3 5 14h6l-1 7 9-12h-6z",
  queues: "M4 13l3-8h10l3 8v6H4zM4 13h5l1 2h4l1-2h5",
  state: "M5 6c0-4 14-4 14 0s-14 4-14 0v12c0 4 14 4 14 0V6M5 12c0 4 14 4 14 0",
  log: "M9 6h11M9 12h11M9 18h11M4 6h1M4 12h1M4 18h1",
  cluster: "M3 12h4l3-7 4 14 3-7h4",
  folder: "M3 6h6l2 2h10v11H3z",
  search: "M10.5 4a6.5 6.5 0 1 0 .01 0M15.5 15.5 20 20",
  chevron: "m10 7 5 5-5 5",
  alert: "M12 3a9 9 0 1 0 .01 0M12 8v5M12 16v.01",
};

/** @param {{name: keyof typeof ICONS}} props */
export const Icon = ({ name }) => html`
  <svg class="icon" viewBox="0 0 24 24" aria-hidden="true"><path d=${ICONS[name]} /></svg>
`;

/** @param {{tone?: string, children: Children}} props */
export const Badge = ({ tone = "", children }) => html`
  <span class="badge ${tone}">${children}</span>
`;

/** @param {{at?: number | null}} props */
export const Ago = ({ at }) =>
  at &&
  html`
    <time title=${timestamp(at)}>${relative(at)}</time>
  `;

/** @param {{title: Children, about?: Children, children?: Children}} props */
export const Header = ({ title, about, children }) => html`
  <header>
    <div>
      <h1>${title}</h1>
      ${
        about &&
        html`
          <p class="muted">${about}</p>
        `
      }
    </div>
    <div class="buttons">${children}</div>
  </header>
`;

/** @param {{tone: string, title: string, children?: Children}} props */
export const Notice = ({ tone, title, children }) => html`
  <div class="notice ${tone}" role="alert">
    <${Icon} name="alert" />
    <div>
      <strong>${title}</strong>
      ${children}
    </div>
  </div>
`;

/** @param {{error: unknown}} props */
export function Failure({ error }) {
  if (!(error instanceof Error)) return null;
  const doubt =
    error instanceof ApiError &&
    error.isInDoubt &&
    "It may or may not have taken effect. Trying again is safe.";
  return html`
    <${Notice} tone="red" title=${capitalized(error.message)}>${doubt}<//>
  `;
}

/**
 * The state of a `useLoad`: its failure, and what the child function makes of its data.
 * @template T @param {{from: {data?: T, error?: unknown}, children: (data: T) => Children}} props
 */
export function Loaded({ from: { data, error }, children }) {
  const waiting =
    !error &&
    html`
      <div class="spinner" role="status" aria-label="Loading" />
    `;
  return html`
    <${Failure} error=${error} />
    ${
      data === undefined
        ? waiting
        : html`
            <div class="stack ${error ? "stale" : ""}">${children(data)}</div>
          `
    }
  `;
}

/** @param {{title: string, children?: Children}} props */
export const Empty = ({ title, children }) => html`
  <div class="card empty">
    <strong>${title}</strong>
    <p class="muted">${children}</p>
  </div>
`;

/**
 * A column whose name begins with # has numbers.
 * @param {{columns: string[], children: Children}} props
 */
export function Table({ columns, children }) {
  const heads = columns.map(
    (name) => html`
      <th class=${name.startsWith("#") ? "number" : ""}>${name.replace("#", "")}</th>
    `,
  );
  return html`
    <div class="card scrolls">
      <table>
        <thead>
          <tr>${heads}</tr>
        </thead>
        <tbody>${children}</tbody>
      </table>
    </div>
  `;
}

/** @param {(fields: Record<string, string>) => void} use */
export const onFields = (use) => (/** @type {SubmitEvent & {currentTarget: HTMLFormElement}} */ event) => {
  event.preventDefault();
  use(/** @type {Record<string, string>} */ (Object.fromEntries(new FormData(event.currentTarget))));
};

/**
 * A form whose fields become the page's query.
 * @param {{page: string, keep?: Query, children: Children}} props
 */
export const Filters = ({ page, keep, children }) => html`
  <form class="filters" role="search" onSubmit=${onFields((fields) => goTo(page, { ...keep, ...fields }))}>
    ${children}
    <button>
      <${Icon} name="search" />
      Search
    </button>
  </form>
`;

/** @param {{label: string, value?: string}} props */
export const Field = ({ label, value, ...more }) => html`
  <label>
    ${label}
    <input defaultValue=${value} autocomplete="off" spellcheck=${false} ...${more} />
  </label>
`;

/** @param {{page: string, query: Query, name: string, next: unknown, children?: Children}} props */
export function Pager({ page, query, name, next, children }) {
  return html`
    <div class="pager">
      <span class="muted">${children}</span>
      ${
        query[name]
          ? html`
              <a class="button" href=${linkTo(page, { ...query, [name]: null })}>First page</a>
            `
          : null
      }
      ${
        next
          ? html`
              <a class="button" href=${linkTo(page, { ...query, [name]: String(next) })}>Next page</a>
            `
          : null
      }
    </div>
  `;
}
