import { callApi } from "./api.js";
import { createBadge, createButton, createError, createHtml, getElement, updateChildren } from "./dom.js";
import { formatInterval, formatMoney, formatNumber } from "./format.js";

/** @param {ReservationPage} page */
function describePage(page) {
  const firstIndex = page.page_index * page.page_size;
  const range = `${formatNumber(firstIndex + 1)}–${formatNumber(firstIndex + page.reservations.length)}`;
  return [
    page.match_count === 0 ? "No reservations" : `${range} of ${formatNumber(page.match_count)}`,
    page.loading_origin_count > 0 && `loading ${page.loading_origin_count} origins`,
    page.failed_origins.length > 0 && `no answer from ${page.failed_origins.join(", ")}`,
  ]
    .filter(Boolean)
    .join(" · ");
}

/** Shows one page of a search. The server holds the index, so the page size bounds the work here. */
export class ReservationList {
  #app;
  #search = getElement("search", HTMLInputElement);
  #status = getElement("status-filter", HTMLSelectElement);
  #previous = getElement("previous-page", HTMLButtonElement);
  #next = getElement("next-page", HTMLButtonElement);
  #pageIndex = 0;
  #latestCallNumber = 0;

  /** @param {App} app */
  constructor(app) {
    this.#app = app;
    getElement("list-card", HTMLElement).hidden = false;
    this.#search.addEventListener("input", () => this.#showPage(0));
    this.#status.addEventListener("change", () => this.#showPage(0));
    this.#previous.addEventListener("click", () => this.#showPage(Math.max(0, this.#pageIndex - 1)));
    this.#next.addEventListener("click", () => this.#showPage(this.#pageIndex + 1));
  }

  async refresh() {
    const callNumber = ++this.#latestCallNumber;
    const summary = getElement("list-summary", HTMLElement);
    try {
      const page = await callApi("search", {
        text: this.#search.value,
        status: this.#status.value,
        page: this.#pageIndex,
      });
      if (callNumber === this.#latestCallNumber) {
        this.#pageIndex = page.page_index;
        this.#previous.disabled = page.page_index === 0;
        this.#next.disabled = (page.page_index + 1) * page.page_size >= page.match_count;
        summary.textContent = describePage(page);
        updateChildren(
          getElement("list", HTMLElement),
          page.reservations.map((reservation) => this.#createRow(reservation)),
        );
      }
    } catch (failure) {
      summary.replaceChildren(createError(failure));
    }
  }

  /** @param {number} pageIndex */
  #showPage(pageIndex) {
    this.#pageIndex = pageIndex;
    getElement("list-scroller", HTMLElement).scrollTop = 0;
    this.refresh();
  }

  /** @param {ReservationSummary} reservation */
  #createRow(reservation) {
    const { origin, request_id } = reservation;
    return createHtml(
      "tr",
      {},
      createHtml(
        "td",
        {},
        createButton(request_id, () => this.#app.showReservation(origin, request_id)),
      ),
      createHtml("td", {}, createBadge(reservation.status)),
      createHtml("td", {}, reservation.source),
      createHtml("td", {}, reservation.destination),
      createHtml("td", { class: "number" }, formatNumber(reservation.mbps / 1000)),
      createHtml("td", {}, formatInterval(reservation)),
      createHtml(
        "td",
        { class: "number" },
        formatMoney(reservation.total_micros, this.#app.context.directory.currency),
      ),
    );
  }
}
