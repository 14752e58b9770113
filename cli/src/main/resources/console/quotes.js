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
   * @param {object[]} feeds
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

  /** @param {object[]} feeds new feeds, or booked ones with a `revision` */
  static async fetchQuotes(feeds) {
    return new Quotation(feeds, await callApi("quote", { feeds }));
  }

  /** No transaction spans origins, so a purchase with several is quoted again before the first sells anything. */
  async refetchForSeveralOrigins() {
    return this.originCount > 1 ? Quotation.fetchQuotes(this.#feeds) : this;
  }

  /** Returns the members, each available one limited to its quoted price. Paths stay open, since members compete for them. */
  limitMembers() {
    const limits = this.members.map(({ quote }) => (quote.available ? quote.total_micros : undefined));
    for (const [index, { request }] of this.members.entries()) {
      // A primary is routed before its backup, which follows it, and could take the only cheap path from it.
      const [primaryLimit, backupLimit] = limits.slice(index, index + 2);
      if (request?.protectable && primaryLimit && backupLimit && BigInt(primaryLimit) > BigInt(backupLimit)) {
        limits.splice(index, 2, backupLimit, primaryLimit);
      }
    }
    const recent = Date.now() - this.#timeMs < QUOTED_START_VALIDITY_MS;
    return this.members.map(({ origin, id, request, revision, quote }, index) => ({
      origin,
      id,
      request: request && {
        start: recent ? quote.start : undefined,
        ...request,
        max_price_micros: limits[index] ?? request.max_price_micros,
      },
      // A request's limit stays with its feed, so a free revision then replaces the quoted price by the typed limit.
      follow_up: request && !request.diverse_from ? { max_price_micros: request.max_price_micros ?? null } : undefined,
      revision: revision && { ...revision, max_total_micros: limits[index] },
    }));
  }
}
