import { callApi } from "./api.js";
import { createButton, createError, createHtml, createRow, runAction } from "./dom.js";
import { formatMoney, sumMicros } from "./format.js";
import { parseDurationS } from "./inputs.js";
import { Quotation, renderMembers } from "./quotes.js";

/** An origin accepts a start, and so extra time, up to 15 minutes in the past. */
const MAX_END_AGE_MS = 15 * 60_000;
const UNFINISHED_STATUSES = ["scheduled", "active", "impaired", "unprotected"];

/** @param {FeedKey} feed */
function getKey({ origin, feed_id }) {
  return { origin, feed_id };
}

/**
 * Returns the form that extends, changes and releases one feed, or the feeds with `label`.
 * @param {App} app
 * @param {(notice?: string) => void} reopenPanel
 * @param {string | undefined} notice reports the last action. It hides Extend, so that a repeated click buys nothing.
 * @param {string} [label]
 */
export function createActions(app, reopenPanel, notice, label) {
  const { currency } = app.context.directory;
  const suffix = label ? " all" : "";
  const minutes = createHtml("input", { id: "extra-minutes", inputmode: "numeric", value: 30 });
  const price = createHtml("div", { id: "extension-price", class: "muted" });
  const output = createHtml("output", { id: "action-result" });
  const extensionRow = notice
    ? createRow(createButton("Extend…", () => reopenPanel(), { id: "show-extension" }))
    : createRow(
        createHtml("label", { class: "muted" }, "Extra minutes ", minutes),
        createHtml("button", { id: "extend" }, `Extend${suffix}`),
      );
  const changeRow = createRow(
    createButton("Change", () => runAction(form, output, openChange), { id: "change" }),
    createButton(`Release${suffix}`, () => runAction(form, output, releaseFeeds), { id: "release", class: "danger" }),
  );
  const form = createHtml("form", { class: "feed-actions stack", hidden: "" }, changeRow, extensionRow, price, output);
  /** @type {FeedKey[]} */
  let unfinishedFeeds = [];
  /** @type {FeedKey[]} */
  let extensibleFeeds = [];
  /** @type {Promise<Quotation> | undefined} The quote for the minutes in the field. */
  let shownQuotation;
  /** The summaries, as JSON, for which `shownQuotation` was requested. */
  let quotedState = "";

  async function quoteExtension() {
    const revision = { extend_s: parseDurationS(minutes.value) };
    return Quotation.fetchQuotes(extensibleFeeds.map((feed) => ({ ...feed, revision })));
  }

  async function showPrice() {
    const requested = quoteExtension();
    shownQuotation = requested;
    price.replaceChildren();
    const content = await requested.then(
      ({ unavailable, netMicros }) =>
        unavailable.length > 0
          ? renderMembers(unavailable, currency)
          : [`Extra time: ${formatMoney(netMicros, currency)}`],
      (failure) => [createError(failure)],
    );
    if (shownQuotation === requested) {
      price.replaceChildren(...content);
    }
  }

  async function extendFeeds() {
    try {
      const shown = await (shownQuotation ?? quoteExtension());
      if (shown.unavailable.length > 0 || (await shown.refetchForSeveralOrigins()).unavailable.length > 0) {
        throw new Error("Nothing was bought. The current quote is shown above.");
      }
      showResult(`Extended for ${formatMoney(await app.purchases.buyMembers(shown.limitMembers()), currency)}.`);
    } catch (failure) {
      showPrice();
      throw failure;
    }
  }

  async function openChange() {
    const details = await Promise.all(unfinishedFeeds.map((feed) => callApi("get", feed)));
    app.openChange(
      details.flatMap(({ feed }) => feed ?? []),
      label,
    );
  }

  async function releaseFeeds() {
    const feeds = unfinishedFeeds;
    const refundMicros = sumMicros((await callApi("refund", { feeds })).map((refund) => refund.credit_micros));
    const subject = feeds.length === 1 ? feeds[0].feed_id : `${feeds.length} feeds`;
    if (
      confirm(
        `Release ${subject}, with any backup and extra time? This cannot be undone. Refund now: ${formatMoney(refundMicros, currency)}`,
      )
    ) {
      const errors = await callApi("release", { feeds });
      app.refreshList();
      showResult(
        errors.length > 0
          ? `The release is not complete for ${errors.length} of ${feeds.length}: ${errors[0]}`
          : `Released ${subject}.`,
      );
    }
  }

  /** @param {string} text */
  function showResult(text) {
    // The user may have opened another panel, whose buttons must not change under the pointer.
    if (form.isConnected) {
      reopenPanel(text);
    }
  }

  minutes.addEventListener("input", showPrice);
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    runAction(form, output, extendFeeds);
  });
  return {
    elements: [...(notice ? [createHtml("p", { id: "notice", role: "status" }, notice)] : []), form],
    /** @param {FeedSummary[]} feeds */
    update(feeds) {
      const unfinished = feeds.filter(({ status }) => UNFINISHED_STATUSES.includes(status));
      const justEnded = feeds.filter(
        ({ status, end }) => status === "ended" && Date.now() - Date.parse(end) < MAX_END_AGE_MS,
      );
      unfinishedFeeds = unfinished.map(getKey);
      extensibleFeeds = [...unfinished, ...justEnded].map(getKey);
      form.hidden = app.context.read_only || extensibleFeeds.length === 0;
      changeRow.hidden = unfinished.length === 0;
      if (!form.hidden && !notice && quotedState !== JSON.stringify(feeds)) {
        quotedState = JSON.stringify(feeds);
        showPrice();
      }
    },
  };
}
