import { callApi } from "./api.js";
import { createButton, createError, createHtml, createRow, getElement, getInput, runAction } from "./dom.js";
import { formatInputTime, formatMoney, formatRefundTerms, listUserLabels } from "./format.js";
import {
  computeTotalMicros,
  createGroups,
  limitToQuotes,
  listOpenGroups,
  renderMembers,
  sendGroups,
} from "./groups.js";
import { parseDurationS, parseLabels, parseMbps, parseMicros } from "./inputs.js";

/** @typedef {{ element: HTMLElement, readFeed(): object, setDefaultId(requestId: string): void }} FeedRow */

/**
 * Returns the fields of one feed. Those of a booked `feed` cannot release anything, since a release is no part of a group.
 * @param {{ source: string, destination: string, mbps: number }} values
 * @param {BookedFeed | undefined} feed
 * @param {() => void} removeListener
 * @returns {FeedRow}
 */
function createFeedRow({ source, destination, mbps }, feed, removeListener) {
  const createField = (/** @type {string} */ name, /** @type {import("./dom.js").Attributes} */ attributes) =>
    createHtml("input", { name, autocomplete: "off", ...attributes });
  const fields = {
    "Request ID": createField("request_id", feed ? { value: feed.reservation.request_id, readonly: "" } : {}),
    Source: createField("source", { value: source, list: "source-sites", required: "" }),
    Destination: createField("destination", { value: destination, list: "destination-sites", required: "" }),
    Gbps: createField("gbps", { value: mbps / 1000, inputmode: "decimal", required: "" }),
    Backup: createField("backup", { type: "checkbox", ...(feed?.backups.length && { checked: "", disabled: "" }) }),
  };
  const element = createHtml(
    "div",
    { class: "feed-row" },
    ...Object.entries(fields).map(([name, field]) =>
      createHtml("label", { class: "field" }, createHtml("span", {}, name), field),
    ),
    feed ? "" : createButton("×", removeListener, { "aria-label": "Remove this feed" }),
  );
  return {
    element,
    setDefaultId(requestId) {
      fields["Request ID"].placeholder = requestId;
    },
    readFeed: () => ({
      request_id: fields["Request ID"].value.trim() || fields["Request ID"].placeholder,
      booked: Boolean(feed),
      origin: feed?.reservation.reservation_id.split("/")[0],
      source: fields.Source.value.trim(),
      destination: fields.Destination.value.trim(),
      mbps: parseMbps(fields.Gbps.value),
      backup: fields.Backup.checked,
    }),
  };
}

/**
 * Returns the labels that all `feeds` share, for a feed that joins them.
 * @param {BookedFeed[]} feeds
 */
function findSharedLabels(feeds) {
  const labelLists = feeds.map((feed) => listUserLabels(feed.reservation.labels));
  return labelLists[0].filter((label) => labelLists.every((labels) => labels.includes(label)));
}

/** The dialog that books or changes all feeds of a match, with their backups and extensions, or none. */
export class MatchForm {
  #app;
  #dialog = getElement("match", HTMLDialogElement);
  #form = getElement("match-form", HTMLFormElement);
  #output = getElement("match-result", HTMLOutputElement);
  /** @type {FeedRow[]} */
  #rows = [];
  /** @type {{ label: string, startMs: number, durationS: number } | undefined} The earliest feed of a booked match. */
  #original;
  /** @type {GroupMember[] | undefined} The plan that is shown for the values in the form, limited to its prices. */
  #quotedPlan;
  #sending = false;
  #booked = true;

