import { callApi } from "./api.js";
import { createBadge, createHtml, createRow, getElement, getInput, runAction } from "./dom.js";
import { formatAlternatives, formatInputTime, formatMoney, formatRefundTerms, formatRefusal } from "./format.js";
import { parseDurationS, parseLabels, parseMbps, parseMicros } from "./inputs.js";

/** @typedef {"editing" | "sending" | "refused" | "booked"} Phase */

/** For this long, "now" means the start that was quoted. With hourly rates, each second has another price. */
const QUOTED_START_VALIDITY_MS = 30_000;

/**
 * @param {Relations} relations
 * @returns {PurchaseParameters & { source: string }}
 */
function readParameters(relations) {
  return {
    request_id: getInput("request-id").value.trim(),
    source: getInput("source").value.trim(),
    destination: getInput("destination").value.trim(),
    mbps: parseMbps(getInput("gbps").value),
    duration_s: parseDurationS(getInput("minutes").value),
    start: getInput("start").value ? new Date(getInput("start").value).toISOString() : undefined,
    backup: getInput("backup").checked,
    max_price_micros: parseMicros(getInput("max-price").value),
    labels: parseLabels(getInput("labels").value),
    ...relations,
  };
}

/** @param {PurchaseParameters} parameters */
function writeParameters({
  request_id,
  source = "",
  destination = "",
  mbps = 0,
  duration_s = 0,
  start,
  backup = false,
  labels = {},
  max_price_micros: maxMicros,
}) {
  getInput("request-id").value = request_id;
  getInput("source").value = source;
  getInput("destination").value = destination;
  getInput("gbps").value = String(mbps / 1000);
  getInput("minutes").value = String(duration_s / 60);
  getInput("start").step = start && Date.parse(start) % 60_000 !== 0 ? "1" : "60";
  getInput("start").value = start ? formatInputTime(start) : "";
  getInput("labels").value = Object.entries(labels)
    .map((label) => label.join(":"))
    .join(", ");
  getInput("max-price").value = maxMicros ? maxMicros.padStart(7, "0").replace(/(\d{6})$/, ".$1") : "";
  getInput("backup").checked = backup;
}

/**
 * Returns "feed:r1" for "feed", "feed:r2" for "feed:r1", and so on.
 * @param {string} requestId
 */
function createRevisionId(requestId) {
  return requestId.replace(/(?::r(\d+))?$/, (_, revision = 0) => `:r${Number(revision) + 1}`);
}

/**
 * Returns the form's values for a change or a backup of `reservation`.
 * @param {keyof Relations} relation
 * @param {Reservation} reservation
 * @returns {PurchaseParameters}
 */
function createRelatedParameters(relation, { request_id, source, destination, mbps, start, end, labels }) {
  const change = relation === "replaces";
  const started = Date.parse(start) <= Date.now();
  const startMs = started && !change ? Date.now() : Date.parse(start);
  return {
    request_id: change ? createRevisionId(request_id) : `${request_id}:backup`,
    source,
    destination,
    mbps,
    start: started ? undefined : start,
    duration_s: 60 * Math.ceil((Date.parse(end) - startMs) / 60_000),
    // A backup with the labels of `book` would count as part of that schedule.
    labels: Object.fromEntries(Object.entries(labels).filter(([name]) => change || !name.startsWith("book."))),
  };
}

/**
 * @param {Quote} quote
 * @param {string} currency
 */
function renderQuoteNotes({ available, alternatives, hops, replaced_credit_micros: creditMicros }, currency) {
  return [
    available && creditMicros && `The replaced reservation is credited ${formatMoney(creditMicros, currency)}.`,
    available && formatRefundTerms(hops, currency),
    alternatives && formatAlternatives(alternatives),
  ].flatMap((text) => (text ? [createHtml("p", { class: "muted" }, text)] : []));
}

/**
 * Returns the parameters that restrict a booking to the quoted paths and prices. A route that was not quoted as
 * available may cost nothing.
 * @param {{ quotes: Quote[], timeMs: number }} quotation
 * @param {boolean} change a change without a start keeps the old one, from which its duration counts
 */
function createLimits({ quotes, timeMs }, change) {
  const [primaryLimit, backupLimit] = [quotes[0], quotes[1]].map((quote) =>
    quote?.available ? { path: quote.path, max_price_micros: quote.total_micros } : { max_price_micros: "0" },
  );
  const start = !change && Date.now() - timeMs < QUOTED_START_VALIDITY_MS ? { start: quotes[0].start } : {};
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
 * @returns {App["openBooking"]}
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
  /** @type {Relations} */
  let relations = {};

  /** @param {Relations} source */
  function setRelations({ replaces, diverse_from }) {
    relations = { replaces, diverse_from };
    getElement("booking-title", HTMLElement).textContent = replaces
      ? `Change ${replaces}`
      : diverse_from
        ? `Add a backup to ${diverse_from}`
        : "Book a feed";
    getElement("start-label", HTMLElement).textContent = `Local start (empty ${replaces ? "to keep it" : "for now"})`;
    getInput("backup")
      .closest("label")
      ?.toggleAttribute("hidden", Boolean(replaces || diverse_from));
  }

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
    if (
      phase === "booked" ||
      (phase !== "sending" && (relations.replaces || relations.diverse_from)) ||
      (open && phase === "editing")
    ) {
      startNewPurchase();
      setRelations(open?.parameters ?? {});
      getInput("labels").value = "";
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
    const parameters = readParameters(relations);
    if (app.purchases.findPurchase(parameters.request_id)) {
      throw new Error(
        `${parameters.request_id} was already sent, so a new quote cannot apply. Book shows its outcome.`,
      );
    }
    const quotes = await callApi("quote", parameters);
    quotation = { quotes, timeMs: Date.now() };
    output.replaceChildren(
      ...renderRoutes(quotes, ["available", "unavailable"], directory.currency),
      ...renderQuoteNotes(quotes[0], directory.currency),
    );
    setPhase("editing");
  }

  async function bookFeed() {
    const parameters = readParameters(relations);
    const origin = directory.sites.find((site) => site.id === parameters.source)?.domain ?? "";
    setPhase("sending");
    const reservations = await app.purchases
      .sendPurchase("book", origin, parameters, quotation && createLimits(quotation, Boolean(relations.replaces)))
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
      getInput("request-id").value = createRevisionId(primary.request_id);
      quotation = undefined;
      dialog.showModal();
      if (primary.refusal.reason === "capacity") {
        // The refusal is already shown, so a failure of this advice needs no message.
        const [quote] = await callApi("quote", parameters).catch(() => []);
        if (quote?.alternatives) {
          showNote(formatAlternatives(quote.alternatives));
        }
      }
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
  return (relation, reservation) => {
    if (phase !== "sending") {
      quotation = undefined;
      output.replaceChildren();
      writeParameters(createRelatedParameters(relation, reservation));
      setRelations({ [relation]: reservation.request_id });
      setPhase("editing");
      showRetryNote();
    }
    dialog.showModal();
  };
}
