import { callApi } from "./api.js";
import { createBadge, createHtml, createRow, getElement, runAction } from "./dom.js";
import { formatMoney, formatRefusal } from "./format.js";
import { parseDurationS, parseMbps } from "./inputs.js";

/** @typedef {"editing" | "sending" | "refused" | "booked"} Phase */

/** For this long, "now" means the start that was quoted. With hourly rates, each second has another price. */
const QUOTED_START_VALIDITY_MS = 30_000;

/** @param {string} id */
function getInput(id) {
  return getElement(id, HTMLInputElement);
}

/** @returns {PurchaseParameters & { source: string }} */
function readParameters() {
  return {
    request_id: getInput("request-id").value.trim(),
    source: getInput("source").value.trim(),
    destination: getInput("destination").value.trim(),
    mbps: parseMbps(getInput("gbps").value),
    duration_s: parseDurationS(getInput("minutes").value),
    start: getInput("start").value ? new Date(getInput("start").valueAsNumber).toISOString() : undefined,
    backup: getInput("backup").checked,
  };
}

/** @param {PurchaseParameters} parameters */
function writeParameters({ request_id, source = "", destination = "", mbps = 0, duration_s, start, backup = false }) {
  getInput("request-id").value = request_id;
  getInput("source").value = source;
  getInput("destination").value = destination;
  getInput("gbps").value = String(mbps / 1000);
  getInput("minutes").value = String(duration_s / 60);
  getInput("start").value = start?.slice(0, 16) ?? "";
  getInput("backup").checked = backup;
}

/**
 * Returns the parameters that restrict a booking to the quoted paths and prices. A route that was not quoted as
 * available may cost nothing.
 * @param {{ quotes: Quote[], timeMs: number }} quotation
 */
function createLimits({ quotes, timeMs }) {
  const [primaryLimit, backupLimit] = [quotes[0], quotes[1]].map((quote) =>
    quote?.available ? { path: quote.path, max_price_micros: quote.total_micros } : { max_price_micros: "0" },
  );
  const start = Date.now() - timeMs < QUOTED_START_VALIDITY_MS ? { start: quotes[0].start } : {};
  return { ...start, primary_limit: primaryLimit, backup_limit: backupLimit };
}

/**
 * @param {Route[]} routes the primary, and then the backup if there is one
 * @param {[string, string]} statuses for an admitted and for a refused route
 * @param {string} currency
 */
function renderRoutes(routes, statuses, currency) {
  return routes.map(({ hops, refusal, total_micros }, index) =>
    createRow(
      createHtml(
        "span",
        {},
        createBadge(statuses[refusal ? 1 : 0]),
        index === 0 ? " " : " Backup: ",
        refusal ? formatRefusal(refusal) : hops.map((hop) => hop.domain).join(" → "),
      ),
      refusal ? "" : formatMoney(total_micros, currency),
    ),
  );
}

/**
 * Enables the dialog that quotes and books.
 * @param {App} app
 */
export function enableBooking(app) {
  const { directory, origins } = app.context;
  const dialog = getElement("booking", HTMLDialogElement);
  const form = getElement("booking-form", HTMLFormElement);
  const output = getElement("booking-result", HTMLOutputElement);
  const openButton = getElement("open-booking", HTMLButtonElement);
  for (const site of directory.sites.toSorted((first, second) => first.id.localeCompare(second.id))) {
    for (const list of origins.includes(site.domain) ? ["source-sites", "destination-sites"] : ["destination-sites"]) {
      getElement(list, HTMLDataListElement).append(createHtml("option", { value: site.id }, site.domain));
    }
  }

  /** @type {{ quotes: Quote[], timeMs: number } | undefined} The latest quote of the values in the form. */
  let quotation;
  /** @type {Phase} */
  let phase = "editing";

  /** @param {Phase} newPhase Book is offered only while editing, so no repeated click starts a new purchase. */
  function setPhase(newPhase) {
    phase = newPhase;
    getElement("book-controls", HTMLFieldSetElement).disabled = phase !== "editing";
    getElement("feed-controls", HTMLFieldSetElement).disabled = phase === "booked";
    getElement("quote-controls", HTMLFieldSetElement).disabled = phase === "booked";
  }

  function startNewPurchase() {
    getInput("request-id").value = `feed-${crypto.randomUUID().slice(0, 8)}`;
    quotation = undefined;
  }

  /** @param {string} text */
  function showNote(text) {
    output.append(createHtml("p", { class: "warning" }, text));
  }

  function showRetryNote() {
    if (app.purchases.findPurchase(getInput("request-id").value.trim())) {
      showNote("This booking was already sent, and Book repeats it. For another feed, change the request ID.");
    }
  }

  function openDialog() {
    const open = app.purchases.listPurchases().find((purchase) => purchase.operation === "book");
    if (phase === "booked" || (open && phase === "editing")) {
      startNewPurchase();
      output.replaceChildren();
      setPhase("editing");
      if (open) {
        writeParameters(open.parameters);
        showRetryNote();
      }
    }
    if (phase === "refused") {
      output.replaceChildren();
      setPhase("editing");
    }
    dialog.showModal();
  }

  async function quoteFeed() {
    const parameters = readParameters();
    if (app.purchases.findPurchase(parameters.request_id)) {
      throw new Error(
        `${parameters.request_id} was already sent, so a new quote cannot apply. Book shows its outcome.`,
      );
    }
    const quotes = await callApi("quote", parameters);
    quotation = { quotes, timeMs: Date.now() };
    output.replaceChildren(...renderRoutes(quotes, ["available", "unavailable"], directory.currency));
    setPhase("editing");
  }

  async function bookFeed() {
    const parameters = readParameters();
    const origin = directory.sites.find((site) => site.id === parameters.source)?.domain ?? "";
    setPhase("sending");
    const reservations = await app.purchases
      .sendPurchase("book", origin, parameters, quotation && createLimits(quotation))
      .finally(() => setPhase("editing"));
    const [primary, backup] = reservations;
    output.replaceChildren(...renderRoutes(reservations, ["confirmed", "refused"], directory.currency));
    setPhase(primary.refusal ? "refused" : "booked");
    if (dialog.open) {
      app.showReservation(origin, primary.request_id);
    }
    if (primary.refusal) {
      showNote(
        `Nothing was bought${quotation ? " at the quoted path and price" : ""}. Quote again, or change a value.`,
      );
      startNewPurchase();
      dialog.showModal();
    } else if (backup?.refusal) {
      showNote(`${primary.request_id} is booked without a backup.`);
      dialog.showModal();
    } else {
      dialog.close();
    }
  }

  startNewPurchase();
  openButton.hidden = false;
  openButton.addEventListener("click", openDialog);
  getElement("close-booking", HTMLButtonElement).addEventListener("click", () => dialog.close());
  form.addEventListener("input", (event) => {
    setPhase("editing");
    if (event.target !== getInput("request-id") || !quotation) {
      quotation = undefined;
      output.replaceChildren();
      showRetryNote();
    }
  });
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    runAction(form, output, event.submitter?.id === "book" ? bookFeed : quoteFeed);
  });
}
