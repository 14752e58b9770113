import { ApiError, callApi } from "./api.js";
import { createButton, createError, createHtml, createRow, createWarnings, runAction, showLateResult } from "./dom.js";
import { formatInterval, formatMoney, sumMicros } from "./format.js";
import { parseDurationS } from "./inputs.js";
import { PurchaseError } from "./purchases.js";
import { createRevisionOrder, Quotation, renderMembers } from "./quotes.js";

/** An origin accepts a start, and so extra time, up to 15 minutes in the past. */
const MAX_END_AGE_MS = 15 * 60_000;
/** Feeds that were booked for "now" one after another end within this time of each other. */
const MAX_END_SPREAD_MS = 60_000;
const UNFINISHED_STATUSES = ["scheduled", "active", "impaired", "unprotected"];

/** @param {FeedKey} feed */
function getKey({ origin, feed_id }) {
  return { origin, feed_id };
}

/**
 * Returns those of `feeds` that have not ended, or if there is none, those that have just ended last.
 * @param {FeedSummary[]} feeds
 */
function selectExtensibleFeeds(feeds) {
  const unfinished = feeds.filter(({ status }) => UNFINISHED_STATUSES.includes(status));
  const ended = feeds.filter(({ status }) => status === "ended");
  const lastEndMs = Math.max(...ended.map(({ end }) => Date.parse(end)));
  const minEndMs = Math.max(lastEndMs - MAX_END_SPREAD_MS, Date.now() - MAX_END_AGE_MS);
  return unfinished.length > 0 ? unfinished : ended.filter(({ end }) => Date.parse(end) >= minEndMs);
}

/**
 * Returns a text for each reservation that an extension would buy before the end of its feed, as after a termination.
 * @param {QuotedMember[]} members
 * @param {string} currency
 */
