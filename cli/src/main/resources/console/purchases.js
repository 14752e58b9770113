import { ApiError, callApi } from "./api.js";
import { createBadge, createButton, createHtml, getElement, ReportedError, updateChildren } from "./dom.js";
import { convertUnits, formatMoney, formatRefusal, sumMicros } from "./format.js";

/** These statuses end the first call of a group. For a repetition they say nothing about the earlier calls. */
const REJECTION_STATUSES = [400, 403, 409, 413, 422];
const FAILED_STATUSES = ["refused", "written off"];
const FINAL_STATUSES = ["confirmed", ...FAILED_STATUSES];
const STATUSES_BY_HTTP_STATUS = new Map([
  [404, "not received"],
  [410, "written off"],
]);

/** @param {Member[]} members */
function formatIds(members) {
  const ids = members.slice(0, 5).map(({ id }) => id);
  return `${ids.join(", ")}${members.length > ids.length ? ` and ${members.length - ids.length} more` : ""}`;
}

/** @param {PurchaseGroup[]} groups */
function listMembers(groups) {
  return groups.flatMap(({ members }) => members);
}

/** @param {PurchaseGroup} group */
function isConfirmed({ result }) {
  return result?.status === "confirmed";
}

/** A purchase has stopped at a group that is not confirmed. */
export class PurchaseError extends ReportedError {
  /**
   * @param {string} message
   * @param {Purchase} purchase
   */
  constructor(message, purchase) {
    const confirmed = listMembers(purchase.filter(isConfirmed));
    const unsent = listMembers(purchase.filter((group) => group.unsent));
    super(
      [
        message,
        ...(confirmed.length > 0 ? [`Other carriers have already confirmed ${formatIds(confirmed)}.`] : []),
        ...(unsent.length > 0 ? [`Nothing was sent for ${formatIds(unsent)}.`] : []),
      ].join(" "),
    );
    const failed = purchase.find((group) => !isConfirmed(group))?.result;
    this.refusal = failed?.refusal;
    /** Set if the rest has finally failed, so that another try can complete the purchase. */
    this.partial = failed && confirmed.length > 0 ? { purchase, confirmed } : undefined;
  }
}

/**
 * Sends purchases. Each is in `localStorage` from before its first call until the user has seen all of its answers, so
 * that after a reload or in another tab the same feeds are not bought or extended a second time.
 */
export class Purchases {
  #app;
  #keyPrefix;
  /** @type {Map<string, string>} */
  #statusesByGroupId = new Map();
  /** @type {Set<string>} */
  #sendingKeys = new Set();
  #polling = false;

  /** @param {App} app */
  constructor(app) {
    this.#app = app;
    this.#keyPrefix = `bwbroker.purchase.v2/${app.context.customer}/`;
  }

