import { callApi } from "./api.js";
import {
  cancelAction,
  createError,
  createHtml,
  createRow,
  createWarnings,
  getElement,
  getInput,
  runAction,
} from "./dom.js";
import { FeedFields } from "./feed-fields.js";
import { formatMoney, formatRefundTerms, sumMicros } from "./format.js";
import { PurchaseError } from "./purchases.js";
import { listRoutes, Quotation, renderMembers } from "./quotes.js";

/** The dialog that books or changes one feed, or all feeds of a match. */
export class BookingForm {
  #app;
  #dialog = getElement("booking", HTMLDialogElement);
  #form = getElement("booking-form", HTMLFormElement);
  #output = getElement("booking-result", HTMLOutputElement);
  #bookControls = getElement("book-controls", HTMLFieldSetElement);
  #fields = new FeedFields([], () => {});
  /** @type {string | undefined} The label whose feeds are being changed. */
  #label;
  /** @type {string | undefined} The title of a new booking that is not confirmed yet. Closing keeps its values. */
  #draftTitle;
  /** @type {Quotation | undefined} The quote that is shown for the values in the form. */
  #quotation;
  /** @type {Purchase | undefined} The purchase that the remaining rows complete. */
  #partialPurchase;
  #buying = false;
  /** False after the quoted routes, each chosen alone, have lacked the capacity for all members together. */
  #fixesRoutes = true;

