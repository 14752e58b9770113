import { callApi } from "./api.js";
import { createBadge, createHtml, createRow } from "./dom.js";
import { formatAlternatives, formatMoney, formatRefusal, sumMicros } from "./format.js";

/** For this long, "now" means the start that was quoted. With hourly rates, each second has another price. */
const QUOTED_START_VALIDITY_MS = 30_000;

/** @param {Quote} quote */
function computeNetMicros(quote) {
  return quote.available ? sumMicros([quote.total_micros, `-${quote.replaced_credit_micros ?? 0}`]) : undefined;
}

/**
 * Returns the quote of each reservation that `member` would buy.
 * @param {QuotedMember} member
 */
export function listRoutes({ request, quote }) {
  return request ? [quote] : quote.reservations;
}

/**
 * Returns a line for each member, with its routes and net price, or with its refusal and what would fit.
 * @param {QuotedMember[]} members
 * @param {string} currency
 */
export function renderMembers(members, currency) {
  return members.flatMap((member) => {
    const { refusal, alternatives } = member.quote;
    const routes = new Set(listRoutes(member).map(({ hops }) => hops.map((hop) => hop.domain).join(" → ")));
    return [
      createRow(
        createHtml(
          "span",
          {},
          createBadge(refusal ? "unavailable" : "available"),
          ` ${member.id} `,
          createHtml("span", { class: "muted" }, refusal ? formatRefusal(refusal) : [...routes].join("; ")),
        ),
        createHtml("span", { class: "number" }, formatMoney(computeNetMicros(member.quote), currency)),
      ),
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
    this.netMicros = sumMicros(members.map(({ quote }) => computeNetMicros(quote)));
  }

  /** @param {FeedOrder[]} feeds new feeds, or booked ones with a `revision` */
  static async fetchQuotes(feeds) {
    return new Quotation(feeds, await callApi("quote", { feeds }));
  }

  /** No transaction spans origins, so a purchase with several is quoted again before the first sells anything. */
  async refetchForSeveralOrigins() {
    return this.originCount > 1 ? Quotation.fetchQuotes(this.#feeds) : this;
  }

  /**
   * Returns the members, each available one limited to its quoted price. An origin spreads load over routes of
   * different prices, and routes around only `max_price_micros`. That limit and a `path` stay with the feed, so the
   * free revision `follow_up` restores the user's own values after the purchase.
   * @returns {Member[]}
   */
  limitMembers() {
    const recent = Date.now() - this.#timeMs < QUOTED_START_VALIDITY_MS;
    return this.members.map(({ origin, id, request, revision, quote }) => {
      if (!quote.available) {
        return { origin, id, request, revision };
      }
      if (request) {
        // On another path, a primary could take the carriers of its quoted backup.
        const route = request.protectable && { path: quote.path, protectable: undefined };
        const followUp = { max_price_micros: request.max_price_micros ?? null, ...(route && { path: null }) };
        return {
          origin,
          id,
          request: {
            start: recent ? quote.start : undefined,
            ...request,
            ...route,
            max_price_micros: quote.total_micros,
          },
          follow_up: request.diverse_from ? undefined : followUp,
        };
      }
      const limited = { ...revision, max_total_micros: quote.total_micros };
      if (!(revision?.backup || revision?.destination) || quote.reservations.length === 0) {
        return { origin, id, revision: limited };
      }
      const feed = this.#feeds.find((row) => row.origin === origin && row.feed_id === id);
      const [maxMicros] = quote.reservations
        .map((part) => BigInt(part.total_micros ?? 0))
        .sort((first, second) => Number(second - first));
      return {
        origin,
        id,
        revision: {
          ...limited,
          max_price_micros: String(maxMicros),
          ...(revision.destination && { path: quote.path }),
        },
        follow_up: { max_price_micros: feed?.max_price_micros ?? null, ...(revision.destination && { path: null }) },
      };
    });
  }
}
