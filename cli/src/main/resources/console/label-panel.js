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
import { formatGbps, formatInterval, formatMoney, formatNumber, sumMicros } from "./format.js";
import {
  computeTotalMicros,
  createGroups,
  limitToQuotes,
  listOpenGroups,
  renderMembers,
  sendGroups,
} from "./groups.js";
import { parseDurationS } from "./inputs.js";

/** An origin scans all of a customer's reservations for a label, so a slow listing is repeated less often. */
const MIN_RELOAD_PAUSE_MS = 3000;
const RELOAD_IDLE_FACTOR = 20;
const MAX_ROW_COUNT = 100;
/** More cannot be one group, so their extension is not quoted. */
const MAX_GROUP_SIZE = 256;

/**
 * @param {App} app
 * @param {Reservation} reservation
 */
function createReservationRow(app, reservation) {
  const { reservation_id, request_id, source, destination, mbps, state = "" } = reservation;
  return createHtml(
    "div",
    { class: "label-row" },
    createRow(
      createButton(request_id, () => app.showReservation(reservation_id.split("/")[0], request_id)),
      createBadge(state),
    ),
    createHtml("small", { class: "muted" }, `${source} → ${destination}, ${formatGbps(mbps)}`),
    createHtml("small", { class: "muted" }, formatInterval(reservation)),
  );
}

/**
 * Returns the form that extends every feed and backup with `label`, at no more than the price that it shows.
 * @param {App} app
 * @param {string} label
 */
function createExtensionForm(app, label) {
  const { currency } = app.context.directory;
  const minutes = createHtml("input", { id: "label-minutes", inputmode: "numeric", value: 30 });
  const price = createHtml("div", { id: "label-extension-price", class: "muted" });
  const output = createHtml("output", { id: "label-extension-result" });
  const form = createHtml(
    "form",
    { class: "reservation-actions" },
    createHtml("label", {}, "Extra minutes", minutes),
    createHtml("button", { id: "extend-all" }, "Extend all"),
  );
  /** @type {Promise<GroupMember[]> | undefined} The plan for the minutes in the field. */
  let pendingPlan;

  async function fetchPlan() {
    const plan = await callApi("extensions_plan", { label, duration_s: parseDurationS(minutes.value) });
    if (plan.length === 0) {
      throw new Error("Nothing can be extended: every feed ended over 15 minutes ago.");
    }
    return limitToQuotes(plan);
  }

  async function showPrice() {
    const requested = fetchPlan();
    pendingPlan = requested;
    price.replaceChildren();
    const content = await requested.then(
      (plan) => {
        const unavailable = plan.filter((member) => !member.quote.available);
        return unavailable.length > 0
          ? renderMembers(unavailable, currency)
          : [`Extension of ${plan.length}: ${formatMoney(computeTotalMicros(plan), currency)}`];
      },
      (failure) => [createError(failure)],
    );
    if (pendingPlan === requested) {
      price.replaceChildren(...content);
    }
  }

  async function extendAll() {
    const openGroups = listOpenGroups(app, label, "extensions");
    const shownPlan = await pendingPlan?.catch(() => undefined);
    const groups =
      openGroups.length > 0 ? openGroups : createGroups(shownPlan ?? (await fetchPlan()), label, "extensions");
    const { confirmed, problems } = await sendGroups(app, groups);
    if (confirmed.length === 0) {
      showPrice();
      output.replaceChildren(...problems.map(createError));
    } else if (form.isConnected) {
      const totalMicros = sumMicros(confirmed.map((extension) => extension.total_micros));
      app.showLabel(
        label,
        [`Extended ${confirmed.length} for ${formatMoney(totalMicros, currency)}.`, ...problems].join(" "),
      );
    }
  }

  minutes.addEventListener("input", showPrice);
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    runAction(form, output, extendAll);
  });
  if (listOpenGroups(app, label, "extensions").length > 0) {
    output.append(createHtml("p", { class: "warning" }, "An extension was already sent, and Extend all repeats it."));
  }
  return { elements: [form, price, output], showPrice };
}

/**
 * Shows the refund, and releases every reservation with `label` if the user accepts it.
 * @param {App} app
 * @param {string} label
 * @returns {Promise<string | undefined>} the outcome, unless the user declined
 */
