import { callApi } from "./api.js";
import { createBadge, createHtml, createRow } from "./dom.js";
import {
  convertUnits,
  formatAlternatives,
  formatInterval,
  formatMoney,
  formatRefusal,
  formatRoute,
  sumMicros,
} from "./format.js";

/** For this long, "now" means the start that was quoted. With hourly rates, each second has another price. */
const QUOTED_START_VALIDITY_MS = 30_000;

/**
 * Returns the order of `revision`, which the origin rejects if the feed is no longer as the page has shown it.
 * @param {Feed | FeedSummary} feed
 * @param {object} revision
 * @returns {FeedOrder}
 */
export function createRevisionOrder({ origin, feed_id, changed_by, start, end, booked_count }, revision) {
  return {
    origin,
    feed_id,
    revision: {
      ...revision,
      expected_changed_by: changed_by,
      expected_start: start,
      expected_end: end,
      expected_booked_count: booked_count,
    },
  };
}

/**
 * Returns the quote of each reservation that `member` would buy.
 * @param {QuotedMember} member
 */
export function listRoutes({ request, quote }) {
  return request ? [quote] : quote.reservations;
}

/**
 * Returns the times that `member` would have, and for a revision each reservation that it would buy.
 * @param {QuotedMember} member
 * @param {string} currency
 */
function describeTimes({ request, quote }, currency) {
  if (!quote.available) {
    return [];
  }
  if (request) {
    return [request.start ? formatInterval(quote) : `${formatInterval(quote)}, if it is booked now`];
  }
  const parts = quote.reservations.map(
    (part) =>
      `Buys the ${part.role} over ${formatRoute(part)}, ${formatInterval(part)}, for ${formatMoney(part.total_micros, currency)}`,
  );
  const creditMicros = quote.replaced_credit_micros ?? "0";
  const credit = `Credits ${formatMoney(creditMicros, currency)} for what it replaces or releases`;
  return [`The feed's time is then ${formatInterval(quote)}`, ...parts, ...(creditMicros === "0" ? [] : [credit])];
}

/**
 * Returns a line for each member, with its routes and net price, or with its refusal and what would fit.
 * @param {QuotedMember[]} members
 * @param {string} currency
 */
export function renderMembers(members, currency) {
  return members.flatMap((member) => {
    const { refusal, alternatives } = member.quote;
    const route = member.request ? formatRoute(member.quote) : "";
    return [
      createRow(
        createHtml(
          "span",
          {},
          createBadge(refusal ? "unavailable" : "available"),
          ` ${member.id} `,
          createHtml("span", { class: "muted" }, refusal ? formatRefusal(refusal) : route),
        ),
        createHtml("span", { class: "number" }, formatMoney(member.max_cost_micros, currency)),
      ),
      ...describeTimes(member, currency).map((text) => createHtml("small", { class: "muted detail" }, text)),
      ...(alternatives ? [createHtml("p", { class: "warning" }, formatAlternatives(alternatives))] : []),
    ];
  });
}

/** The quoted members of a purchase, which may have several origins. */
export class Quotation {
  #timeMs = Date.now();
  #feeds;

  /**
   * @param {FeedOrder[]} feeds
   * @param {QuotedMember[]} members
   */
  constructor(feeds, members) {
    this.#feeds = feeds;
    this.originCount = new Set(members.map(({ origin }) => origin)).size;
    this.members = members;
    this.unavailable = members.filter(({ quote }) => !quote.available);
    /** The charges less the credits of the available members. */
    this.netMicros = sumMicros(members.map((member) => member.max_cost_micros));
  }

  /** @param {FeedOrder[]} feeds new feeds, or booked ones with a `revision` */
  static async fetchQuotes(feeds) {
    const members = await callApi("quote", { feeds }).catch((failure) => {
      throw new Error(convertUnits(failure.message));
    });
    return new Quotation(feeds, members);
  }

  /** No transaction spans origins, so a purchase with several is quoted again before the first sells anything. */
  async refetchForSeveralOrigins() {
    return this.originCount > 1 ? Quotation.fetchQuotes(this.#feeds) : this;
  }

  /**
   * Returns the members, each available one limited to its quoted cost.
   * @param {boolean} fixesRoutes whether it must also get its quoted routes and refund terms
   * @returns {Member[]}
   */
  limitMembers(fixesRoutes) {
    const recent = Date.now() - this.#timeMs < QUOTED_START_VALIDITY_MS;
    return this.members.map(({ origin, id, request, revision, quote, max_cost_micros }) => {
      const fixed = fixesRoutes && quote.available;
      const fixedParts = fixed && revision && quote.reservations.length > 0 ? quote.reservations : undefined;
      return {
        origin,
        id,
        request: request && {
          start: recent && quote.available ? quote.start : undefined,
          ...request,
          max_cost_micros,
          expected_path: fixed ? quote.path : undefined,
          expected_terms_digest: fixed ? quote.terms_digest : undefined,
        },
        revision: revision && {
          ...revision,
          max_cost_micros,
          expected_paths: fixedParts?.map(({ path }) => path),
          expected_terms_digests: fixedParts?.map(({ terms_digest }) => terms_digest),
        },
      };
    });
  }
}