function describeRepurchases(members, currency) {
  return members.flatMap(({ id, revision, quote }) =>
    quote.reservations
      .filter(({ start }) => Date.parse(start) < Date.parse(revision?.expected_end ?? ""))
      .map(
        (part) =>
          `This includes ${formatMoney(part.total_micros, currency)} to buy the ${part.role} of ${id} again, ${formatInterval(part)}.`,
      ),
  );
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
  const extensionControls = createHtml("fieldset", {}, createHtml("button", { id: "extend" }, `Extend${suffix}`));
  const extensionRow = notice
    ? createRow(createButton("Extend…", () => reopenPanel(), { id: "show-extension" }))
    : createRow(createHtml("label", { class: "muted" }, "Extra minutes ", minutes), extensionControls);
  const changeButton = createButton("Change", () => runAction(form, output, openChange), { id: "change" });
  const changeRow = createRow(
    changeButton,
    createButton(`Release${suffix}`, () => runAction(form, output, () => releaseFeeds()), {
      id: "release",
      class: "danger",
    }),
  );
  const form = createHtml("form", { class: "feed-actions stack", hidden: "" }, changeRow, extensionRow, price, output);
  /** @type {FeedKey[]} */
  let unfinishedFeeds = [];
  /** @type {FeedKey[]} Includes ended feeds that have left a later reservation behind. */
  let releasableFeeds = [];
  /** @type {FeedSummary[]} */
  let extensibleFeeds = [];
  /** @type {PurchaseError["partial"]} An extension that only some origins have confirmed. The next try completes it. */
  let partial;
  /** @type {Promise<Quotation> | undefined} The quote for the minutes in the field. */
  let shownQuotation;
  /** The summaries, as JSON, for which `shownQuotation` was requested. */
  let quotedState = "";
  let missingWarning = "";
  /** @type {string[]} The ended feeds that an extension leaves out. */
  let endedIds = [];

  async function quoteExtension() {
    const revision = { extend_s: parseDurationS(minutes.value) };
    return Quotation.fetchQuotes(
      extensibleFeeds
        .filter((feed) => !partial?.confirmed.some(({ origin, id }) => origin === feed.origin && id === feed.feed_id))
        .map((feed) => createRevisionOrder(feed, revision)),
    );
  }

  /** @param {Quotation} quotation */
  function renderPrice({ members, unavailable, netMicros }) {
    if (unavailable.length > 0) {
      return renderMembers(unavailable, currency);
    }
    const repurchases = describeRepurchases(members, currency);
    const subject = `${repurchases.length > 0 ? " and missing time" : ""}${partial ? ` for ${members.map(({ id }) => id).join(", ")}` : ""}`;
    return [
      `Extra time${subject}: ${formatMoney(netMicros, currency)}`,
      ...createWarnings([
        ...repurchases,
        endedIds.length > 0 && `Already ended, and not extended: ${endedIds.join(", ")}.`,
      ]),
    ];
  }

  async function showPrice() {
    const requested = quoteExtension();
    shownQuotation = requested;
    extensionControls.disabled = true;
    price.replaceChildren();
    const content = await requested.then(renderPrice, (failure) => [createError(failure)]);
    if (shownQuotation === requested) {
      price.replaceChildren(...content);
      extensionControls.disabled = false;
    }
  }

  async function extendFeeds() {
    try {
      const shown = await (shownQuotation ?? quoteExtension());
      if (shown.unavailable.length > 0 || (await shown.refetchForSeveralOrigins()).unavailable.length > 0) {
        throw new Error("Nothing was bought. The current quote is shown above.");
      }
      const costText = await app.purchases.buyMembers(
        shown.limitMembers(false),
        () => form.isConnected,
        partial?.purchase,
      );
      if (form.isConnected) {
        reopenPanel(`Extended for ${costText}.`);
      }
    } catch (failure) {
      if (failure instanceof PurchaseError) {
        partial = failure.partial;
      }
      showPrice();
      throw failure;
    }
  }

  async function openChange() {
    const details = await Promise.all(unfinishedFeeds.map((feed) => callApi("get", feed)));
    if (form.isConnected) {
      app.openChange(
        details.flatMap(({ feed }) => feed ?? []).sort((first, second) => first.start.localeCompare(second.start)),
        label,
        missingWarning,
      );
    }
  }

  /**
   * @param {string} [cause] why the question is repeated
   * @returns {Promise<void>}
   */
  async function releaseFeeds(cause = "") {
    const feeds = await callApi("refund", { feeds: releasableFeeds });
    const [refund, minRefund] = [
      feeds.map((feed) => feed.credit_micros),
      feeds.map((feed) => feed.min_credit_micros),
    ].map((amounts) => formatMoney(sumMicros(amounts), currency));
    const subject = feeds.length === 1 ? feeds[0].feed_id : `${feeds.length} feeds`;
    const decrease = refund === minRefund ? "" : `, falling to no less than ${minRefund} within a minute`;
    const question = `Release ${subject}, with any backup and extra time? This cannot be undone. Refund now: ${refund}${decrease}`;
    if (!confirm([cause, question, missingWarning].filter(Boolean).join("\n"))) {
      return;
    }
    const releases = await callApi("release", { feeds }).catch((failure) => {
      if (failure instanceof ApiError && failure.status === 409) {
        return releaseFeeds(failure.message).then(() => undefined);
      }
      throw failure;
    });
    if (releases) {
      const errors = releases.flatMap(({ error }) => error ?? []);
      app.refreshList();
      showResult(
        errors.length > 0
          ? `The release is not complete for ${errors.length} of ${feeds.length}: ${errors[0]}`
          : `Released ${subject}. Refund: ${formatMoney(sumMicros(releases.map((release) => release.credit_micros)), currency)}.`,
      );
    }
  }

  /** @param {string} text */
  function showResult(text) {
    // The user may have opened another panel, whose buttons must not change under the pointer.
    if (form.isConnected) {
      reopenPanel(text);
    } else {
      showLateResult(text);
    }
  }

  minutes.addEventListener("input", showPrice);
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    runAction(form, output, extendFeeds);
  });
  return {
    elements: [...(notice ? [createHtml("p", { id: "notice", role: "status" }, notice)] : []), form],
    /**
     * @param {FeedSummary[]} feeds
     * @param {string} warning why `feeds` may be incomplete
     */
    update(feeds, warning = "") {
      missingWarning = warning;
      const unfinished = feeds.filter(({ status }) => UNFINISHED_STATUSES.includes(status));
      unfinishedFeeds = unfinished.map(getKey);
      releasableFeeds = feeds.filter(({ releasable }) => releasable).map(getKey);
      extensibleFeeds = selectExtensibleFeeds(feeds);
      endedIds = feeds.filter((feed) => !extensibleFeeds.includes(feed)).map(({ feed_id }) => feed_id);
      form.ariaLabel = label ?? feeds.at(0)?.feed_id ?? form.ariaLabel;
      form.hidden = app.context.read_only || extensibleFeeds.length + releasableFeeds.length === 0;
      changeRow.hidden = releasableFeeds.length === 0;
      changeButton.hidden = unfinished.length === 0;
      extensionRow.hidden = price.hidden = extensibleFeeds.length === 0;
      if (!form.hidden && !price.hidden && !notice && quotedState !== JSON.stringify(feeds)) {
        quotedState = JSON.stringify(feeds);
        showPrice();
      }
    },
  };
}
