import { callApi } from "./api.js";
import { createButton, createError, createHtml, runAction } from "./dom.js";
import { formatTime } from "./format.js";
import { parseDurationS } from "./inputs.js";

/**
 * Returns the IDs of the reservations that a release of `reservation` leaves booked.
 * @param {Reservation | undefined} reservation
 */
export function listDependentIds(reservation) {
  return [...(reservation?.extensions ?? []), ...(reservation?.backups ?? [])];
}

/**
 * Returns the form that extends and releases one reservation.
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
    value: open ? open.duration_s / 60 : 30,
  });
  const fields = [
    createHtml("label", { class: "wide" }, "Request ID of the extension", extensionId),
    createHtml("label", {}, "Extra minutes", minutes),
    createHtml("button", { id: "extend" }, "Extend"),
  ];
  const form = createHtml(
    "form",
    { class: "reservation-actions" },
    ...(notice ? [createHtml("p", { class: "wide" }, notice), createHtml("span")] : fields),
    createButton("Release", releaseReservation, { id: "release", class: "danger" }),
  );
  const again = notice ? createButton("Extend again", () => app.showReservation(origin, requestId)) : "";
  const element = createHtml("div", { hidden: "" }, form, output, again);

  async function fillExtensionId() {
    const unusedId = extensionId.value || (await callApi("extension_id", { origin, request_id: requestId }));
    extensionId.value ||= unusedId;
  }

  async function extendReservation() {
    const durationS = parseDurationS(minutes.value);
    await fillExtensionId();
    const parameters = { request_id: extensionId.value.trim(), extends: requestId, duration_s: durationS };
    const extension = await app.purchases.sendPurchase("extend", origin, parameters);
    const backupIds = reservation?.backups ?? [];
    const backupNote = backupIds.length > 0 ? ` Not extended: the backup ${backupIds.join(", ")}.` : "";
    const text = `Extended until ${formatTime(extension.end)} UTC.${backupNote}`;
    // The user may have opened another reservation, whose buttons must not change under the pointer.
    if (element.isConnected || extension.refusal) {
      app.showReservation(origin, extension.request_id, text);
    }
  }

  function releaseReservation() {
    const dependentIds = listDependentIds(reservation);
    const note = dependentIds.length > 0 ? `\n\nThese stay booked and charged: ${dependentIds.join(", ")}.` : "";
    if (confirm(`Release the rest of ${requestId}? This cannot be undone.${note}`)) {
      runAction(form, output, async () => {
        await callApi("release", { origin, request_id: requestId });
        app.refreshList();
        if (element.isConnected) {
          app.showReservation(origin, requestId);
        }
      });
    }
  }

  form.addEventListener("submit", (event) => {
    event.preventDefault();
    runAction(form, output, extendReservation);
  });
  return {
    element,
    /** @param {Reservation} [current] undefined if its state is unknown */
    update(current) {
      element.hidden = app.context.read_only || !["scheduled", "active"].includes(current?.state ?? "");
      if (!reservation && !element.hidden && !notice) {
        fillExtensionId().catch((failure) => output.replaceChildren(createError(failure)));
      }
      reservation = current ?? reservation;
    },
  };
}
