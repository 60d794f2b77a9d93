// The cluster's health. Rates are the differences between two answers, so they begin when the page opens.
import { get } from "../api.js";
import { Chart } from "../chart.js";
import { bytes, capitalized, compact, number } from "../format.js";
import { html } from "../html.js";
import { LIVE_MS, useLoad } from "../loading.js";
import { Badge, Header, Loaded, Notice, Table } from "../parts.js";

const KEPT_MS = 300_000;
const ROLES = ["sequencer", "storage", "relay", "engine"];

/**
 * @typedef {{at: number, appends?: number, stored: number, unfinished?: number, retrying?: number}} Sample
 * @typedef {{status: ClusterStatus, samples: Sample[], rates?: number[]}} Watched `rates` has each shard's.
 */

/** @param {number[]} numbers */
const sum = (numbers) => numbers.reduce((a, b) => a + b, 0);

/** @param {Watched} [last] @returns {Promise<Watched>} */
async function watch(last) {
  /** @type {ClusterStatus} */
  const status = await get("status");
  const at = performance.now();
  const earlier = last?.samples ?? [];
  const seconds = (at - (earlier.at(-1)?.at ?? 0)) / 1000;
  const rates =
    last &&
    status.shards.map(
      ({ records }, i) => Math.max(0, records - (last.status.shards[i]?.records ?? records)) / seconds,
    );
  const { workflows, nodes } = status;
  const sample = {
    at,
    appends: rates && sum(rates),
    stored: sum(nodes.map((node) => node.stored_bytes)),
    unfinished: workflows ? workflows.running + workflows.waiting + workflows.retrying : undefined,
    retrying: workflows?.retrying,
  };
  return { status, rates, samples: [...earlier.filter((it) => it.at > at - KEPT_MS), sample] };
}

/** @type {[keyof Sample, string, string, (value: number) => string][]} */
const CHARTS = [
  ["appends", "Records appended a second", "blue", number],
  ["stored", "Stored on running nodes", "teal", bytes],
  ["unfinished", "Unfinished workflows", "violet", number],
  ["retrying", "Retrying workflows", "amber", number],
];

/** @param {Watched} props */
function Charts({ samples }) {
  const charts = CHARTS.map(([field, title, tone, format]) => {
    const points = samples
      .map((it) => ({ at: it.at, value: it[field] }))
      .filter(({ value }) => value !== undefined);
    return (
      (points.length > 0 || field === "appends") &&
      html`
        <${Chart} ...${{ title, tone, format, points }} />
      `
    );
  });
  return html`
    <div class="columns">${charts}</div>
  `;
}

/** @param {NodeStatus} node */
function healthOf(node) {
  if (!node.up) return ["red", "Down"];
  if (node.unreachable) return ["red", "Unreachable"];
  if (node.disk_full) return ["red", "Disk full"];
  if (node.learner || node.draining) return ["amber", node.learner ? "Learning" : "Draining"];
  return ["green", "Up"];
}

/** @param {Watched} props */
function Nodes({ status: { nodes, shards }, rates }) {
  const rank = (/** @type {NodeStatus} */ node) =>
    healthOf(node)[0] === "green" ? ROLES.indexOf(node.role) : -1;
  const led = Map.groupBy(shards, ({ primary }) => primary);
  const rows = nodes
    .toSorted((a, b) => rank(a) - rank(b))
    .map((node) => {
      const [tone, health] = healthOf(node);
      const rate = rates && number(sum((led.get(node.name) ?? []).map(({ id }) => rates[id])));
      const ofStorage = [`${node.primaries} of ${node.replicas}`, rate, bytes(node.stored_bytes)];
      return html`
        <tr>
          <td><${Badge} tone=${tone}>${health}<//></td>
          <td class="short"><strong>${node.name}</strong></td>
          <td class="tight">
            ${capitalized(node.role)}
            ${
              node.leader &&
              html`
                <span class="chip">leader</span>
              `
            }
          </td>
          <td class="muted tight">${node.release}</td>
          <td class="mono muted fills">${node.address}</td>
          <td class="muted short">${node.domain}</td>
          ${ofStorage.map(
            (figure) => html`
              <td class="number">${node.role === "storage" && node.up && figure}</td>
            `,
          )}
          <td class="number">${node.role !== "engine" && number(node.lag)}</td>
          <td class="number ${node.safe_to_stop ? "muted" : "toned amber"}">
            ${node.up && (node.safe_to_stop ? "Yes" : "No")}
          </td>
        </tr>
      `;
    });
  const columns = [
    "Health",
    "Node",
    "Role",
    "Release",
    "Address",
    "Domain",
    "#Primaries",
    "#Records/s",
    "#Stored",
    "#Lag",
    "#Safe to stop",
  ];
  return html`
    <${Table} columns=${columns}>${rows}<//>
  `;
}

