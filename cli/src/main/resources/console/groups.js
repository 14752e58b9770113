import { createBadge, createHtml, createRow } from "./dom.js";
import { formatAlternatives, formatMoney, formatRefusal, sumMicros } from "./format.js";

/**
 * Returns the price minus the credit for what it replaces, or undefined if `member` is unavailable by itself.
 * @param {GroupMember} member
 */
function computeNetMicros({ quote }) {
  return quote.available ? sumMicros([quote.total_micros, `-${quote.replaced_credit_micros ?? 0}`]) : undefined;
}

/**
 * Returns the net price of the available members.
 * @param {GroupMember[]} plan
 */
export function computeTotalMicros(plan) {
  return sumMicros(plan.map(computeNetMicros));
}

/**
 * Returns `plan` with each available member limited to its quoted price. Paths stay open, since members compete for them.
 * @param {GroupMember[]} plan
 */
export function limitToQuotes(plan) {
  const limits = plan.map(({ request, quote }) => (quote.available ? quote.total_micros : request.max_price_micros));
  for (const [index, { request }] of plan.entries()) {
    // A primary is routed before its backup, which follows it in the plan, and could take the only cheap path from it.
    const [primaryLimit, backupLimit] = limits.slice(index, index + 2);
    if (request.protectable && primaryLimit && backupLimit && BigInt(primaryLimit) > BigInt(backupLimit)) {
      limits.splice(index, 2, backupLimit, primaryLimit);
    }
  }
  return plan.map((member, index) => ({ ...member, request: { ...member.request, max_price_micros: limits[index] } }));
}

/**
 * Returns a line for each member, with its route and net price, or with its refusal and what would fit.
 * @param {GroupMember[]} plan
 * @param {string} currency
 */
export function renderMembers(plan, currency) {
  return plan.flatMap((member) => {
    const { hops, refusal, alternatives } = member.quote;
    const route = refusal ? formatRefusal(refusal) : hops.map((hop) => hop.domain).join(" → ");
    return [
      createRow(
        createHtml(
          "span",
          {},
          createBadge(refusal ? "unavailable" : "available"),
          ` ${member.request_id} `,
          createHtml("span", { class: "muted" }, route),
        ),
        createHtml("span", { class: "number" }, formatMoney(computeNetMicros(member), currency)),
      ),
      ...(alternatives ? [createHtml("p", { class: "warning" }, formatAlternatives(alternatives))] : []),
    ];
  });
}

/**
 * Returns the groups of `label` that were sent, and whose answer the user has not seen.
 * @param {App} app
 * @param {string} label
 * @param {GroupKind} kind
 */
export function listOpenGroups(app, label, kind) {
  return app.purchases
    .listPurchases()
    .filter(({ parameters }) => parameters.label === label && parameters.kind === kind);
}

/**
 * Returns one group for each origin of `plan`.
 * @param {GroupMember[]} plan
 * @param {string} label
 * @param {GroupKind} kind
 */
export function createGroups(plan, label, kind) {
  return [...new Set(plan.map((member) => member.origin))].map((origin) => {
    const members = plan
      .filter((member) => member.origin === origin)
      .map(({ request_id, request }) => ({ request_id, request }));
    return { origin, parameters: { request_id: members[0].request_id, label, kind, members } };
  });
}

/**
 * Books each of `groups` whole or not at all. It waits for all of them, also after a failure.
 * @param {App} app
 * @param {{ origin: string, parameters: PurchaseParameters }[]} groups
 * @returns {Promise<{ confirmed: Reservation[], problems: string[] }>} `problems` has a text for each other group
 */
export async function sendGroups(app, groups) {
  const results = await Promise.allSettled(
    groups.map(({ origin, parameters }) => app.purchases.sendPurchase("book_group", origin, parameters)),
  );
  const problems = results.flatMap((result, index) => {
    if (result.status === "rejected") {
      return [result.reason.message];
    }
    const cause =
      result.value.find(({ refusal }) => refusal && !(refusal.reason === "policy" && refusal.rule === "group")) ??
      result.value[0];
    const scope = groups.length > 1 ? ` from ${groups[index].origin}` : "";
    return cause.refusal
      ? [`Nothing${scope} was bought or changed. ${cause.request_id} was refused: ${formatRefusal(cause.refusal)}`]
      : [];
  });
  const reservations = results.flatMap((result) => (result.status === "fulfilled" ? result.value : []));
  return { confirmed: reservations.filter((reservation) => reservation.outcome === "confirmed"), problems };
}
