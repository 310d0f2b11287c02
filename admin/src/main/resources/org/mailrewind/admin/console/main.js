// The entry point: sign-in, the page frame, and routing by the URL fragment.

/** @import { Content } from "./dom.js" */
/** @import { Identity, ViewContext } from "./types.js" */
import { ApiError, getJson, hasToken, sessionEvents, setToken } from "./api.js";
import { formatError, renderBadge, renderField, renderForm, renderNotice } from "./components.js";
import { renderConnectionNotice } from "./connection.js";
import { a, button, createRegion, div, h1, header, img, input, main, nav, p, setContents, span } from "./dom.js";
import { synchronizeDraft } from "./draft.js";
import { getOpenUndo, startConnectionPolling, startPolling, state, watchState } from "./monitor.js";
import { renderOpenUndos } from "./open-undos.js";
import { renderUndoBadge } from "./undo-status.js";
import { renderAuditView } from "./view-audit.js";
import { renderClusterBadge, renderClusterView } from "./view-cluster.js";
import { renderCommitView } from "./view-commit.js";
import { renderDeliveriesView } from "./view-deliveries.js";
import { renderMailboxView } from "./view-mailbox.js";
import { renderNoticeView } from "./view-notice.js";
import { renderPreviewView } from "./view-preview.js";
import { renderRepairView } from "./view-repair.js";
import { renderTraceView } from "./view-trace.js";

/** @typedef {{path: string, title: string, step?: number, helpdesk?: true, render: (context: ViewContext) => Content}} Route */

/** @type {Route[]} */
const ROUTES = [
  { path: "deliveries", title: "Deliveries", step: 1, render: renderDeliveriesView },
  { path: "repair", title: "Repair", step: 2, render: renderRepairView },
  { path: "preview", title: "Preview", step: 3, render: renderPreviewView },
  { path: "commit", title: "Commit", step: 4, render: renderCommitView },
  { path: "notice", title: "Notice", render: renderNoticeView },
  { path: "cluster", title: "Cluster", render: renderClusterView },
  { path: "mailbox", title: "Mailbox", helpdesk: true, render: renderMailboxView },
  { path: "trace", title: "Message trace", helpdesk: true, render: renderTraceView },
  { path: "audit", title: "Audit log", render: renderAuditView },
];

function renderBrand() {
  return div("brand", img({ src: "console/logo.svg", alt: "", width: 28, height: 28 }), "Mailrewind");
}

/** @param {string} [errorMessage] */
function showSignIn(errorMessage) {
  const tokenInput = input({
    type: "password",
    name: "token",
    required: true,
    pattern: "[ -~]+",
    title: "ASCII characters only",
    autocomplete: "current-password",
  });
  const signIn = () => {
    setToken(tokenInput.value.trim());
    void startSession();
  };
  document.title = "Sign in · Mailrewind";
  setContents(
    document.body,
    main(
      "sign-in",
      renderForm(
        "card stack",
        signIn,
        renderBrand(),
        div({}, h1({}, "Sign in"), p("muted", location.host)),
        errorMessage && renderNotice("danger", errorMessage),
        renderField("Token", tokenInput, "For a local cluster, the contents of its admin.token file."),
        button("button primary", "Sign in"),
      ),
    ),
  );
  tokenInput.focus();
}

function signOut() {
  sessionStorage.clear();
  // The fragment can hold a search, with a user's address.
  history.replaceState(null, "", location.pathname);
  location.reload();
}

/**
 * @param {Identity} identity
 * @param {AbortSignal} signal
 */
function renderStatusBar(identity, signal) {
  const badges = createRegion({ class: "row", "aria-live": "polite" });
  watchState(signal, () => {
    const { cluster, undo } = state;
    badges.update(
      [
        cluster?.healthy,
        cluster?.serving,
        cluster?.leaderless_shards.length,
        cluster?.warnings.length,
        !state.errors.cluster,
        undo?.id,
        undo?.state,
        undo?.paused,
      ],
      () => [
        cluster &&
          a(
            { href: "#cluster" },
            state.errors.cluster ? renderBadge("neutral", "Cluster state unknown") : renderClusterBadge(cluster),
          ),
        undo && a({ href: getOpenUndo()?.state === "rewound" ? "#repair" : "#commit" }, renderUndoBadge(undo)),
      ],
    );
  });
  return [
    header(
      "status-bar",
      badges.element,
      div(
        "row",
        span("muted", "Times in UTC"),
        identity.role === "helpdesk"
          ? renderBadge("info", "Helpdesk")
          : identity.read_only && renderBadge("warning", "Read-only"),
        span({}, span("muted", "Signed in as "), identity.name),
        button({ class: "button small", onclick: signOut }, "Sign out"),
      ),
    ),
    renderConnectionNotice(signal),
    renderOpenUndos(signal),
  ];
}

/**
 * @param {Identity} identity
 * @param {AbortSignal} signal ends the session
 */
function showConsole(identity, signal) {
  const content = main("stack");
  const isHelpdesk = identity.role === "helpdesk";
  const routes = ROUTES.filter((route) => route.helpdesk || !isHelpdesk);
  const links = routes.map((route) =>
    a(
      { href: `#${route.path}` },
      route.step !== undefined && span({ class: "step", "aria-hidden": "true" }, String(route.step)),
      route.title,
    ),
  );
  const stepCount = routes.filter((route) => route.step).length;
  const focusHeading = () => content.querySelector("h1")?.focus({ preventScroll: true });
  setContents(
    document.body,
    button({ class: "button skip", onclick: focusHeading }, "Skip to content"),
    div(
      "frame",
      div(
        "sidebar",
        nav(
          { "aria-label": "Views" },
          renderBrand(),
          stepCount > 0 && p({}, "Undo"),
          links.slice(0, stepCount),
          p({}, "Inspect"),
          links.slice(stepCount),
        ),
      ),
      div("workspace", renderStatusBar(identity, signal), content),
    ),
  );

  let view = new AbortController();
  function showRoute() {
    const [path, query] = location.hash.slice(1).split("?", 2);
    const route = routes.find((candidate) => candidate.path === path) ?? routes[0];
    view.abort();
    document.querySelector("dialog")?.close();
    view = new AbortController();
    document.title = `${route.title} · Mailrewind`;
    links.forEach((link, index) => (link.ariaCurrent = routes[index] === route ? "page" : null));
    setContents(
      content,
      route.render({
        signal: AbortSignal.any([signal, view.signal]),
        parameters: new URLSearchParams(query),
        readOnly: identity.read_only,
        isHelpdesk,
      }),
    );
    scrollTo(0, 0);
    focusHeading();
  }
  addEventListener("hashchange", showRoute, { signal });
  if (isHelpdesk) {
    startConnectionPolling(signal);
  } else {
    watchState(signal, synchronizeDraft);
    startPolling(signal);
  }
  showRoute();
}

async function startSession() {
  /** @type {Identity} */
  let identity;
  try {
    identity = await getJson("/identity");
  } catch (error) {
    const refused = error instanceof ApiError && error.status === 401;
    showSignIn(refused ? "This token is not valid on this node." : formatError(error));
    return;
  }
  const session = new AbortController();
  sessionEvents.addEventListener(
    "unauthenticated",
    () => {
      session.abort();
      showSignIn("The token is no longer valid. Sign in again.");
    },
    { once: true },
  );
  showConsole(identity, session.signal);
}

if (hasToken()) {
  void startSession();
} else {
  showSignIn();
}
