// The console's frame: signing in, the navigation, and the choice of a page.
import { render } from "preact";
import { useEffect, useMemo, useState } from "preact/hooks";
import { get, hasCode, hasToken, setToken } from "./api.js";
import { html } from "./html.js";
import { useLoad } from "./loading.js";
import { ClusterPage } from "./pages/cluster.js";
import { FunctionsPage } from "./pages/functions.js";
import { LogPage } from "./pages/log.js";
import { QueuesPage } from "./pages/queues.js";
import { SchedulesPage } from "./pages/schedules.js";
import { StatePage } from "./pages/state.js";
import { WorkflowPage } from "./pages/workflow.js";
import { WorkflowsPage } from "./pages/workflows.js";
import { Failure, Field, Icon, Loaded, onFields } from "./parts.js";
import { currentRoute, linkTo } from "./routing.js";

const RIGHTS_EVERY_MS = 10_000;

const PAGES = [
  { name: "workflows", title: "Workflows", Page: WorkflowsPage },
  { name: "workflow", title: "Workflow", Page: WorkflowPage, under: "workflows" },
  { name: "schedules", title: "Schedules", Page: SchedulesPage },
  { name: "queues", title: "Queues", Page: QueuesPage },
  { name: "state", title: "State", Page: StatePage },
  { name: "log", title: "Log", Page: LogPage },
  { name: "functions", title: "Functions", Page: FunctionsPage, needsAdmin: true },
  { name: "cluster", title: "Cluster", Page: ClusterPage, needsAdmin: true },
];

const Brand = () => html`
  <a class="brand" href="#/">
    <img src="logo.svg" alt="" />
    Metalog
  </a>
`;

/**
 * Nothing that the last token was shown may stay.
 * @param {string | null} token
 */
function switchTo(token) {
  setToken(token);
  start();
}

/** @param {{error: unknown}} props */
const SignIn = ({ error }) => html`
  <form class="card stack sign-in" onSubmit=${onFields(({ token }) => switchTo(token.trim()))}>
    <${Brand} />
    <p class="muted">
      This cluster needs a token, which
      <code>metalog token</code>
      makes. It stays in this tab, and you see only what it may read.
    </p>
    <${Field} label="Token" name="token" type="password" required autofocus />
    ${
      hasToken() &&
      html`
        <${Failure} error=${error} />
      `
    }
    <button class="primary">Sign in</button>
  </form>
`;

/** @param {{current: string, rights?: Rights}} props */
function Navigation({ current, rights }) {
  const links = PAGES.filter(({ under, needsAdmin }) => !under && (!needsAdmin || rights?.admin)).map(
    ({ name, title }) => html`
      <a href=${linkTo(name)} aria-current=${name === current && "page"}>
        <${Icon} name=${name} />
        ${title}
      </a>
    `,
  );
  const scope = rights?.read.includes("") ? "everything" : rights?.read.join(", ") || "nothing";
  return html`
    <nav class="side">
      <${Brand} />
      ${links}
      ${
        hasToken() &&
        rights &&
        html`
          <footer>
            <p>This token reads ${scope}.</p>
            <button onClick=${() => switchTo(null)}>Sign out</button>
          </footer>
        `
      }
    </nav>
  `;
}

/** `metalog console` puts a key for its own token in the address, which must not stay there. */
function takeKey() {
  if (!location.hash.startsWith("#key=")) return false;
  const key = location.hash.slice("#key=".length);
  history.replaceState(null, "", "#/");
  switchTo(key);
  return true;
}

function App() {
  const [visit, setVisit] = useState(0);
  onhashchange = () => {
    if (!takeKey()) setVisit((last) => last + 1);
    scrollTo(0, 0);
  };
  const { page, query } = useMemo(currentRoute, [visit]);
  const { name, title, under, Page } = PAGES.find((it) => it.name === page) ?? PAGES[0];
  useEffect(() => void (document.title = `${query.id ?? title} · Metalog`), [visit]);
  const rights = useLoad(() => get("rights"), RIGHTS_EVERY_MS);
  if (hasCode(rights.error, "unauthenticated"))
    return html`
      <${SignIn} error=${rights.error} />
    `;
  return html`
    <${Navigation} current=${under ?? name} rights=${rights.data} />
    <main class="stack">
      ${
        rights.data
          ? html`
              <${Page} key=${visit} query=${query} rights=${rights.data} />
            `
          : html`
              <${Loaded} from=${rights} />
            `
      }
    </main>
  `;
}

function start() {
  const root = /** @type {Element} */ (document.getElementById("app"));
  render(null, root);
  render(
    html`
      <${App} />
    `,
    root,
  );
}

if (!takeKey()) start();