  /** @param {App} app */
  constructor(app) {
    this.#app = app;
    const openButton = getElement("open-match", HTMLButtonElement);
    openButton.hidden = false;
    openButton.addEventListener("click", () => this.open());
    getElement("close-match", HTMLButtonElement).addEventListener("click", () => this.#dialog.close());
    getElement("add-feed", HTMLButtonElement).addEventListener("click", () => {
      const getLastValue = (/** @type {string} */ name) =>
        [...this.#form.querySelectorAll("input")].findLast((input) => input.name === name)?.value ?? "";
      this.#addRow({ source: getLastValue("source"), destination: getLastValue("destination"), mbps: 6000 });
      this.#rows.at(-1)?.element.querySelector("input")?.focus();
    });
    this.#form.addEventListener("input", () => this.#handleEdit());
    this.#form.addEventListener("submit", (event) => {
      event.preventDefault();
      const book = event.submitter?.id === "book-match";
      runAction(this.#form, this.#output, () => (book ? this.#bookMatch() : this.#quoteMatch()));
    });
  }

  /**
   * Shows the booked `feeds` of `label`. Without them it shows a new match, or the one that is not booked yet.
   * @param {string} [label]
   * @param {BookedFeed[]} feeds earliest first
   */
  open(label, feeds = []) {
    if (!this.#sending && (label || this.#original || this.#booked)) {
      this.#booked = false;
      this.#form.reset();
      this.#rows = [];
      getElement("match-title", HTMLElement).textContent = label ? `Change ${label}` : "Book a match";
      getInput("match-name").required = !label;
      getInput("match-name").readOnly = getInput("match-start").required = Boolean(label);
      getElement("match-start-label", HTMLElement).textContent = label
        ? "Local start of the first feed"
        : "Local start (empty for now)";
      this.#original = undefined;
      if (label) {
        this.#writeFeeds(label, feeds);
      } else {
        this.#addRow({ source: "", destination: "", mbps: 6000 });
      }
    }
    this.#dialog.showModal();
  }

  /**
   * @param {string} label
   * @param {BookedFeed[]} feeds
   */
  #writeFeeds(label, feeds) {
    const { start, end } = feeds[0].reservation;
    const minutes = Math.ceil((Date.parse(end) - Date.parse(start)) / 60_000);
    getInput("match-name").value = label.slice(label.indexOf(":") + 1);
    getInput("match-start").value = formatInputTime(start).slice(0, "YYYY-MM-DDTHH:MM".length);
    getInput("match-minutes").value = String(minutes);
    getInput("match-labels").value = findSharedLabels(feeds)
      .filter((shared) => shared !== label)
      .join(", ");
    // The shown values are the reference, so that a field that is not edited shifts nothing.
    this.#original = { label, startMs: Date.parse(getInput("match-start").value), durationS: 60 * minutes };
    for (const feed of feeds) {
      this.#addRow(feed.reservation, feed);
    }
  }

  /**
   * @param {{ source: string, destination: string, mbps: number }} values
   * @param {BookedFeed} [feed]
   */
  #addRow(values, feed) {
    const row = createFeedRow(values, feed, () => this.#showRows(this.#rows.filter((other) => other !== row)));
    this.#showRows([...this.#rows, row]);
  }

