import { callApi } from "./api.js";
import { createBadge, createButton, createError, createHtml, getElement, updateChildren } from "./dom.js";
import { describeFreshness, formatInterval, formatMoney, formatNumber, listUserLabels } from "./format.js";
import { readLocalDay } from "./inputs.js";

/** @param {FeedPage} page */
function describePage(page) {
  const firstIndex = page.page_index * page.page_size;
  const range = `${formatNumber(firstIndex + 1)}–${formatNumber(firstIndex + page.feeds.length)}`;
  const freshness = describeFreshness(page.origins_by_freshness);
  const count =
    page.match_count === 0 ? `No feeds${freshness ? " known" : ""}` : `${range} of ${formatNumber(page.match_count)}`;
  return freshness ? `${count} · ${freshness}` : count;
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
export class FeedList {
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

  async update() {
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
        ...readLocalDay(this.#day, "day"),
        sort_by_start: this.#order.value === "start",
        page: this.#pageIndex,
      });
      if (callNumber === this.#latestCallNumber) {
        this.#pageIndex = page.page_index;
        this.#previous.disabled = page.page_index === 0;
        this.#next.disabled = (page.page_index + 1) * page.page_size >= page.match_count;
        const { STALE: silent = [], UNAUTHORIZED: unauthorized = [] } = page.origins_by_freshness;
        const staleOrigins = [...silent, ...unauthorized];
        const updated = this.#updateRows(
          page.feeds.map((feed) => this.#createRow(feed, staleOrigins.includes(feed.origin))),
        );
        summary.textContent = summary.title = updated ? describePage(page) : "Paused while the focus is in the list";
        updateChildren(
          getElement("announcements", HTMLElement),
          page.announcements.map((announcement) =>
            this.#createAnnouncement(announcement, staleOrigins.includes(announcement.first.origin)),
          ),
        );
      }
    } catch (failure) {
      if (callNumber === this.#latestCallNumber) {
        summary.replaceChildren(createError(failure));
      }
    }
  }

  /**
   * Keeps the row with the keyboard's focus where it is on the screen. Returns false, and changes nothing, if `rows` lack it.
   * @param {HTMLTableRowElement[]} rows
   */
  #updateRows(rows) {
    const list = getElement("list", HTMLElement);
    const focusedRow = list.querySelector(":focus-visible")?.closest("tr");
    const successor = rows.find((row) => row.dataset.key === focusedRow?.dataset.key);
    if (focusedRow && !successor) {
      return false;
    }
    const oldTop = focusedRow?.getBoundingClientRect().top ?? 0;
    const buttonIndex = [...(focusedRow?.querySelectorAll("button") ?? [])].findIndex((button) =>
      button.matches(":focus"),
    );
    updateChildren(list, rows);
    if (successor?.isConnected) {
      successor.querySelectorAll("button")[buttonIndex]?.focus({ preventScroll: true });
      getElement("list-scroller", HTMLElement).scrollTop += successor.getBoundingClientRect().top - oldTop;
    }
    return true;
  }

  /**
   * Returns a button that lists the announced feeds and opens the first.
   * @param {Announcement} announcement
   * @param {boolean} stale
   */
  #createAnnouncement({ status, feed_count: feedCount, first }, stale) {
    const showFeeds = () => {
      this.#search.value = this.#day.value = "";
      this.#status.value = status;
      this.#showPage(0);
      this.#app.showFeed(first.origin, first.feed_id);
    };
    const others = feedCount > 1 ? `and ${formatNumber(feedCount - 1)} more are` : "is";
    return createButton(`${first.feed_id} ${others} ${status}`, showFeeds, {
      class: stale ? "badge stale-row" : "badge",
      "data-status": status,
    });
  }

  /** @param {number} pageIndex */
  #showPage(pageIndex) {
    this.#pageIndex = pageIndex;
    getElement("list-scroller", HTMLElement).scrollTop = 0;
    this.refresh();
  }

  /**
   * @param {FeedSummary} feed
   * @param {boolean} stale
   */
  #createRow(feed, stale) {
    const { origin, feed_id } = feed;
    const label = selectLabel(feed.labels, this.#search.value);
    return createHtml(
      "tr",
      {
        "data-key": `${origin}/${feed_id}`,
        ...(stale && { class: "stale-row", title: `The feeds of ${origin} may be out of date` }),
      },
      createHtml(
        "td",
        {},
        createButton(feed_id, () => this.#app.showFeed(origin, feed_id)),
      ),
      createHtml("td", {}, createBadge(feed.status)),
      createHtml("td", { class: "label" }, label ? createButton(label, () => this.#app.showLabel(label)) : ""),
      createHtml("td", { class: "sites" }, `${feed.source} → ${feed.destination}`),
      createHtml("td", { class: "number gbps" }, formatNumber(feed.mbps / 1000)),
      createHtml("td", { class: "time" }, formatInterval(feed)),
      createHtml("td", { class: "number" }, formatMoney(feed.net_micros, this.#app.context.directory.currency)),
    );
  }
}