  /** @param {App} app */
  constructor(app) {
    this.#app = app;
    this.#showSites();
    const listenersByButtonId = {
      "open-booking": () => this.#openDraft(false),
      "open-match": () => this.#openDraft(true),
      "close-booking": () => this.#dialog.close(),
      "add-feed": () => this.#fields.addRow(),
    };
    for (const [id, listener] of Object.entries(listenersByButtonId)) {
      getElement(id, HTMLButtonElement).hidden = false;
      getElement(id, HTMLButtonElement).addEventListener("click", listener);
    }
    this.#form.addEventListener("input", () => this.#handleEdit());
    this.#form.addEventListener("submit", async (event) => {
      event.preventDefault();
      const buying = event.submitter?.id === "book";
      this.#buying = buying;
      await runAction(this.#form, this.#output, (signal) => (buying ? this.#bookFeeds() : this.#showQuote(signal)));
      if (buying) {
        this.#buying = false;
      }
    });
  }

  /**
   * @param {Feed[]} feeds earliest first
   * @param {string} [label] the label that selected `feeds`
   * @param {string} [warning] why `feeds` may not be all that have `label`
   */
  openChange(feeds, label, warning) {
    if (this.#buying) {
      const title = getElement("booking-title", HTMLElement).textContent;
      throw new Error(`The form still waits for the answer to "${title}". Try again afterwards.`);
    }
    this.#resetForm(`Change ${label ?? feeds[0].feed_id}`, feeds, label, false, warning);
    this.#dialog.showModal();
    this.#refreshSites();
  }

  /** @param {boolean} match */
  #openDraft(match) {
    const title = match ? "Book a match" : "Book a feed";
    if (!this.#buying && this.#draftTitle !== title) {
      this.#resetForm(title, [], undefined, match);
      // With the ID of a booking that has no answer, entering that feed again cannot buy it twice.
      const openMember = this.#app.purchases
        .listOpenPurchases()
        .flat()
        .flatMap(({ members }) => members)
        .find(({ request }) => request);
      this.#fields.addRow(match ? "" : (openMember?.id ?? `feed-${crypto.randomUUID().slice(0, 8)}`));
    }
    this.#dialog.showModal();
    this.#refreshSites();
  }

  /** Carriers add and move sites while the page is open. After a failure the form keeps the earlier ones. */
  async #refreshSites() {
    const context = await callApi("context").catch(() => undefined);
    if (context) {
      this.#app.context.directory.sites = context.directory.sites;
      this.#showSites();
    }
  }

  #showSites() {
    const { directory, origins } = this.#app.context;
    const sites = directory.sites.toSorted((first, second) => first.id.localeCompare(second.id));
    const sitesByListId = {
      "source-sites": sites.filter((site) => origins.includes(site.domain)),
      "destination-sites": sites,
    };
    for (const [listId, listed] of Object.entries(sitesByListId)) {
      getElement(listId, HTMLDataListElement).replaceChildren(
        ...listed.map((site) => createHtml("option", { value: site.id }, site.domain)),
      );
    }
  }

  /**
   * @param {string} title
   * @param {Feed[]} feeds
   * @param {string | undefined} label
   * @param {boolean} newMatch
   * @param {string} [warning]
   */
  #resetForm(title, feeds, label, newMatch, warning) {
    cancelAction(this.#form);
    this.#partialPurchase = undefined;
    this.#fixesRoutes = true;
    this.#label = label;
    this.#draftTitle = feeds.length === 0 ? title : undefined;
    this.#fields = new FeedFields(feeds, () => this.#handleEdit(), warning);
    getElement("booking-title", HTMLElement).textContent = title;
    getElement("start-label", HTMLElement).textContent =
      `Local start${[" (empty for now)", ""][feeds.length] ?? " of the first feed"}`;
    getInput("start").required = feeds.length > 0;
    getInput("match-name").required = newMatch;
    getElement("match-field", HTMLElement).hidden = !newMatch;
    getElement("add-feed", HTMLElement).hidden = !newMatch && !label;
    this.#handleEdit();
  }

  #listOrigins() {
    const sources = this.#fields.listSources();
    return [
      ...new Set(
        this.#app.context.directory.sites.filter(({ id }) => sources.includes(id)).map(({ domain }) => domain),
      ),
    ];
  }

  #handleEdit() {
    const origins = this.#listOrigins();
    this.#fields.setDefaultIds(this.#label?.replace(/^[^:]*:/, "") ?? getInput("match-name").value);
    this.#quotation = undefined;
    this.#bookControls.disabled = false;
    this.#output.replaceChildren();
    getElement("book", HTMLElement).textContent =
      origins.length > 1
        ? "Book carrier by carrier"
        : `Book${this.#fields.listSources().length > 1 ? " all or none" : ""}`;
    getElement("origins-note", HTMLElement).hidden = origins.length < 2;
  }

  /**
   * Each member is quoted alone, so one that lacks capacity may get what another revision in its group gives up.
   * @param {Quotation} quotation
   */
  #maySucceed({ members, unavailable, originCount }) {
    return unavailable.every(
      (member) =>
        member.quote.refusal?.reason === "capacity" &&
        originCount === 1 &&
        members.some((other) => other !== member && other.revision),
    );
  }

  #fetchQuotes() {
    this.#fields.checkOrigins(this.#app.context.directory);
    return Quotation.fetchQuotes(this.#fields.readFeeds());
  }

  /** @param {AbortSignal} signal */
  async #showQuote(signal) {
    const quotation = await this.#fetchQuotes();
    signal.throwIfAborted();
    const { members, unavailable, netMicros } = quotation;
    const { currency } = this.#app.context.directory;
    const hops = members
      .filter(({ quote }) => quote.available)
      .flatMap(listRoutes)
      .flatMap((route) => route.hops);
    const scope = unavailable.length > 0 ? " of the available ones" : this.#partialPurchase ? " of the rest" : "";
    const title = `${this.#draftTitle ? "Total" : "Difference"}${scope}`;
    this.#quotation = quotation;
    this.#bookControls.disabled = !this.#maySucceed(quotation);
    this.#output.replaceChildren(...renderMembers(members, currency));
    if (this.#maySucceed(quotation)) {
      const note =
        "Each is quoted alone. An unavailable one can still get the capacity that the others give up, at its current price.";
      const runningMicros = sumMicros(members.map((member) => member.running_micros));
      const runningNote = `This is a maximum. It includes ${formatMoney(runningMicros, currency)} for the next minute on air, which is not credited once it has passed.`;
      this.#output.append(
        createRow(createHtml("strong", {}, title), createHtml("strong", {}, formatMoney(netMicros, currency))),
        runningMicros === "0" ? "" : createHtml("p", { class: "muted" }, runningNote),
        hops.length > 0 ? createHtml("p", { class: "muted" }, formatRefundTerms(hops, currency)) : "",
        ...createWarnings([
          unavailable.length > 0 && note,
          !this.#fixesRoutes &&
            "To fit together, the feeds may take other routes, with other refund terms, within these amounts.",
          ...this.#fields.describeRerouteLimits(members, currency),
        ]),
      );
    }
  }

  /**
   * @param {Purchase} purchase
   * @param {Member[]} confirmed
   */
  #keepRemainder(purchase, confirmed) {
    const { sites } = this.#app.context.directory;
    const origins = new Set(confirmed.map(({ origin }) => origin));
    this.#partialPurchase = purchase;
    this.#fields.removeConfirmedRows((source) => sites.some(({ id, domain }) => id === source && origins.has(domain)));
    this.#handleEdit();
    this.#bookControls.disabled = true;
  }

  /** The user may have closed the dialog, so a failure opens it again. */
  async #bookFeeds() {
    await this.#buyQuotedFeeds().catch((failure) => {
      this.#dialog.showModal();
      throw failure;
    });
  }

  async #buyQuotedFeeds() {
    const shownQuotation = this.#quotation;
    const quotation = shownQuotation ?? (await this.#fetchQuotes());
    const { currency } = this.#app.context.directory;
    // Book stays disabled until the next edit or quote, so that a repeated click starts no second purchase.
    this.#bookControls.disabled = true;
    this.#quotation = undefined;
    const current = (await shownQuotation?.refetchForSeveralOrigins()) ?? quotation;
    if (!this.#maySucceed(current)) {
      this.#output.replaceChildren(
        createError("Nothing was bought or changed."),
        ...renderMembers(current.unavailable, currency),
      );
      this.#dialog.showModal();
      return;
    }
    const members =
      shownQuotation?.limitMembers(this.#fixesRoutes) ??
      quotation.members.map(({ origin, id, request, revision }) => ({ origin, id, request, revision }));
    const costText = await this.#app.purchases
      .buyMembers(members, () => this.#dialog.open, this.#partialPurchase)
      .catch((failure) => {
        if (failure instanceof PurchaseError && failure.partial) {
          this.#keepRemainder(failure.partial.purchase, failure.partial.confirmed);
        } else if (failure instanceof PurchaseError) {
          this.#partialPurchase = undefined;
        }
        if (members.length > 1 && current.unavailable.length === 0 && failure.refusal?.reason === "capacity") {
          failure.message += " Each was available alone, but not all together.";
          if (shownQuotation && this.#fixesRoutes) {
            this.#fixesRoutes = false;
            failure.message += " Choose Quote again to allow other routes.";
          }
        }
        throw failure;
      });
    this.#draftTitle = undefined;
    if (this.#dialog.open) {
      const notice = [`Confirmed for ${costText}.`, ...this.#fields.describeRerouteLimits(members, currency)].join(" ");
      const matchName = getInput("match-name").value.trim();
      const label = matchName ? `match:${matchName}` : this.#label && this.#fields.findRenamedLabel(this.#label);
      this.#dialog.close();
      if (label) {
        this.#app.showLabel(label, notice);
      } else {
        this.#app.showFeed(members[0].origin, members[0].id, notice);
      }
    }
  }
}
