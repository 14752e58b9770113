import { ApiError, callApi } from "./api.js";
import { createBadge, createButton, createHtml, getElement, updateChildren } from "./dom.js";

/** With these statuses the request is finally rejected. After any other failure it may have bought something. */
const REJECTION_STATUSES = [400, 403, 409, 413, 422];

/**
 * The purchases that were sent and whose answer the user has not seen. They are in `localStorage`, so after a reload
 * or in another tab the forms repeat the same request instead of sending a second one.
 */
export class OpenPurchases {
  #app;
  #keyPrefix;
  /** @type {Map<string, string>} */
  #statusesByKey = new Map();
  /** @type {Set<string>} */
  #sendingKeys = new Set();
  #polling = false;

  /** @param {App} app */
  constructor(app) {
    this.#app = app;
    this.#keyPrefix = `bwbroker.purchase.v1/${app.context.customer}/`;
  }

  /** @returns {Purchase[]} newest first */
  listPurchases() {
    return Object.keys(localStorage)
      .filter((key) => key.startsWith(this.#keyPrefix))
      .flatMap((key) => JSON.parse(localStorage.getItem(key) ?? "[]"))
      .filter((purchase) => this.#app.context.origins.includes(purchase.origin))
      .sort((first, second) => second.sentAtMs - first.sentAtMs);
  }

  /** @param {string} requestId */
  findPurchase(requestId) {
    return this.listPurchases().find((purchase) => purchase.parameters.request_id === requestId);
  }

  /**
   * Sends a purchase, or repeats the open one with the same request ID, with the limits that it first had.
   * @template {Purchase["operation"]} Operation
   * @param {Operation} operation
   * @param {string} origin
   * @param {PurchaseParameters} parameters what the user entered
   * @param {object} [limits] further parameters, from a quote
   */
  async sendPurchase(operation, origin, parameters, limits = {}) {
    const requestId = parameters.request_id;
    const open = this.findPurchase(requestId);
    if (open && JSON.stringify(open.parameters) !== JSON.stringify(parameters)) {
      throw new Error(`${requestId} was already sent with other values. To buy these too, change the request ID.`);
    }
    const purchase = open ?? { operation, origin, parameters, limits, sentAtMs: Date.now() };
    const key = this.#getKey(purchase);
    localStorage.setItem(key, JSON.stringify(purchase));
    this.#sendingKeys.add(key);
    try {
      const result = await callApi(operation, { origin, ...parameters, ...purchase.limits, retry: Boolean(open) });
      this.#removePurchase(purchase);
      return result;
    } catch (failure) {
      if (failure instanceof ApiError && REJECTION_STATUSES.includes(failure.status)) {
        this.#removePurchase(purchase);
        throw failure;
      }
      const detail = failure instanceof Error ? failure.message : failure;
      throw new Error(`The outcome of ${requestId} is unknown. A retry buys nothing twice. ${detail}`);
    } finally {
      this.#sendingKeys.delete(key);
      this.#app.refreshList();
    }
  }

  /** Shows the open purchases and reads their outcomes. It buys nothing. */
  async refresh() {
    this.#render();
    if (!this.#polling) {
      this.#polling = true;
      await Promise.all(this.listPurchases().map((purchase) => this.#pollStatus(purchase)));
      this.#polling = false;
      this.#render();
    }
  }

  /** @param {Purchase} purchase */
  async #pollStatus(purchase) {
    const parameters = { origin: purchase.origin, request_id: purchase.parameters.request_id };
    const status = await callApi("get", parameters).then(
      (reservation) => reservation.outcome,
      (failure) => (failure.status === 404 ? "not received" : "unknown"),
    );
    this.#statusesByKey.set(this.#getKey(purchase), status);
  }

  /** @param {Purchase} purchase */
  #getKey(purchase) {
    return this.#keyPrefix + purchase.parameters.request_id;
  }

  /** @param {Purchase} purchase */
  #removePurchase(purchase) {
    localStorage.removeItem(this.#getKey(purchase));
    this.#statusesByKey.delete(this.#getKey(purchase));
    this.#render();
  }

  #render() {
    updateChildren(
      getElement("open-purchases", HTMLElement),
      this.listPurchases().map((purchase) => this.#createRow(purchase)),
    );
  }

  /** @param {Purchase} purchase */
  #createRow(purchase) {
    const {
      request_id: requestId,
      source,
      destination,
      extends: extendedId,
      label,
      members = [],
    } = purchase.parameters;
    const key = this.#getKey(purchase);
    const status = this.#sendingKeys.has(key) ? "pending" : (this.#statusesByKey.get(key) ?? "unknown");
    const description = label
      ? `${members.length} with ${label}`
      : extendedId
        ? `extends ${extendedId}`
        : `${source} → ${destination}`;
    const dismissPurchase = () => {
      if (["confirmed", "refused"].includes(status) || confirm(`${requestId} may still be bought. Dismiss it?`)) {
        this.#removePurchase(purchase);
      }
    };
    return createHtml(
      "div",
      { class: "card open-purchase" },
      createBadge(status),
      createButton(requestId, () => this.#app.showReservation(purchase.origin, requestId)),
      createHtml("span", { class: "muted" }, description),
      this.#sendingKeys.has(key) ? "" : createButton("Dismiss", dismissPurchase, { class: "dismiss" }),
    );
  }
}
