// Schedules, and the forms that change them.
import { Action, JsonField } from "../action.js";
import { call, covers, get } from "../api.js";
import { jsonText, plural } from "../format.js";
import { html } from "../html.js";
import { LIVE_MS, useLoad } from "../loading.js";
import { Ago, Badge, Empty, Field, Filters, Header, Loaded, Pager, Table } from "../parts.js";
import { linkTo } from "../routing.js";
import { labelsIn, spellLabels } from "./workflow-parts.js";

const COLUMNS = ["State", "Workflows", "Times", "#Last", "#Next", ""];

const CHANGES = {
  Pause: ["POST", "schedules/pause", "Its times are skipped until you resume it."],
  Resume: ["POST", "schedules/resume", "It goes on at its next time."],
  Delete: ["DELETE", "schedules", "It starts no more workflows. Those that it has started go on."],
};

/**
 * Without a schedule, it makes one.
 * @param {{schedule?: Schedule, onDone: () => void}} props
 */
function Edit({ schedule, onDone }) {
  /** @param {Record<string, string>} fields @param {string} id */
  const act = async ({ input, labels, ...fields }, id) => {
    await call(
      "PUT",
      "schedules",
      { ...fields, label: labelsIn(labels) },
      { body: input.trim() || "null", id },
    );
    return "The schedule is saved.";
  };
  const zone = schedule?.time_zone ?? Intl.DateTimeFormat().resolvedOptions().timeZone;
  const words = schedule
    ? { label: "Edit", title: `Edit ${schedule.prefix}` }
    : { label: "New schedule", title: "Schedule a workflow", look: "primary" };
  return html`
    <${Action} ...${words} verb="Save" act=${act} onDone=${onDone}>
      <${Field}
        label="Prefix of the workflows' IDs"
        name="prefix"
        value=${schedule?.prefix}
        placeholder="report/daily/"
        readOnly=${Boolean(schedule)}
        required
      />
      <div class="columns">
        <${Field}
          label="Cron expression"
          name="cron"
          value=${schedule?.cron}
          placeholder="0 2 * * mon-fri"
          required
        />
        <${Field} label="Time zone" name="time_zone" value=${zone} />
      </div>
      <${JsonField} label="Input" name="input" value=${jsonText(schedule?.input, 2)} />
      <${Field} label="Labels" name="labels" value=${spellLabels(Object.entries(schedule?.labels ?? {}))} />
      <div class="columns">
        <${Field} label="Fair key" name="fair_key" value=${schedule?.fair_key} />
        <${Field}
          label="Seconds to catch up after an outage"
          name="catch_up"
          value=${schedule?.catch_up}
          placeholder="All"
        />
      </div>
      ${
        !schedule &&
        html`
          <p class="muted">It replaces any schedule with the same prefix.</p>
        `
      }
    <//>
  `;
}

/** @param {{label: keyof typeof CHANGES, schedule: Schedule, onDone: () => void}} props */
function Change({ label, schedule: { prefix }, onDone }) {
  const [method, path, effect] = CHANGES[label];
  /** @param {unknown} _ @param {string} id */
  const act = (_, id) => call(method, path, { prefix }, { id }).then(() => effect);
  return html`
    <${Action}
      key=${label}
      label=${label}
      title="${label} ${prefix}"
      look=${label === "Delete" ? "danger" : ""}
      act=${act}
      onDone=${onDone}
    >
      <p>${effect}</p>
    <//>
  `;
}

/** @param {{schedule: Schedule, rights: Rights, onDone: () => void}} props */
function Row({ rights, ...props }) {
  const { prefix, cron, time_zone, paused, last, next } = props.schedule;
  const actions = html`
    <${Change} label=${paused ? "Resume" : "Pause"} ...${props} />
    <${Edit} ...${props} />
    <${Change} label="Delete" ...${props} />
  `;
  return html`
    <tr>
      <td><${Badge} tone=${paused ? "amber" : "green"}>${paused ? "Paused" : "Active"}<//></td>
      <td class="short">
        <a class="mono" href=${linkTo("workflows", { prefix, state: "ended" })}>${prefix}</a>
      </td>
      <td class="fills">
        <span class="mono">${cron}</span>
        <span class="chip">${time_zone}</span>
      </td>
      <td class="number muted"><${Ago} at=${last} /></td>
      <td class="number"><${Ago} at=${next} /></td>
      <td class="actions">${covers(rights.append, prefix) && actions}</td>
    </tr>
  `;
}

/** @param {PageProps} props */
export function SchedulesPage({ query, rights }) {
  const { prefix, cursor } = query;
  const list = useLoad(() => get("schedules", { prefix, cursor }), LIVE_MS);
  /** @param {{schedules: Schedule[], cursor: string | null}} page */
  const show = ({ schedules, cursor: next }) => {
    if (schedules.length === 0 && !next)
      return html`
        <${Empty} title="No schedules" />
      `;
    const rows = schedules.map(
      (it) => html`
        <${Row} key=${it.prefix} schedule=${it} rights=${rights} onDone=${list.reload} />
      `,
    );
    return html`
      <${Table} columns=${COLUMNS}>${rows}<//>
      <${Pager} page="schedules" query=${query} name="cursor" next=${next}>
        ${plural(rows.length, "schedule")}
      <//>
    `;
  };
  return html`
    <${Header} title="Schedules" about="A schedule starts one workflow for each of its times.">
      ${
        rights.append.length > 0 &&
        html`
          <${Edit} onDone=${list.reload} />
        `
      }
    <//>
    <${Filters} page="schedules"><${Field} label="Prefix begins with" name="prefix" value=${prefix} /><//>
    <${Loaded} from=${list}>${show}<//>
  `;
}
