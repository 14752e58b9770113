import { callApi } from "./api.js";
import { createBadge, createButton, createError, createHtml, getElement, updateChildren } from "./dom.js";
import { formatDomains, formatInterval, formatMoney, formatNumber, isServing, listUserLabels } from "./format.js";

/**
 * @param {ReservationPage} page
 * @param {string[]} staleOrigins
 */
function describePage(page, staleOrigins) {
  const firstIndex = page.page_index * page.page_size;
  const range = `${formatNumber(firstIndex + 1)}–${formatNumber(firstIndex + page.reservations.length)}`;
  const complete = page.loading_origin_count === 0 && staleOrigins.length === 0;
  return [
    page.match_count === 0
      ? `No reservations${complete ? "" : " known"}`
      : `${range} of ${formatNumber(page.match_count)}`,
    page.loading_origin_count > 0 && `loading ${page.loading_origin_count} origins`,
    page.lagging && "many changes: some appear within a minute",
    staleOrigins.length > 0 && `stale: no answer from ${formatDomains(staleOrigins)}`,
  ]
    .filter(Boolean)
    .join(" · ");
}

/**
 * Returns the label that a row shows: the one that was searched for, or else the match, or else the first.
 * @param {Record<string, string>} labels
 * @param {string} searchText
 */
function selectLabel(labels, searchText) {
  const texts = listUserLabels(labels);
  const query = searchText.trim().toLowerCase();
  return (
    texts.find((label) => query !== "" && label.toLowerCase().includes(query)) ??
    texts.find((label) => label.startsWith("match:")) ??
    texts.at(0)
  );
}

/** Shows one page of a search. The server holds the index, so the page size bounds the work here. */
export class ReservationList {
  #app;
  #search = getElement("search", HTMLInputElement);
  #status = getElement("status-filter", HTMLSelectElement);
  #day = getElement("day-filter", HTMLInputElement);
  #order = getElement("order", HTMLSelectElement);
  #previous = getElement("previous-page", HTMLButtonElement);
  #next = getElement("next-page", HTMLButtonElement);
  #pageIndex = 0;
  #latestCallNumber = 0;
  #polling = false;
  /** @type {string[]} */
  #downOrigins = [];

  /** @param {App} app */
  constructor(app) {
    this.#app = app;
    getElement("list-card", HTMLElement).hidden = false;
    this.#search.addEventListener("input", () => this.#showPage(0));
    for (const filter of [this.#status, this.#day, this.#order]) {
      filter.addEventListener("change", () => this.#showPage(0));
    }
    this.#previous.addEventListener("click", () => this.#showPage(Math.max(0, this.#pageIndex - 1)));
    this.#next.addEventListener("click", () => this.#showPage(this.#pageIndex + 1));
  }

  /** @param {Overview} overview shows that an origin is down long before its listing fails */
  async update({ nodes_by_domain: nodesByDomain }) {
    this.#downOrigins = this.#app.context.origins.filter(
      (origin) => !isServing(nodesByDomain[origin]) && nodesByDomain[origin].every((node) => node.role !== "unknown"),
    );
    if (!this.#polling) {
      this.#polling = true;
      await this.refresh();
      this.#polling = false;
    }
  }

  async refresh() {
    const callNumber = ++this.#latestCallNumber;
    const summary = getElement("list-summary", HTMLElement);
    try {
      const page = await callApi("search", {
        text: this.#search.value,
        status: this.#status.value,
        ...(this.#day.value && {
          from: new Date(`${this.#day.value}T00:00`),
          to: new Date(`${this.#day.value}T24:00`),
        }),
        sort_by_start: this.#order.value === "start",
        page: this.#pageIndex,
      });
      if (callNumber === this.#latestCallNumber) {
        this.#pageIndex = page.page_index;
        this.#previous.disabled = page.page_index === 0;
        this.#next.disabled = (page.page_index + 1) * page.page_size >= page.match_count;
        const staleOrigins = [...new Set([...page.failed_origins, ...this.#downOrigins])];
        summary.textContent = describePage(page, staleOrigins);
        updateChildren(
          getElement("list", HTMLElement),
          page.reservations.map((reservation) =>
            this.#createRow(reservation, staleOrigins.includes(reservation.origin)),
          ),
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

  /**
   * @param {ReservationSummary} reservation
   * @param {boolean} stale
   */
  #createRow(reservation, stale) {
    const { origin, request_id } = reservation;
    const label = selectLabel(reservation.labels, this.#search.value);
    return createHtml(
      "tr",
      stale ? { class: "stale-row", title: `${origin} does not answer` } : {},
      createHtml(
        "td",
        {},
        createButton(request_id, () => this.#app.showReservation(origin, request_id)),
      ),
      createHtml("td", {}, createBadge(reservation.status)),
      createHtml("td", { class: "label" }, label ? createButton(label, () => this.#app.showLabel(label)) : ""),
      createHtml("td", {}, `${reservation.source} → ${reservation.destination}`),
      createHtml("td", { class: "number" }, formatNumber(reservation.mbps / 1000)),
      createHtml("td", { class: "time" }, formatInterval(reservation)),
      createHtml(
        "td",
        { class: "number" },
        formatMoney(reservation.total_micros, this.#app.context.directory.currency),
      ),
    );
  }
}
