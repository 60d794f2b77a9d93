// The list of workflows.
import { Action, JsonField } from "../action.js";
import { post, tail } from "../api.js";
import { capitalized, plural } from "../format.js";
import { html } from "../html.js";
import { LIVE_MS, useLoad } from "../loading.js";
import { Ago, Empty, Field, Filters, Header, Loaded, Pager, Table } from "../parts.js";
import { listWorkflows } from "../reading.js";
import { goTo, linkTo } from "../routing.js";
import {
  AbandonOption,
  awaited,
  CancelFields,
  hasEnded,
  Labels,
  labelsIn,
  StateBadge,
  TONES,
} from "./workflow-parts.js";

const PAGE_ROWS = 50;
const COUNTED_ROWS = 1000;
const IDLE_TIMES = [
  ["", "Any time"],
  ["60", "1 minute"],
  ["600", "10 minutes"],
  ["3600", "1 hour"],
  ["86400", "1 day"],
  ["604800", "1 week"],
];

function Start() {
  /** @param {Record<string, string>} fields */
  const act = async ({ id, labels, input }) => {
    const { started } = await post(
      "workflows/start",
      { id, label: labelsIn(labels) },
      { body: input.trim() || "null" },
    );
    goTo("workflow", { id });
    return started
      ? "The workflow has started."
      : "A workflow with this ID had begun already, and keeps its input.";
  };
  return html`
    <${Action} label="Start workflow" title="Start a workflow" look="primary" act=${act}>
      <${Field} label="ID" name="id" placeholder="shipment/42" required />
      <${JsonField} label="Input" name="input" />
      <${Field} label="Labels" name="labels" placeholder="customer=acme, region=north" />
    <//>
  `;
}

/**
 * Says which workflows match. The form then has their `ids`, unless they are too many to count, and an `upto`
 * that spares those that match only later.
 * @param {{filter: Query}} props
 */
function Matches({ filter }) {
  const load = async () => ({ upto: await tail(), ...(await listWorkflows(filter, COUNTED_ROWS)) });
  const found = useLoad(load);
  const describe = (/** @type {WorkflowPage} */ { workflows, cursor }) => html`
    <p>
      The filters match
      <strong>${cursor && "at least "}${plural(workflows.length, "workflow")}</strong>
    </p>
    <p class="mono muted">
      ${workflows
        .slice(0, 5)
        .map(({ id }) => id)
        .join(", ")}${workflows.length > 5 && ", …"}
    </p>
  `;
  const ids = found.data?.cursor ? "" : JSON.stringify(found.data?.workflows.map(({ id }) => id));
  return html`
    <input type="hidden" name="ids" value=${ids} />
    <input type="hidden" name="upto" value=${found.data?.upto} />
    <${Loaded} from=${found}>${describe}<//>
  `;
}

/** @param {{filter: Query, onDone: () => void}} props */
function BulkActions({ filter, onDone }) {
  /** @param {string} verb @param {string} past */
  const onAll =
    (verb, past) =>
    async (/** @type {Record<string, string>} */ { ids, ...fields }) => {
      if (!fields.upto) throw new Error("the workflows haven't been counted yet");
      let count = 0;
      for (let cursor = ""; cursor !== null;) {
        const page = await post(`workflows/${verb}-all`, { ...filter, ...fields, cursor }, { body: ids });
        count += page.workflows.length;
        cursor = page.cursor;
      }
      return `${past} ${plural(count, "workflow")}.`;
    };
  const isFiltered = Object.values(filter).flat().some(Boolean);
  return html`
    <${Action}
      label="Retry all"
      title="Retry all matching workflows"
      act=${onAll("retry", "Retried")}
      onDone=${onDone}
    >
      <${Matches} filter=${filter} />
      ${
        filter.state === "halted" &&
        html`
          <${AbandonOption} />
        `
      }
    <//>
    ${
      filter.version &&
      html`
        <${Action}
          label="Move all"
          title="Move all matching workflows"
          act=${onAll("move", "Moved")}
          onDone=${onDone}
        >
          <${Matches} filter=${filter} />
          <${Field} label="To version" name="to" required />
        <//>
      `
    }
    ${
      isFiltered &&
      html`
        <${Action}
          label="Cancel all"
          title="Cancel all matching workflows"
          look="danger"
          act=${onAll("cancel", "Cancelled")}
          onDone=${onDone}
        >
          <${Matches} filter=${filter} />
          <${CancelFields} />
        <//>
      `
    }
  `;
}

