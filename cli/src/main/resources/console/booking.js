import { callApi } from "./api.js";
import { createBadge, createHtml, createRow, getElement, runAction } from "./dom.js";
import { formatMoney, formatRefusal } from "./format.js";

/** @param {string} id */
function getInput(id) {
  return getElement(id, HTMLInputElement);
}

function readParameters() {
  return {
    request_id: getInput("request-id").value.trim(),
    source: getInput("source").value.trim(),
    destination: getInput("destination").value.trim(),
    mbps: Math.round(1000 * getInput("gbps").valueAsNumber),
    duration_s: 60 * getInput("minutes").valueAsNumber,
    start: getInput("start").value ? new Date(getInput("start").valueAsNumber) : null,
    backup: getInput("backup").checked,
  };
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

  // The ID changes only after a final answer, so that a retry after a timeout books nothing twice.
  function generateRequestId() {
    getInput("request-id").value = `feed-${crypto.randomUUID().slice(0, 8)}`;
  }

  async function quoteFeed() {
    const quotes = await callApi("quote", readParameters());
    output.replaceChildren(...renderRoutes(quotes, ["available", "unavailable"], directory.currency));
  }

  async function bookFeed() {
    const reservations = await callApi("book", readParameters());
    generateRequestId();
    app.showReservation(reservations[0].reservation_id.split("/")[0], reservations[0].request_id);
    app.refreshList();
    if (reservations.some((reservation) => reservation.refusal)) {
      output.replaceChildren(...renderRoutes(reservations, ["confirmed", "refused"], directory.currency));
    } else {
      dialog.close();
    }
  }

  generateRequestId();
  openButton.hidden = false;
  openButton.addEventListener("click", () => dialog.showModal());
  getElement("close-booking", HTMLButtonElement).addEventListener("click", () => dialog.close());
  form.addEventListener("input", () => output.replaceChildren());
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    runAction(form, output, event.submitter?.id === "book" ? bookFeed : quoteFeed);
  });
}
