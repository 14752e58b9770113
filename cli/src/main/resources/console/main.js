import { callApi, signIn } from "./api.js";
import { BookingForm } from "./booking-form.js";
import { createError, getElement, ignoreRepeatedClicks } from "./dom.js";
import { FeedList } from "./feed-list.js";
import { createFeedPanel } from "./feed-panel.js";
import { formatDomains } from "./format.js";
import { createLabelPanel } from "./label-panel.js";
import { FederationMap } from "./map.js";
import { createDomainPanel, createLinkPanel, createReducedLinksPanel, createSummaryPanel } from "./network-panels.js";
import { Purchases } from "./purchases.js";
import { StalenessMonitor } from "./staleness.js";
import { enableStatement } from "./statement.js";
import { createTiles } from "./tiles.js";

const POLL_INTERVAL_MS = 1200;

/** @param {unknown} failure */
function showAlert(failure) {
  getElement("alert", HTMLElement).replaceChildren(createError(failure));
}

/** @param {Context} context */
function showContext({ customer, operator_domains, read_only, directory, directory_known }) {
  const operated = formatDomains(operator_domains);
  const roles = [customer && `customer ${customer}`, operated && `operator of ${operated}`, read_only && "read-only"];
  getElement("viewer", HTMLElement).textContent = roles.filter(Boolean).join(" · ");
  getElement("map-summary", HTMLElement).textContent =
    `${directory.domains.length} carriers · ${directory_known ? `${directory.links.length} links · ${directory.sites.length} sites` : "links and sites are unknown until a carrier answers"}`;
  getElement("load-legend", HTMLElement).hidden = operator_domains.length === 0;
  getElement("dashboard", HTMLElement).hidden = false;
}

async function runConsole() {
  const context = await signIn();
  let overview = await callApi("overview");
  /** @type {Panel | undefined} */
  let panel;
  /** @type {Set<Panel>} */
  const updatingPanels = new Set();

  async function updatePanel(current = panel) {
    if (current && !updatingPanels.has(current)) {
      updatingPanels.add(current);
      await current.update(overview);
      updatingPanels.delete(current);
    }
  }

  /** @param {Panel} newPanel */
  function showPanel(newPanel) {
    // On a narrow screen the details are below the map.
    const reveal = panel !== undefined;
    panel = newPanel;
    const details = getElement("details", HTMLElement);
    details.replaceChildren(...panel.elements);
    details.scrollTop = 0;
    const { top } = details.getBoundingClientRect();
    if (reveal && (top < 0 || top > innerHeight / 2)) {
      details.scrollIntoView({ block: "start" });
    }
    updatePanel();
  }

  /** @type {App} */
  const app = {
    context,
    get purchases() {
      return purchases;
    },
    showSummary: () => showPanel(createSummaryPanel(app)),
    showReducedLinks: () => showPanel(createReducedLinksPanel(app)),
    showDomain: (domainId) => showPanel(createDomainPanel(app, domainId)),
    showLink: (linkId) => showPanel(createLinkPanel(app, linkId)),
    showFeed: (origin, feedId, notice) => showPanel(createFeedPanel(app, origin, feedId, notice)),
    showLabel: (label, notice) => showPanel(createLabelPanel(app, label, notice)),
    openChange: (feeds, label, warning) => bookingForm?.openChange(feeds, label, warning),
    openStatement: (label) => openStatement?.(label),
    highlight: (highlight) => map.setHighlight(highlight),
    refreshList: () => list?.refresh(),
  };
  showContext(context);
  const purchases = new Purchases(app);
  const staleness = new StalenessMonitor();
  const map = new FederationMap(app);
  const list = context.customer ? new FeedList(app) : undefined;
  const updateTiles = createTiles(app);
  const bookingForm = context.read_only ? undefined : new BookingForm(app);
  const openStatement = context.customer ? enableStatement(app) : undefined;
  app.showSummary();
  if (!context.directory_known) {
    app.showDomain(context.operator_domains[0]);
  }

  // The server polls the brokers only when asked, so a hidden page puts no load on them.
  while (true) {
    if (!document.hidden) {
      try {
        const requestTimeMs = Date.now();
        purchases.refresh();
        overview = await callApi("overview");
        if (!context.directory_known && overview.links.length > 0) {
          location.reload();
        }
        updateTiles(overview);
        map.update(overview);
        updatePanel();
        staleness.recordUpdate(requestTimeMs);
        list?.update();
      } catch (failure) {
        staleness.recordFailure(failure);
      }
    }
    await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
  }
}

// Pasting a new link into the address bar changes only the fragment.
addEventListener("hashchange", () => location.reload());
ignoreRepeatedClicks();
runConsole().catch(showAlert);
