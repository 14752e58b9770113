import { callApi } from "./api.js";
import { createButton, createError, createHtml, createRow, runAction } from "./dom.js";
import { formatMoney, formatRefusal, formatTime } from "./format.js";
import { parseDurationS } from "./inputs.js";

/** An origin accepts a start, and so an extension, up to 15 minutes in the past. */
const MAX_END_AGE_MS = 15 * 60_000;

/**
 * Returns the IDs of the reservations that a release of `reservation` leaves booked.
 * @param {Reservation | undefined} reservation
 */
export function listDependentIds(reservation) {
  return [...(reservation?.extensions ?? []), ...(reservation?.backups ?? [])];
}

/**
 * Returns the form that extends, changes, protects and releases one reservation.
 * @param {App} app
 * @param {string} origin
 * @param {string} requestId
 * @param {string} [notice] reports the extension that was just bought. It replaces the fields, so that a repeated
 *   click cannot buy the next one.
 */
export function createActions(app, origin, requestId, notice) {
  /** @type {Reservation | undefined} */
  let reservation;
  const open = app.purchases.listPurchases().find((purchase) => purchase.parameters.extends === requestId)?.parameters;
  const output = createHtml("output", { id: "action-result" });
  const extensionId = createHtml("input", { id: "extension-id", autocomplete: "off", value: open?.request_id ?? "" });
  const minutes = createHtml("input", {
    id: "extra-minutes",
    inputmode: "numeric",
    value: (open?.duration_s ?? 1800) / 60,
  });
  const fields = [
    createHtml("label", { class: "wide" }, "Request ID of the extension", extensionId),
    createHtml("label", {}, "Extra minutes", minutes),
    createHtml("button", { id: "extend" }, "Extend"),
  ];
  const { currency } = app.context.directory;
  const price = createHtml("small", { id: "extension-price", class: "muted" });
  const refund = createHtml("small", { id: "refund", class: "muted" });
  /** @type {Micros | undefined} The price that is shown for the minutes in the field. */
  let quotedMicros;
  const releaseButton = createButton("Release", releaseReservation, { id: "release", class: "danger" });
  const changeControls = createRow(
    createButton("Change", () => reservation && app.openBooking("replaces", reservation), { id: "change" }),
    createButton("Add backup", () => reservation && app.openBooking("diverse_from", reservation), { id: "add-backup" }),
  );
  const form = createHtml(
    "form",
    { class: "reservation-actions" },
    ...(notice ? [createHtml("p", { class: "wide" }, notice), createHtml("span")] : fields),
    releaseButton,
  );
  const again = notice ? createButton("Extend again", () => app.showReservation(origin, requestId)) : "";
  const element = createHtml("div", { hidden: "" }, form, createRow(price, refund), output, again, changeControls);

  async function showPrice() {
    const text = minutes.value;
    quotedMicros = undefined;
    price.textContent = "";
    const quote = await callApi("extension_quote", { origin, extends: requestId, duration_s: parseDurationS(text) });
    if (text === minutes.value) {
      quotedMicros = quote.available ? quote.total_micros : undefined;
      price.textContent = quote.refusal
        ? `No extension: ${formatRefusal(quote.refusal)}`
        : `Extension: ${formatMoney(quotedMicros, currency)}`;
    }
  }

  function refreshPrice() {
    showPrice().catch(() => {
      price.textContent = "Extension: price unknown";
    });
  }

  async function refreshRefund() {
    refund.textContent = await callApi("refund", { origin, request_id: requestId }).then(
      (result) => `Refund now: ${formatMoney(result.credit_micros, currency)}`,
      () => "Refund: unknown",
    );
  }

  async function fillExtensionId() {
    const unusedId = extensionId.value || (await callApi("extension_id", { origin, request_id: requestId }));
    extensionId.value ||= unusedId;
  }

  async function extendReservation() {
    const durationS = parseDurationS(minutes.value);
    await fillExtensionId();
    const parameters = { request_id: extensionId.value.trim(), extends: requestId, duration_s: durationS };
    const extension = await app.purchases.sendPurchase("extend", origin, parameters, {
      max_price_micros: quotedMicros,
    });
    const backupIds = reservation?.backups ?? [];
    const backupNote = backupIds.length > 0 ? ` Not extended: the backup ${backupIds.join(", ")}.` : "";
    const text = `Extended until ${formatTime(extension.end)}.${backupNote}`;
    // The user may have opened another reservation, whose buttons must not change under the pointer.
    if (element.isConnected || extension.refusal) {
      app.showReservation(origin, extension.request_id, text);
    }
  }

  function releaseReservation() {
    const dependentIds = listDependentIds(reservation);
    const note = dependentIds.length > 0 ? `\n\nThese stay booked and charged: ${dependentIds.join(", ")}.` : "";
    if (confirm(`Release the rest of ${requestId}? This cannot be undone. ${refund.textContent}${note}`)) {
      runAction(form, output, async () => {
        await callApi("release", { origin, request_id: requestId });
        app.refreshList();
        if (element.isConnected) {
          app.showReservation(origin, requestId);
        }
      });
    }
  }

  minutes.addEventListener("input", refreshPrice);
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    runAction(form, output, extendReservation);
  });
  return {
    element,
    /** @param {Reservation} [current] undefined if its state is unknown */
    update(current) {
      const unfinished = ["scheduled", "active", "impaired"].includes(current?.state ?? "");
      const justEnded = current?.state === "ended" && Date.now() - Date.parse(current.end) < MAX_END_AGE_MS;
      element.hidden = app.context.read_only || !(unfinished || justEnded);
      releaseButton.hidden = changeControls.hidden = refund.hidden = !unfinished;
      if (!reservation && !element.hidden && !notice) {
        fillExtensionId().catch((failure) => output.replaceChildren(createError(failure)));
        refreshPrice();
      }
      if (unfinished && !element.hidden) {
        refreshRefund();
      }
      reservation = current ?? reservation;
    },
  };
}