/** @param {Watched} props */
function Shards({ status: { shards }, rates = [] }) {
  const peak = Math.max(1, ...rates);
  const tiles = shards.map(({ id, primary, replicas, problem, under_replicated }) => {
    const trouble = problem || (under_replicated ? "under-replicated" : "");
    const title = [
      `Shard ${id}`,
      `primary: ${primary ?? "none"}`,
      `replicas: ${replicas.join(", ")}`,
      trouble,
    ].join("\n");
    return html`
      <div
        class="tile ${problem ? "red" : trouble ? "amber" : "blue"}"
        title=${title}
        style=${{ "--heat": trouble ? 1 : (rates[id] ?? 0) / peak }}
      >
        <span class="muted">${id}${trouble && " !"}</span>
        <strong>${problem ? "down" : compact(Math.round(rates[id] ?? 0))}</strong>
      </div>
    `;
  });
  return html`
    <section class="card padded">
      <h2>
        Shards
        <span class="muted">records a second</span>
      </h2>
      <div class="tiles">${tiles}</div>
    </section>
  `;
}

/** @param {{used: number, limit: number | null, format: (value: number) => string}} props */
const Usage = ({ used, limit, format }) => html`
  <td class="number ${limit && used >= 0.9 * limit ? "toned amber" : ""}">
    ${format(used)}
    <span class="muted">${limit && `of ${format(limit)}`}</span>
  </td>
`;

/** @param {Watched} props */
function Quotas({ status: { quotas } }) {
  const rows = quotas.map(
    ({ tenant, prefixes, rate, stored_bytes, usage }) => html`
      <tr>
        <td class="short"><strong>${tenant}</strong></td>
        <td class="mono muted fills">${prefixes.join(", ")}</td>
        <${Usage} used=${usage.rate} limit=${rate} format=${number} />
        <${Usage} used=${usage.stored_bytes} limit=${stored_bytes} format=${bytes} />
      </tr>
    `,
  );
  return (
    rows.length > 0 &&
    html`
      <${Table} columns=${["Tenant", "Prefixes", "#Calls a second", "#Stored"]}>${rows}<//>
    `
  );
}

/** @param {Watched} props */
const Upgrade = ({ status: { upgrade } }) =>
  upgrade &&
  html`
    <${Notice} tone="blue" title="An upgrade is under way">
      ${upgrade.waiting_for ? `It waits for ${upgrade.waiting_for}.` : "It can be finalized."}
    <//>
  `;

/** @param {Watched} watched */
const show = (watched) => html`
  ${watched.status.problems.map(
    (problem) => html`
      <${Notice} tone=${watched.status.serving ? "amber" : "red"} title=${capitalized(problem)} />
    `,
  )}
  <${Upgrade} ...${watched} />
  <${Charts} ...${watched} />
  <${Shards} ...${watched} />
  <${Nodes} ...${watched} />
  <${Quotas} ...${watched} />
`;

/** @param {{data?: Watched, error?: unknown}} watched */
function verdictOn({ data, error }) {
  if (error || !data) return ["gray", "Unknown"];
  if (!data.status.serving) return ["red", "Not serving"];
  return data.status.problems.length > 0 ? ["amber", "Needs attention"] : ["green", "Healthy"];
}

export function ClusterPage() {
  const watched = useLoad(watch, LIVE_MS);
  const [tone, verdict] = verdictOn(watched);
  const status = watched.data?.status;
  const about =
    status &&
    [
      `${status.nodes.filter(({ up }) => up).length} of ${status.nodes.length} nodes up`,
      `${status.shards.length} shards of ${2 * status.f + 1} replicas`,
      `tail ${number(status.tail)}`,
      status.trimmed_before > 1 ? `trimmed before ${number(status.trimmed_before)}` : "nothing trimmed",
    ].join(" · ");
  return html`
    <${Header}
      title=${html`
        Cluster
        <${Badge} tone=${tone}>${verdict}<//>
      `}
      about=${about}
    />
    <${Loaded} from=${watched}>${show}<//>
  `;
}
