import { ApiError, callApi } from "./api.js";
import { createBadge, createButton, createHtml, getElement, updateChildren } from "./dom.js";
import { formatRefusal, sumMicros } from "./format.js";

/** With these statuses the purchase has finally failed. After any other failure it may have bought something. */
const REJECTION_STATUSES = [400, 403, 409, 410, 413, 422];
const STATUSES_BY_HTTP_STATUS = new Map([
  [404, "not received"],
  [410, "written off"],
]);

/** @param {Member[]} members */
function formatIds(members) {
  const ids = members.slice(0, 5).map(({ id }) => id);
  return `${ids.join(", ")}${members.length > ids.length ? ` and ${members.length - ids.length} more` : ""}`;
}

/**
 * Sends purchases. Each stays in `localStorage` until the user has seen its answer, so that after a reload or in
 * another tab the same feeds are not bought or extended a second time.
 */
export class Purchases {
  #app;
  #keyPrefix;
  /** @type {Map<string, string>} */
  #statusesByGroupId = new Map();
  /** @type {Set<string>} */
  #sendingGroupIds = new Set();
  #polling = false;

  /** @param {App} app */
  constructor(app) {
    this.#app = app;
    this.#keyPrefix = `bwbroker.purchase.v2/${app.context.customer}/`;
  }

  /** @returns {Purchase[]} */
  listOpenPurchases() {
    return Object.keys(localStorage)
      .filter((key) => key.startsWith(this.#keyPrefix))
      .sort()
      .flatMap((key) => JSON.parse(localStorage.getItem(key) ?? "[]"))
      .filter((purchase) => this.#app.context.origins.includes(purchase.origin));
  }

  /**
   * Sends one group for each origin of `members`, and returns the net cost. It stops at the first group that is not
   * confirmed, and throws an Error that states what is booked.
   * @param {Member[]} members
   */
  async buyMembers(members) {
    const openMembers = this.listOpenPurchases().flatMap((purchase) => purchase.members);
    const repeated = members.filter(({ origin, id }) =>
      openMembers.some((open) => open.origin === origin && open.id === id),
    );
    if (repeated.length > 0) {
      throw new Error(
        `A purchase for ${formatIds(repeated)} was already sent. Repeat or dismiss it at the top of the page first.`,
      );
    }
    /** @type {Member[]} */
    const confirmed = [];
    const costs = [];
    for (const [origin, group] of Map.groupBy(members, (member) => member.origin)) {
      const purchase = { origin, group_id: `console-${crypto.randomUUID().slice(-12)}`, members: group };
      costs.push(
        await this.#sendPurchase(purchase).catch((failure) => {
          const note = confirmed.length > 0 ? ` Other carriers have already confirmed ${formatIds(confirmed)}.` : "";
          throw new Error(failure.message + note, { cause: failure.cause });
        }),
      );
      confirmed.push(...group);
    }
    return sumMicros(costs);
  }

  /** Shows the open purchases and reads their outcomes. It buys nothing. */
  async refresh() {
    this.#render();
    if (!this.#polling) {
      this.#polling = true;
      const entries = this.listOpenPurchases().map(async ({ origin, group_id }) => {
        const status = await callApi("outcome", { origin, group_id }).catch(
          (failure) => STATUSES_BY_HTTP_STATUS.get(failure.status) ?? "unknown",
        );
        return /** @type {const} */ ([group_id, status]);
      });
      this.#statusesByGroupId = new Map(await Promise.all(entries));
      this.#polling = false;
      this.#render();
    }
  }

  /** @param {Purchase} purchase */
  async #sendPurchase(purchase) {
    const { origin, group_id: groupId, members } = purchase;
    localStorage.setItem(this.#keyPrefix + groupId, JSON.stringify(purchase));
    this.#sendingGroupIds.add(groupId);
    const group = await callApi("book", purchase).catch((/** @type {Error} */ failure) => failure);
    this.#sendingGroupIds.delete(groupId);
    this.#app.refreshList();
    if (group instanceof Error && !(group instanceof ApiError && REJECTION_STATUSES.includes(group.status))) {
      throw new Error(
        `The outcome for ${formatIds(members)} is unknown, and will appear at the top of the page. ${group.message}`,
      );
    }
    this.#removePurchase(purchase);
    if (group instanceof Error) {
      throw new Error(`Nothing was bought or changed at ${origin}: ${group.message}.`);
    }
    if (group.refusal) {
      const refusedId = group.refused_feed_id ?? group.refused_request_id ?? formatIds(members);
      throw new Error(
        `Nothing was bought or changed at ${origin}. ${refusedId} was refused: ${formatRefusal(group.refusal)}.`,
        { cause: group.refusal },
      );
    }
    return group.cost_micros;
  }

  /** @param {Purchase} purchase */
  #removePurchase(purchase) {
    localStorage.removeItem(this.#keyPrefix + purchase.group_id);
    this.#render();
  }

  #render() {
    updateChildren(
      getElement("open-purchases", HTMLElement),
      this.listOpenPurchases().map((purchase) => this.#createRow(purchase)),
    );
  }

  /** @param {Purchase} purchase */
  #createRow(purchase) {
    const sending = this.#sendingGroupIds.has(purchase.group_id);
    const status = sending ? "pending" : (this.#statusesByGroupId.get(purchase.group_id) ?? "unknown");
    const final = ["confirmed", "refused", "written off"].includes(status);
    const [{ id, revision }] = purchase.members;
    const kind = revision ? (revision.extend_s ? "Extra time for" : "Change of") : "Booking of";
    const repeatPurchase = () =>
      this.#sendPurchase(purchase).then(
        () => this.#app.showFeed(purchase.origin, id, "Confirmed."),
        (failure) => alert(failure.message),
      );
    const dismissPurchase = () => {
      if (final || confirm("This may still be bought. Dismiss it?")) {
        this.#removePurchase(purchase);
      }
    };
    return createHtml(
      "div",
      { class: "card open-purchase" },
      createBadge(status),
      createButton(`${kind} ${formatIds(purchase.members)}`, () => this.#app.showFeed(purchase.origin, id)),
      sending || final ? "" : createButton("Repeat", repeatPurchase, { title: "Buys nothing twice" }),
      sending ? "" : createButton("Dismiss", dismissPurchase, { class: "dismiss" }),
    );
  }
}
