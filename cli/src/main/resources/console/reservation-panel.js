import { callApi } from "./api.js";
import {
  createBadge,
  createButton,
  createError,
  createFields,
  createHtml,
  createPanelHeading,
  createRow,
  updateChildren,
} from "./dom.js";
import {
  formatDisruption,
  formatGbps,
  formatInterval,
  formatMoney,
  formatRefusal,
  formatTime,
  listUserLabels,
} from "./format.js";
import { createActions, listDependentIds } from "./reservation-actions.js";

/**
 * @param {App} app
 * @param {Reservation} reservation
 */
function createHopList(app, { hops, path, refusal, credit_micros_by_domain: credits }) {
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
    const credit = credits ? `credit ${formatMoney(credits[hop.domain], currency)}` : "";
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
 * @param {string} origin
 * @param {Reservation} reservation
 */
function renderReservation(app, origin, reservation) {
  const { currency } = app.context.directory;
  const { refusal, hops } = reservation;
  const createReference = (/** @type {string | undefined} */ id) =>
    id && createButton(id, () => app.showReservation(origin, id));
  const createReferences = (/** @type {string[]} */ ids = []) =>
    ids.length > 0 ? createHtml("div", { class: "references" }, ...ids.map((id) => createReference(id) ?? "")) : "";
  const labelButtons = listUserLabels(reservation.labels).map((label) =>
    createButton(label, () => app.showLabel(label)),
  );
  const dependentIds =
    reservation.state?.startsWith("releas") && !reservation.replaced_by ? listDependentIds(reservation) : [];
  return [
    ...(dependentIds.length > 0
      ? [createHtml("p", { class: "warning" }, `Still booked and charged: ${dependentIds.join(", ")}`)]
      : []),
    ...reservation.disruptions.map((disruption) => createError(formatDisruption(disruption))),
    createFields({
      Status: createBadge(reservation.state ?? reservation.outcome),
      Feed: `${reservation.source} → ${reservation.destination}`,
      Bandwidth: formatGbps(reservation.mbps),
      Time: formatInterval(reservation),
      Extends: createReference(reservation.extends),
      "Backup of": createReference(reservation.diverse_from),
      Replaces: createReference(reservation.replaces),
      "Replaced by": createReference(reservation.replaced_by),
      "Not moved along": createReferences(reservation.left_behind),
      Labels: labelButtons.length > 0 ? createHtml("div", { class: "references" }, ...labelButtons) : "",
      Schedule: reservation.labels["book.schedule"],
      Extensions: createReferences(reservation.extensions),
      Backups: createReferences(reservation.backups),
      Released: reservation.released_at && formatTime(reservation.released_at),
      Refusal:
        refusal && !hops.some((hop) => hop.decision === "refuse") ? createError(formatRefusal(refusal)) : undefined,
      Price: reservation.outcome === "confirmed" ? formatMoney(reservation.total_micros, currency) : undefined,
      Credit: formatMoney(reservation.credit_micros, currency),
    }),
    ...(hops.length > 0 ? [createHtml("h3", {}, "Carriers on the path"), createHopList(app, reservation)] : []),
    ...(reservation.earlier_refusals.length > 0 ? [createHtml("h3", {}, "Routed around")] : []),
    ...reservation.earlier_refusals.map((earlier) => createHtml("p", { class: "muted" }, formatRefusal(earlier))),
  ];
}

/**
 * @param {App} app
 * @param {string} origin
 * @param {string} requestId
 * @param {string} [notice] see `createActions`
 * @returns {Panel}
 */
export function createReservationPanel(app, origin, requestId, notice) {
  const content = createHtml("div", { class: "stack" });
  const actions = createActions(app, origin, requestId, notice);
  let loading = false;
  app.highlight();
  return {
    elements: [createPanelHeading(app, requestId), content, actions.element],
    async update() {
      if (loading) {
        return;
      }
      loading = true;
      try {
        const reservation = await callApi("get", { origin, request_id: requestId });
        if (content.isConnected) {
          updateChildren(content, renderReservation(app, origin, reservation));
          actions.update(reservation);
          const { hops, path, refusal } = reservation;
          app.highlight({ domains: hops.map((hop) => hop.domain), links: path, route: true, refusal });
        }
      } catch (failure) {
        updateChildren(content, [createError(failure)]);
        actions.update();
      }
      loading = false;
    },
  };
}
