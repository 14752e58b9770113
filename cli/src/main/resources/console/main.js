import { callApi, signIn } from "./api.js";
import { enableBooking } from "./booking.js";
import { createError, getElement } from "./dom.js";
import { FederationMap } from "./map.js";
import { createDomainPanel, createLinkPanel, createSummaryPanel } from "./network-panels.js";
import { ReservationList } from "./reservation-list.js";
import { createReservationPanel } from "./reservation-panel.js";
import { createTiles } from "./tiles.js";

const POLL_INTERVAL_MS = 1200;

/** @param {unknown} failure */
function showAlert(failure) {
  getElement("alert", HTMLElement).replaceChildren(createError(failure));
}

/** @param {Context} context */
function showContext({ customer, operator_domains, read_only, directory }) {
  const operated = operator_domains.length > 3 ? `${operator_domains.length} carriers` : operator_domains.join(", ");
  const roles = [customer && `customer ${customer}`, operated && `operator of ${operated}`, read_only && "read-only"];
  getElement("viewer", HTMLElement).textContent = roles.filter(Boolean).join(" · ");
  getElement("map-summary", HTMLElement).textContent =
    `${directory.domains.length} carriers · ${directory.links.length} links · ${directory.sites.length} sites`;
  getElement("load-legend", HTMLElement).hidden = operator_domains.length === 0;
  getElement("dashboard", HTMLElement).hidden = false;
}

async function runConsole() {
  const context = await signIn();
  let overview = await callApi("overview");
  /** @type {Panel | undefined} */
  let panel;

  /** @param {Panel} newPanel */
  function showPanel(newPanel) {
    panel = newPanel;
    getElement("details", HTMLElement).replaceChildren(...panel.elements);
    panel.update(overview);
  }

  /** @type {App} */
  const app = {
    context,
    showSummary: () => showPanel(createSummaryPanel(app)),
    showDomain: (domainId) => showPanel(createDomainPanel(app, domainId)),
    showLink: (linkId) => showPanel(createLinkPanel(app, linkId)),
    showReservation: (origin, requestId) => showPanel(createReservationPanel(app, origin, requestId)),
    highlight: (highlight) => map.setHighlight(highlight),
    refreshList: () => list?.refresh(),
  };
  showContext(context);
  const map = new FederationMap(app);
  const list = context.customer ? new ReservationList(app) : undefined;
  const updateTiles = createTiles(context);
  if (!context.read_only) {
    enableBooking(app);
  }
  app.showSummary();

  // The server polls the brokers only when asked, so a hidden page puts no load on them.
  while (true) {
    if (!document.hidden) {
      try {
        overview = await callApi("overview");
        getElement("alert", HTMLElement).replaceChildren();
        updateTiles(overview);
        map.update(overview);
        panel?.update(overview);
        await list?.refresh();
      } catch (failure) {
        showAlert(failure);
      }
    }
    await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
  }
}

// Pasting a new link into the address bar changes only the fragment.
addEventListener("hashchange", () => location.reload());
runConsole().catch(showAlert);
