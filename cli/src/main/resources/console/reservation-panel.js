import { callApi } from "./api.js";
import {
  createBadge,
  createButton,
  createError,
  createFields,
  createHtml,
  createPanelHeading,
  createRow,
  runAction,
  updateChildren,
} from "./dom.js";
import { formatGbps, formatInterval, formatMoney, formatRefusal, formatTime } from "./format.js";

const MAX_REQUEST_ID_LENGTH = 128;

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
  return [
    createFields({
      Status: createBadge(reservation.state ?? reservation.outcome),
      Feed: `${reservation.source} → ${reservation.destination}`,
      Bandwidth: formatGbps(reservation.mbps),
      Time: formatInterval(reservation),
      Extends: createReference(reservation.extends),
      "Backup of": createReference(reservation.diverse_from),
      Released: reservation.released_at && `${formatTime(reservation.released_at)} UTC`,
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
 * Returns the ID of the extension of `requestId`: "match" gives "match:x1", and that gives "match:x2". It is
 * deterministic, so a second click or a retry repeats the request instead of booking the same time twice.
 * @param {string} requestId
 */
function createExtensionId(requestId) {
  const [, base, count] = requestId.match(/^(.*):x(\d{1,6})$/) ?? ["", requestId, "0"];
  return `${base}:x${Number(count) + 1}`;
}

/**
 * @param {App} app
 * @param {string} origin
 * @param {string} requestId
 */
function createActions(app, origin, requestId) {
  const output = createHtml("output");
  const extensionId = createHtml("input", {
    id: "extension-id",
    required: "",
    maxlength: MAX_REQUEST_ID_LENGTH,
    value: createExtensionId(requestId),
  });
  const minutes = createHtml("input", { id: "extra-minutes", type: "number", min: 1, value: 30, required: "" });
  const form = createHtml(
    "form",
    { class: "reservation-actions" },
    createHtml("label", { class: "wide" }, "Request ID of the extension", extensionId),
    createHtml("label", {}, "Extra minutes", minutes),
    createHtml("button", { id: "extend" }, "Extend"),
  );
  const showResult = (/** @type {Reservation} */ result) => {
    app.showReservation(origin, result.request_id);
    app.refreshList();
  };
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    const parameters = {
      origin,
      request_id: extensionId.value,
      extends: requestId,
      duration_s: 60 * minutes.valueAsNumber,
    };
    runAction(form, output, () => callApi("extend", parameters).then(showResult));
  });
  const releaseReservation = () => {
    if (confirm(`Release the rest of ${requestId}? This cannot be undone.`)) {
      runAction(form, output, () => callApi("release", { origin, request_id: requestId }).then(showResult));
    }
  };
  form.append(createButton("Release", releaseReservation, { id: "release", class: "danger" }));
  return createHtml("div", { hidden: "" }, form, output);
}

/**
 * @param {App} app
 * @param {string} origin
 * @param {string} requestId
 * @returns {Panel}
 */
export function createReservationPanel(app, origin, requestId) {
  const content = createHtml("div", { class: "stack" });
  const actions = createActions(app, origin, requestId);
  let loading = false;
  return {
    elements: [createPanelHeading(app, requestId), content, actions],
    async update() {
      if (loading) {
        return;
      }
      loading = true;
      try {
        const reservation = await callApi("get", { origin, request_id: requestId });
        if (content.isConnected) {
          updateChildren(content, renderReservation(app, origin, reservation));
          actions.hidden = app.context.read_only || !["scheduled", "active"].includes(reservation.state ?? "");
          const { hops, path, refusal } = reservation;
          app.highlight({ domains: hops.map((hop) => hop.domain), links: path, route: true, refusal });
        }
      } catch (failure) {
        updateChildren(content, [createError(failure)]);
      }
      loading = false;
    },
  };
}