async function releaseAll(app, label) {
  const { currency } = app.context.directory;
  const formatCredits = (/** @type {{ credit_micros?: Micros }[]} */ items) =>
    formatMoney(sumMicros(items.map((item) => item.credit_micros)), currency);
  const { references, refunds } = await callApi("release_quote", { label });
  const question = `Release ${references.length} with ${label}, including their backups and extensions? This cannot be undone.`;
  if (references.length === 0 || !confirm(`${question} Refund now: ${formatCredits(refunds)}`)) {
    return undefined;
  }
  const { released, remaining_ids: remainingIds, errors } = await callApi("release_all", { references });
  app.refreshList();
  return [
    `Released ${released.length}; credit: ${formatCredits(released)}.`,
    remainingIds.length > 0 && `Still booked and charged: ${remainingIds.join(", ")}.`,
    errors.length > 0 && `${errors.length} are not complete. First cause: ${errors[0]}`,
  ]
    .filter(Boolean)
    .join(" ");
}

/**
 * Shows the reservations with `label`, such as "match:m03", and changes, extends, releases and bills them together.
 * @param {App} app
 * @param {string} label
 * @param {string} [notice] reports the last action. It replaces the extension form, so that a repeated click buys nothing.
 * @returns {Panel}
 */
export function createLabelPanel(app, label, notice) {
  const { currency } = app.context.directory;
  const figures = createHtml("div", {}, createHtml("p", { class: "muted" }, "Waiting for the carriers…"));
  const rows = createHtml("div", { id: "label-rows", class: "stack" });
  const output = createHtml("output", { id: "label-result" });
  const extension = createExtensionForm(app, label);
  const extensionArea = createHtml(
    "div",
    { hidden: "" },
    ...(notice ? [createButton("Extend…", () => app.showLabel(label), { id: "show-extension" })] : extension.elements),
  );
  const changeButton = createButton("Change", () => runAction(form, output, openChange), { id: "change-all" });
  const releaseButton = createButton("Release all", () => runAction(form, output, release), {
    id: "release-all",
    class: "danger",
  });
  const statementButton = createButton("Statement", () => app.openStatement(label), { id: "label-statement" });
  const form = createHtml("form", { class: "row" }, changeButton, statementButton, releaseButton);
  let dueMs = 0;
  /** @type {string | undefined} The reservations for which the price of an extension is shown. */
  let quotedIds;

  async function openChange() {
    const { feeds } = await callApi("label", { label });
    if (feeds.length === 0 || feeds.length > MAX_GROUP_SIZE) {
      throw new Error(
        `A change needs 1 to ${MAX_GROUP_SIZE} feeds that have not ended, but ${label} has ${feeds.length}.`,
      );
    }
    app.openMatch(label, feeds);
  }

  async function release() {
    const outcome = await releaseAll(app, label);
    if (outcome && form.isConnected) {
      app.showLabel(label, outcome);
    }
  }

  /** @param {LabelSummary} summary */
  function render({ booked, feeds, other_count: otherCount, net_micros: netMicros }) {
    updateChildren(figures, [
      createFields({
        Booked: formatNumber(booked.length),
        "Replaced, released or refused": otherCount > 0 ? formatNumber(otherCount) : undefined,
        "Cost after credits": formatMoney(netMicros, currency),
      }),
    ]);
    const omittedCount = booked.length - MAX_ROW_COUNT;
    updateChildren(rows, [
      ...booked.slice(0, MAX_ROW_COUNT).map((reservation) => createReservationRow(app, reservation)),
      ...(omittedCount > 0
        ? [createHtml("p", { class: "muted" }, `A search for the label shows ${omittedCount} more.`)]
        : []),
    ]);
    changeButton.hidden = releaseButton.hidden = app.context.read_only || feeds.length === 0;
    extensionArea.hidden = app.context.read_only || booked.length === 0;
    const bookedIds = booked.map((reservation) => reservation.reservation_id).join();
    if (!extensionArea.hidden && !notice && bookedIds !== quotedIds && booked.length <= MAX_GROUP_SIZE) {
      extension.showPrice();
    }
    quotedIds = bookedIds;
    app.highlight({
      domains: booked.flatMap((reservation) => reservation.hops.map((hop) => hop.domain)),
      links: booked.flatMap((reservation) => reservation.path),
    });
  }

  changeButton.hidden = releaseButton.hidden = true;
  return {
    elements: [
      createPanelHeading(app, label),
      ...(notice ? [createHtml("p", { id: "label-notice", role: "status" }, notice)] : []),
      figures,
      form,
      output,
      extensionArea,
      rows,
    ],
    async update() {
      const startMs = Date.now();
      if (startMs < dueMs) {
        return;
      }
      dueMs = Number.POSITIVE_INFINITY;
      try {
        const summary = await callApi("label", { label });
        if (figures.isConnected) {
          render(summary);
        }
        dueMs =
          Date.now() + Math.min(60_000, Math.max(MIN_RELOAD_PAUSE_MS, RELOAD_IDLE_FACTOR * (Date.now() - startMs)));
      } catch (failure) {
        updateChildren(figures, [createError(failure)]);
        rows.replaceChildren();
        dueMs = 0;
      }
    },
  };
}