/** @param {{row: WorkflowRow}} props */
function Row({ row }) {
  const restart = row.restarted_as && `Restarted as ${row.restarted_as}`;
  const detail = restart ?? ([row.step, row.error].filter(Boolean).join(": ") || awaited(row));
  return html`
    <tr>
      <td><${StateBadge} row=${row} /></td>
      <td class="short">
        <a class="mono" title=${row.id} href=${linkTo("workflow", { id: row.id })}>${row.id}</a>
      </td>
      <td class="fills ${row.error && !restart ? `toned ${TONES[row.state]}` : "muted"}" title=${detail}>
        ${detail}
      </td>
      <td><${Labels} row=${row} /></td>
      <td class="mono muted">${row.version}</td>
      <td class="number muted"><${Ago} at=${row.active} /></td>
    </tr>
  `;
}

/** @param {PageProps} props */
export function WorkflowsPage({ query, rights }) {
  const { prefix, state, labels, idle_for, version, cursor } = query;
  const filter = { prefix, state, idle_for, version, label: labelsIn(labels) };
  const list = useLoad(() => listWorkflows({ ...filter, cursor }, PAGE_ROWS), 2 * LIVE_MS);
  const mayChange = rights.append.length > 0;
  const tabs = [undefined, ...Object.keys(TONES), "ended"].map(
    (it) => html`
      <a href=${linkTo("workflows", { ...query, state: it, cursor: null })} aria-current=${it === state}>
        ${
          it &&
          it in TONES &&
          html`
            <span class="dot ${TONES[it]}" />
          `
        }${it === "ended" ? "All ended" : capitalized(it ?? "unfinished")}
      </a>
    `,
  );
  const nothing = html`
    <${Empty} title="No workflow matches">
      ${
        prefix
          ? html`
              Try another state, or
              <a href=${linkTo("workflow", { id: prefix })}>open ${prefix} as an ID</a>
            `
          : "Ended workflows are under their own states."
      }
    <//>
  `;
  const show = (/** @type {WorkflowPage} */ { workflows, cursor: next }) => html`
    ${
      workflows.length === 0 && !next
        ? nothing
        : html`
            <${Table} columns=${["State", "ID", "Detail", "Labels", "Version", "#Last activity"]}>
              ${workflows.map(
                (row) => html`
                  <${Row} key=${row.id} row=${row} />
                `,
              )}
            <//>
          `
    }
    <${Pager} page="workflows" query=${query} name="cursor" next=${next}>
      ${plural(workflows.length, "workflow")}${next && " on this page"}
    <//>
  `;
  return html`
    <${Header} title="Workflows">
      ${
        mayChange &&
        !hasEnded(state) &&
        html`
          <${BulkActions} filter=${filter} onDone=${list.reload} />
        `
      }
      ${
        mayChange &&
        html`
          <${Start} />
        `
      }
    <//>
    <${Filters} page="workflows" keep=${{ state }}>
      <${Field} label="ID begins with" name="prefix" value=${prefix} placeholder="shipment/" />
      <${Field} label="Labels" name="labels" value=${labels} placeholder="name=value, name=value" />
      <${Field} label="Version" name="version" value=${version} />
      <label class="narrow">
        Idle for at least
        <select name="idle_for">
          ${IDLE_TIMES.map(
            ([value, name]) => html`
              <option value=${value} defaultSelected=${value === idle_for}>${name}</option>
            `,
          )}
        </select>
      </label>
    <//>
    <nav class="tabs" aria-label="State">${tabs}</nav>
    <${Loaded} from=${list}>${show}<//>
  `;
}