  /** @param {FeedRow[]} rows */
  #showRows(rows) {
    this.#rows = rows;
    getElement("match-feeds", HTMLElement).replaceChildren(...rows.map((row) => row.element));
    this.#handleEdit();
  }

  #getLabel() {
    return this.#original?.label ?? `match:${getInput("match-name").value.trim()}`;
  }

  #handleEdit() {
    const words = getInput("match-name")
      .value.normalize("NFD")
      .replace(/\p{M}/gu, "")
      .match(/[A-Za-z0-9]+/g);
    for (const [index, row] of this.#rows.entries()) {
      row.setDefaultId(`${words?.join("-").slice(0, 80) ?? "feed"}-${index + 1}`);
    }
    this.#quotedPlan = undefined;
    getElement("book-match-controls", HTMLFieldSetElement).disabled = false;
    this.#output.replaceChildren();
    if (listOpenGroups(this.#app, this.#getLabel(), "feeds").length > 0) {
      this.#showNote("This match was already sent, and Book repeats that request. It buys nothing twice.");
    }
  }

  /** @param {string} text */
  #showNote(text) {
    this.#output.append(createHtml("p", { class: "warning" }, text));
  }

  async #fetchPlan() {
    if (this.#rows.length === 0) {
      throw new Error("Add at least one feed.");
    }
    const label = this.#getLabel();
    const startMs = Date.parse(getInput("match-start").value);
    const durationS = parseDurationS(getInput("match-minutes").value);
    const startShiftS = this.#original ? (startMs - this.#original.startMs) / 1000 : 0;
    const running = this.#original && startMs < Date.now();
    const separatorIndex = label.indexOf(":");
    const plan = await callApi("feeds_plan", {
      label,
      labels: {
        ...parseLabels(getInput("match-labels").value),
        [label.slice(0, separatorIndex)]: label.slice(separatorIndex + 1),
      },
      start: running || Number.isNaN(startMs) ? undefined : new Date(startMs),
      duration_s: running ? Math.max(1, Math.ceil(durationS - (Date.now() - startMs) / 1000)) : durationS,
      start_shift_s: startShiftS,
      end_shift_s: this.#original ? startShiftS + durationS - this.#original.durationS : 0,
      max_price_micros: parseMicros(getInput("match-max-price").value),
      feeds: this.#rows.map((row) => row.readFeed()),
    });
    if (plan.length === 0) {
      throw new Error("These values are already booked.");
    }
    return plan;
  }

  async #quoteMatch() {
    const plan = await this.#fetchPlan();
    const { currency } = this.#app.context.directory;
    const quotes = plan.map((member) => member.quote).filter((quote) => quote.available);
    const originCount = new Set(plan.map((member) => member.origin)).size;
    const title = `${this.#original ? "Difference" : "Total"}${quotes.length < plan.length ? " of the available ones" : ""}`;
    const hops = quotes.flatMap((quote) => quote.hops);
    const notes = [
      hops.length > 0 && formatRefundTerms(hops, currency),
      originCount > 1 && `The sources are at ${originCount} carriers, and each books its part whole or not at all.`,
    ];
    this.#quotedPlan = limitToQuotes(plan);
    this.#output.replaceChildren();
    if (this.#original && quotes.length < plan.length) {
      this.#showNote(
        "Each is quoted alone. An unavailable one can still get the room that the others give up, at its current price.",
      );
    }
    this.#output.append(
      ...renderMembers(plan, currency),
      createRow(
        createHtml("strong", {}, title),
        createHtml("strong", {}, formatMoney(computeTotalMicros(plan), currency)),
      ),
      ...notes.flatMap((text) => (text ? [createHtml("p", { class: "muted" }, text)] : [])),
    );
    getElement("book-match-controls", HTMLFieldSetElement).disabled = false;
  }

  async #bookMatch() {
    const label = this.#getLabel();
    const openGroups = listOpenGroups(this.#app, label, "feeds");
    const quoted = Boolean(this.#quotedPlan);
    const plan = openGroups.length > 0 ? [] : (this.#quotedPlan ?? (await this.#fetchPlan()));
    this.#sending = true;
    const groups = openGroups.length > 0 ? openGroups : createGroups(plan, label, "feeds");
    const { confirmed, problems } = await sendGroups(this.#app, groups);
    this.#sending = false;
    this.#quotedPlan = undefined;
    this.#booked = confirmed.length > 0;
    getElement("book-match-controls", HTMLFieldSetElement).disabled =
      listOpenGroups(this.#app, label, "feeds").length === 0;
    if (this.#booked && this.#dialog.open) {
      const leftIds = confirmed.flatMap((reservation) => reservation.left_behind);
      const leftNote = leftIds.length > 0 ? ` Not moved along, for lack of this label: ${leftIds.join(", ")}.` : "";
      this.#app.showLabel(label, `Confirmed: ${confirmed.length}.${leftNote}`);
    }
    if (problems.length === 0) {
      this.#dialog.close();
      return;
    }
    const unavailable = plan.filter((member) => !member.quote.available);
    this.#output.replaceChildren(
      ...problems.map(createError),
      ...renderMembers(unavailable, this.#app.context.directory.currency),
    );
    if (this.#booked) {
      this.#showNote(`Confirmed at the other carriers: ${confirmed.map((item) => item.request_id).join(", ")}.`);
    } else if (quoted && problems.some((text) => text.includes("refused: price"))) {
      this.#showNote("They do not all fit at the quoted prices. Book now accepts other paths at their current prices.");
      getElement("book-match-controls", HTMLFieldSetElement).disabled = false;
    } else if (
      plan.length > 0 &&
      unavailable.length === 0 &&
      problems.some((text) => text.includes("refused: capacity"))
    ) {
      this.#showNote("Each would fit alone, but not all together. Lower a bandwidth, or remove a feed or a backup.");
    }
    this.#dialog.showModal();
  }
}
