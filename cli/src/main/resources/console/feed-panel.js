import { describeHealth, describeSharedRisk, findImpairment } from "./advice.js";
import { callApi } from "./api.js";
import {
  createBadge,
  createButton,
  createError,
  createFields,
  createHtml,
  createPanelHeading,
  createRow,
  createWarnings,
  updateChildren,
} from "./dom.js";
import { createActions } from "./feed-actions.js";
import {
  formatDelay,
  formatDisruption,
  formatGbps,
  formatInterval,
  formatMoney,
  formatRefusal,
  listUserLabels,
} from "./format.js";

/** The history and the price of a reroute take several calls each, so they are read less often than the feed. */
const SLOW_POLL_INTERVAL_MS = 5000;

/**
 * @param {App} app
 * @param {Reservation} reservation
 */
function createHopList(app, { hops, path, refusal, credit_micros_by_domain: credits, presumed_domains: presumedIds }) {
  const { currency } = app.context.directory;
  const items = hops.map((hop, index) => {
    const refused = hop.decision === "refuse";
    const link = path[index];
    const carrier = createHtml(
      "span",
      {},
      createButton(hop.domain, () => app.showDomain(hop.domain)),
      " ",
      createBadge(hop.decision),
    );
    const via = createHtml(
      "small",
      { class: "muted" },
      ...(link && !refused ? ["over ", createButton(link, () => app.showLink(link))] : []),
    );
    const creditName = presumedIds?.includes(hop.domain) ? "presumed credit" : "credit";
    const credit = credits ? `${creditName} ${formatMoney(credits[hop.domain], currency)}` : "";
    return createHtml(
      "li",
      { class: hop.decision },
      createRow(carrier, formatMoney(hop.charge_micros, currency)),
      createRow(via, createHtml("small", { class: "muted" }, credit)),
      refused && refusal ? createError(formatRefusal(refusal)) : "",
    );
  });
  return createHtml("ol", { class: "hops" }, ...items);
}

/**
 * @param {App} app
 * @param {Reservation} reservation
 */
function renderReservation(app, reservation) {
  const { request_id, role = "request", source, destination, mbps, refusal, hops } = reservation;
  return createHtml(
    "div",
    { class: "reservation" },
    createRow(createHtml("h3", {}, role), createBadge(reservation.state ?? reservation.outcome)),
    createHtml("small", { class: "muted" }, `${request_id}: ${source} → ${destination}, ${formatGbps(mbps)}`),
    createHtml("small", { class: "muted" }, formatInterval(reservation)),
    reservation.delay_us ? createHtml("small", { class: "muted" }, `Delay: ${formatDelay(reservation.delay_us)}`) : "",
    ...reservation.disruptions.map((disruption) => createError(formatDisruption(disruption))),
    refusal && !hops.some((hop) => hop.decision === "refuse") ? createError(formatRefusal(refusal)) : "",
    createHopList(app, reservation),
    ...reservation.earlier_refusals.map((earlier) =>
      createHtml("small", { class: "muted" }, `Routed around ${formatRefusal(earlier)}`),
    ),
  );
}

/**
 * @param {App} app
 * @param {FeedDetails} details
 * @param {RerouteOffer | undefined} offer
 */
function renderFeed(app, { summary, feed }, offer) {
  const { currency } = app.context.directory;
  const labelButtons = listUserLabels(summary.labels).map((label) => createButton(label, () => app.showLabel(label)));
  const warnings = [
    describeHealth({ summary, feed }, offer, currency),
    summary.status === "unprotected" && describeSharedRisk(feed, app.context.directory),
    feed?.left_behind.length &&
      `Booked and charged, but not matching this feed: ${feed.left_behind.join(", ")}. Change replaces them.`,
  ];
  return [
    ...createWarnings(warnings),
    createFields({
      Status: createBadge(summary.status),
      Sites: `${summary.source} → ${summary.destination}`,
      Bandwidth: formatGbps(summary.mbps),
      Time: formatInterval(summary),
      Labels: labelButtons.length > 0 ? createHtml("div", { class: "references" }, ...labelButtons) : "",
      Schedule: summary.labels["book.schedule"],
      "Price limit": formatMoney(feed?.max_price_micros, currency),
      "Reroute allowance": feed?.reroute_percent === undefined ? "" : `${feed.reroute_percent}%`,
      Route: { hops: "", price: "cheapest", delay: "fastest" }[feed?.optimize ?? "hops"],
      "Delay limit": formatDelay(feed?.max_delay_us),
      "Delay difference limit": formatDelay(feed?.max_delay_difference_us),
      "Avoided carriers": feed?.exclude_domains?.join(", "),
      "Cost after credits": formatMoney(summary.net_micros, currency),
    }),
  ];
}

/**
 * Shows a feed and the reservations that carry it, with each carrier's decision and charge.
 * @param {App} app
 * @param {string} origin
 * @param {string} feedId
 * @param {string} [notice] see `createActions`
 * @returns {Panel}
 */
export function createFeedPanel(app, origin, feedId, notice) {
  const content = createHtml("div", { class: "stack" }, createHtml("p", { class: "muted" }, `Waiting for ${origin}…`));
  const actions = createActions(app, (text) => app.showFeed(origin, feedId, text), notice);
  /** @type {Reservation[]} All reservations of a feed that has none left. */
  let history = [];
  /** @type {RerouteOffer | undefined} */
  let offer;
  let slowPollDueMs = 0;

  /** @param {FeedDetails} details */
  async function pollSlowly({ feed }) {
    const impairment = findImpairment(feed);
    const needsOffer = impairment && !impairment.accessOutage;
    const needsHistory = feed?.reservations.length === 0;
    if (!needsOffer) {
      offer = undefined;
    }
    if (Date.now() < slowPollDueMs || !(needsOffer || needsHistory)) {
      return;
    }
    slowPollDueMs = Number.POSITIVE_INFINITY;
    if (needsOffer) {
      const { request_id } = impairment.reservation;
      offer = await callApi("reroute", { origin, request_id }).catch(() => undefined);
    } else {
      history = await callApi("history", { origin, feed_id: feedId }).catch(() => history);
    }
    slowPollDueMs = Date.now() + SLOW_POLL_INTERVAL_MS;
  }

  /** @param {FeedDetails | Error} details */
  function renderDetails(details) {
    if (details instanceof Error) {
      updateChildren(content, [createError(details)]);
      actions.update([]);
      app.highlight();
      return;
    }
    const booked = details.feed?.reservations ?? [];
    const reservations = booked.length === 0 && history.length > 0 ? history : booked.concat(details.reservation ?? []);
    pollSlowly(details);
    const drawn = details.feed ? booked : reservations;
    updateChildren(content, [
      ...renderFeed(app, details, offer),
      ...reservations.map((reservation) => renderReservation(app, reservation)),
    ]);
    actions.update([details.summary]);
    app.highlight({
      domains: drawn.flatMap(({ hops }) => hops.map((hop) => hop.domain)),
      links: drawn.flatMap(({ path }) => path),
      route: true,
      refusal: details.reservation?.refusal,
    });
  }

  app.highlight();
  return {
    elements: [createPanelHeading(app, feedId), ...actions.elements, content],
    async update() {
      const details = await callApi("get", { origin, feed_id: feedId }).catch((failure) => failure);
      if (content.isConnected) {
        renderDetails(details);
      }
    },
  };
}