  /**
   * The page of adc90eb stored a single group instead of an array.
   * @returns {Purchase[]}
   */
  listOpenPurchases() {
    return Object.keys(localStorage)
      .filter((key) => key.startsWith(this.#keyPrefix))
      .sort()
      .map((key) => [JSON.parse(localStorage.getItem(key) ?? "[]")].flat())
      .filter((purchase) => purchase.some(({ origin }) => this.#app.context.origins.includes(origin)));
  }

  /**
   * Sends one group for each origin of `members`, and returns a text with the net cost. It stops at the first group that is not
   * confirmed, and throws a PurchaseError that states what is booked.
   * @param {Member[]} members
   * @param {() => boolean} isAnswerVisible whether the caller can still show the answer
   * @param {Purchase} [partialPurchase] the purchase that `members` complete
   */
  async buyMembers(members, isAnswerVisible, partialPurchase) {
    const partialKey = partialPurchase && this.#getKey(partialPurchase);
    const openMembers = this.listOpenPurchases()
      .filter((purchase) => this.#getKey(purchase) !== partialKey)
      .flatMap(listMembers);
    const repeated = members.filter(({ origin, id }) =>
      openMembers.some((open) => open.origin === origin && open.id === id),
    );
    if (repeated.length > 0) {
      throw new Error(
        `A purchase for ${formatIds(repeated)} was already sent. Repeat or dismiss it at the top of the page first.`,
      );
    }
    const groups = [...Map.groupBy(members, (member) => member.origin)].map(([origin, originMembers]) => ({
      origin,
      group_id: `console-${crypto.randomUUID().slice(-12)}`,
      members: originMembers,
      unsent: true,
    }));
    const earlier = partialPurchase?.filter(isConfirmed) ?? [];
    await this.#sendPurchase([...earlier, ...groups], isAnswerVisible);
    const formatCost = (/** @type {PurchaseGroup[]} */ paid) =>
      formatMoney(sumMicros(paid.map(({ result }) => result?.cost_micros)), this.#app.context.directory.currency);
    return earlier.length === 0
      ? formatCost(groups)
      : `${formatCost(groups)}. With ${formatIds(listMembers(earlier))}, confirmed earlier, the total is ${formatCost([...earlier, ...groups])}`;
  }

  /** Shows the open purchases and reads their outcomes. It buys nothing. */
  async refresh() {
    this.#render();
    if (!this.#polling) {
      this.#polling = true;
      const entries = this.listOpenPurchases()
        .flat()
        .filter(({ unsent, result }) => !unsent && !result)
        .map(async ({ origin, group_id }) => {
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

  /**
   * @param {Purchase} purchase
   * @param {() => boolean} isAnswerVisible
   */
  async #sendPurchase(purchase, isAnswerVisible) {
    const key = this.#getKey(purchase);
    this.#sendingKeys.add(key);
    try {
      for (const group of purchase) {
        group.result ??= await this.#sendGroup(purchase, group);
        localStorage.setItem(key, JSON.stringify(purchase));
        if (!isConfirmed(group)) {
          break;
        }
      }
      const failed = purchase.find((group) => !isConfirmed(group));
      // A partial purchase stays, so that another form cannot apply it again to the feeds that it has changed.
      if (isAnswerVisible() && !(failed && purchase.some(isConfirmed))) {
        localStorage.removeItem(key);
      }
      if (failed) {
        throw new PurchaseError(failed.result?.message ?? "", purchase);
      }
    } finally {
      this.#sendingKeys.delete(key);
      this.#app.refreshList();
      this.#render();
    }
  }

  /**
   * Returns the final result of `group`, and throws a PurchaseError while that is unknown.
   * @param {Purchase} purchase
   * @param {PurchaseGroup} group
   * @returns {Promise<GroupResult>}
   */
  async #sendGroup(purchase, group) {
    const { origin, group_id, members, unsent: firstCall } = group;
    group.unsent = false;
    localStorage.setItem(this.#getKey(purchase), JSON.stringify(purchase));
    this.#render();
    const answer = await callApi("book", {
      origin,
      group_id,
      members,
      quote_first: firstCall && group !== purchase[0],
    }).catch((/** @type {Error} */ failure) => failure);
    const prefix = `Nothing was bought or changed at ${origin}`;
    if (
      answer instanceof ApiError &&
      (answer.status === 410 || (firstCall && REJECTION_STATUSES.includes(answer.status)))
    ) {
      return {
        status: STATUSES_BY_HTTP_STATUS.get(answer.status) ?? "refused",
        message: `${prefix}: ${convertUnits(answer.message)}.`,
      };
    }
    if (answer instanceof Error) {
      throw new PurchaseError(
        `The outcome for ${formatIds(members)} is unknown, and will appear at the top of the page. ${answer.message}`,
        purchase,
      );
    }
    const { refusal, cost_micros } = answer;
    const refusedId = answer.refused_feed_id ?? answer.refused_request_id ?? formatIds(members);
    return refusal
      ? { status: "refused", refusal, message: `${prefix}. ${refusedId} was refused: ${formatRefusal(refusal)}.` }
      : { status: "confirmed", cost_micros };
  }

  /** @param {Purchase} purchase */
  #getKey([first]) {
    return this.#keyPrefix + first.group_id;
  }

  /**
   * @param {PurchaseGroup} group
   * @param {boolean} sending
   */
  #getStatus({ result, unsent, group_id: groupId }, sending) {
    if (result || unsent) {
      return result?.status ?? "not sent";
    }
    return sending ? "pending" : (this.#statusesByGroupId.get(groupId) ?? "unknown");
  }

  /** @param {string} key names a purchase, which is read again because another tab may have advanced it */
  async #repeatPurchase(key) {
    const purchase = this.listOpenPurchases().find((open) => this.#getKey(open) === key);
    if (purchase && !this.#sendingKeys.has(key)) {
      await this.#sendPurchase(purchase, () => true).then(
        () => this.#app.showFeed(purchase[0].origin, purchase[0].members[0].id, "Confirmed."),
        (failure) => alert(failure.message),
      );
    }
  }

  #render() {
    updateChildren(
      getElement("open-purchases", HTMLElement),
      this.listOpenPurchases().map((purchase) => this.#createRow(purchase)),
    );
  }

  /** @param {Purchase} purchase */
  #createRow(purchase) {
    const key = this.#getKey(purchase);
    const sending = this.#sendingKeys.has(key);
    const statuses = purchase.map((group) => this.#getStatus(group, sending));
    const final =
      statuses.some((status) => FAILED_STATUSES.includes(status)) ||
      statuses.every((status) => FINAL_STATUSES.includes(status));
    const dismissPurchase = () => {
      if (final || confirm("This may still be bought. Dismiss it?")) {
        localStorage.removeItem(key);
        this.#render();
      }
    };
    return createHtml(
      "div",
      { class: "card open-purchase", "data-key": key },
      ...purchase.flatMap(({ origin, members, result }, index) => {
        const [{ id, revision }] = members;
        const kind = revision ? (revision.extend_s ? "Extra time for" : "Change of") : "Booking of";
        return [
          createBadge(statuses[index]),
          createButton(`${kind} ${formatIds(members)}`, () => this.#app.showFeed(origin, id)),
          result?.message ? createHtml("span", { class: "error" }, result.message) : "",
        ];
      }),
      sending || final || this.#app.context.read_only
        ? ""
        : createButton("Repeat", () => this.#repeatPurchase(key), { title: "Buys nothing twice" }),
      sending ? "" : createButton("Dismiss", dismissPurchase, { class: "dismiss" }),
    );
  }
}
