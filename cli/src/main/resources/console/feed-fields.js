import { createButton, createHtml, getElement, getInput } from "./dom.js";
import { formatInputTime, formatMoney, listUserLabels, sumMicros } from "./format.js";
import {
  formatLabelInput,
  parseDurationS,
  parseLabels,
  parseMbps,
  parseMicros,
  parsePercent,
  readLocalTime,
} from "./inputs.js";
import { createRevisionOrder } from "./quotes.js";
import { RouteFields } from "./route-fields.js";

/** @param {HTMLInputElement} input */
function isEdited(input) {
  return input.type === "checkbox" ? input.checked !== input.defaultChecked : input.value !== input.defaultValue;
}

/** @param {Feed} feed */
function getDurationMs({ start, end }) {
  return Date.parse(end) - Date.parse(start);
}

/**
 * Returns a stem for IDs, which are ASCII. A name with other letters also gets a hash, so that its stem is its own.
 * @param {string} name
 */
function createIdStem(name) {
  const plainName = name.normalize("NFD").replace(/\p{M}/gu, "");
  const stem =
    plainName
      .match(/[A-Za-z0-9]+/g)
      ?.join("-")
      .slice(0, 80) ?? "feed";
  const hash = [...name.trim()].reduce((sum, letter) => (31 * sum + (letter.codePointAt(0) ?? 0)) % 36 ** 5, 0);
  return /(?![A-Za-z])\p{L}/u.test(plainName) ? `${stem}-${hash.toString(36)}` : stem;
}

/**
 * Returns the fields of one feed.
 * @param {Partial<Feed>} values
 * @param {Feed} [feed] the booked feed that the row changes
 */
function createFeedRow({ feed_id = "", source = "", destination = "", mbps = 6000, backup }, feed) {
  const element = createHtml("div", { class: "feed-row" });
  /** @type {(label: string, name: string, attributes: import("./dom.js").Attributes) => HTMLInputElement} */
  const addField = (label, name, attributes) => {
    const input = createHtml("input", { name, autocomplete: "off", ...attributes });
    element.append(createHtml("label", { class: "field" }, label, input));
    return input;
  };
  return {
    element,
    feed,
    id: addField("Feed ID", "feed_id", { value: feed_id, ...(feed && { readonly: "" }) }),
    source: addField("Source", "source", { value: source, list: "source-sites", required: "" }),
    destination: addField("Destination", "destination", {
      value: destination,
      list: "destination-sites",
      required: "",
    }),
    gbps: addField("Gbps", "gbps", { value: mbps / 1000, inputmode: "decimal", required: "" }),
    backup: addField("Backup", "backup", { type: "checkbox", ...(backup && { checked: "" }) }),
  };
}

/** @typedef {ReturnType<typeof createFeedRow>} FeedRow */

/** The fields of the booking form: a row for each feed, and the time, labels and limits that the rows share. */
export class FeedFields {
  /** @type {FeedRow[]} */
  #rows;
  #bookedFeeds;
  /** The labels, as "name:value", that all of `#bookedFeeds` have. */
  #sharedLabels;
  #editListener;
  #missingWarning;
  #routeFields;

  /**
   * @param {Feed[]} feeds the booked feeds to change, earliest first; empty for a new booking
   * @param {() => void} editListener runs when a row is added or removed
   * @param {string} missingWarning why `feeds` may lack some that the user has selected
   */
  constructor(feeds, editListener, missingWarning = "") {
    this.#missingWarning = missingWarning;
    this.#bookedFeeds = feeds;
    this.#editListener = editListener;
    this.#routeFields = new RouteFields(feeds);
    this.#rows = feeds.map((feed) => createFeedRow(feed, feed));
    const labelLists = feeds.map((feed) => listUserLabels(feed.labels));
    this.#sharedLabels = (labelLists[0] ?? []).filter((label) => labelLists.every((labels) => labels.includes(label)));
    const first = feeds.at(0);
    const textsByInputId = {
      "match-name": [""],
      start: [first ? formatInputTime(first.start) : ""],
      minutes: first ? feeds.map((feed) => String(Math.ceil(getDurationMs(feed) / 60_000))) : ["180"],
      labels: [this.#sharedLabels.map(formatLabelInput).join(", ")],
      "max-price": feeds.map((feed) =>
        feed.max_price_micros
          ?.padStart(7, "0")
          .replace(/(\d{6})$/, ".$1")
          .replace(/0{1,4}$/, ""),
      ),
      "reroute-percent": feeds.map((feed) => feed.reroute_percent?.toString()),
    };
    for (const [inputId, texts] of Object.entries(textsByInputId)) {
      const input = getInput(inputId);
      const mixed = new Set(texts).size > 1;
      input.value = input.defaultValue = mixed ? "" : (texts[0] ?? "");
      input.placeholder = mixed ? "each feed keeps its own" : "";
    }
    getInput("minutes").required = getInput("minutes").value !== "";
    getElement("feed-rows", HTMLElement).replaceChildren(...this.#rows.map((row) => row.element));
  }

  /** Adds a row for a new feed between the sites of the last row. */
  addRow(feedId = "") {
    const last = this.#rows.at(-1);
    const row = createFeedRow({ feed_id: feedId, source: last?.source.value, destination: last?.destination.value });
    const removeRow = () => {
      this.#rows = this.#rows.filter((other) => other !== row);
      row.element.remove();
      this.#editListener();
    };
    row.element.append(last ? createButton("×", removeRow, { "aria-label": "Remove this feed" }) : "");
    this.#rows.push(row);
    getElement("feed-rows", HTMLElement).append(row.element);
    row.id.focus();
    this.#editListener();
  }

  /** @param {string} matchName gives IDs such as "Cup-final-1" to the rows without one */
  setDefaultIds(matchName) {
    const stem = createIdStem(matchName);
    const usedIds = new Set(this.#rows.map((row) => row.id.value.trim().replace(/:r\d+$/, "")));
    let number = 0;
    for (const row of this.#rows) {
      number++;
      while (row.id.value.trim() === "" && usedIds.has(`${stem}-${number}`)) {
        number++;
      }
      row.id.placeholder = `${stem}-${number}`;
    }
  }

  /**
   * Throws if the new source of a booked feed is at another carrier.
   * @param {Directory} directory
   */
  checkOrigins({ sites }) {
    for (const { feed, source } of this.#rows) {
      const site = sites.find(({ id }) => id === source.value.trim());
      if (feed && site && site.domain !== feed.origin) {
        throw new Error(
          `${site.id} is at carrier ${site.domain}, and the source of ${feed.feed_id} must stay at ${feed.origin}. Book a new feed from ${site.id}, and then release this one.`,
        );
      }
    }
  }

  /**
   * Returns the label that has replaced `label` in the form: the one with its name, or else the only new one.
   * @param {string} label
   */
  findRenamedLabel(label) {
    const labels = listUserLabels(this.#readLabels());
    const added = labels.filter((other) => !this.#sharedLabels.includes(other));
    if (!this.#sharedLabels.includes(label) || labels.includes(label)) {
      return label;
    }
    return added.find((other) => other.split(":")[0] === label.split(":")[0]) ?? added.at(0);
  }

  /**
   * Returns what a reroute may charge, for each of `members` that changes that.
   * @param {Member[]} members
   * @param {string} currency
   */
  describeRerouteLimits(members, currency) {
    return members.flatMap(({ origin, id, revision }) => {
      const feed = this.#bookedFeeds.find((booked) => booked.origin === origin && booked.feed_id === id);
      const percent = revision?.reroute_percent;
      const hasAllowance = percent !== null && feed?.reroute_percent !== undefined;
      if (!feed || !(percent || (revision?.max_price_micros && !hasAllowance))) {
        return [];
      }
      const bookedMicros = sumMicros(feed.reservations.map((part) => part.total_micros));
      const limit = percent
        ? `${percent}% more than booked, which is ${formatMoney(String((BigInt(bookedMicros) * BigInt(percent)) / 100n), currency)} more at today's ${formatMoney(bookedMicros, currency)}`
        : `${formatMoney(revision?.max_price_micros ?? undefined, currency)} for each path`;
      return [`This amount excludes reroutes. In an outage, ${id} is rerouted without a question for up to ${limit}.`];
    });
  }

  listSources() {
    return this.#rows.map((row) => row.source.value.trim());
  }

  /**
   * Removes the rows whose feeds a partial purchase has confirmed. The others keep their IDs and their changes.
   * @param {(source: string) => boolean} isConfirmed
   */
  removeConfirmedRows(isConfirmed) {
    for (const row of this.#rows) {
      row.id.value ||= row.id.placeholder;
    }
    this.#rows = this.#rows.filter((row) => !isConfirmed(row.source.value.trim()));
    getElement("feed-rows", HTMLElement).replaceChildren(...this.#rows.map((row) => row.element));
  }

  /**
   * Returns the new feeds, and a revision for each edited one. Without any edit, it revises the incomplete feeds.
   * @returns {FeedOrder[]}
   */
  readFeeds() {
    const changes = this.#rows.flatMap((row) =>
      row.feed ? [{ feed: row.feed, revision: this.#readRevision(row, row.feed) }] : [],
    );
    const newFeeds = this.#rows.filter((row) => !row.feed).map((row) => this.#readNewFeed(row));
    const ids = [...changes.map(({ feed }) => feed), ...newFeeds].map(({ feed_id }) => feed_id);
    const duplicateId = ids.find((id, index) => index >= changes.length && ids.indexOf(id) < index);
    if (duplicateId) {
      throw new Error(`Two feeds have the ID ${duplicateId}.`);
    }
    const edited = changes.filter(({ revision }) => Object.keys(revision).length > 0);
    const revised =
      edited.length + newFeeds.length > 0
        ? edited
        : changes.filter(({ feed }) => feed.health !== "ok" || feed.left_behind.length > 0);
    if (revised.length + newFeeds.length === 0) {
      throw new Error(`The feeds in this form are already booked with these values. ${this.#missingWarning}`.trim());
    }
    return [...revised.map(({ feed, revision }) => createRevisionOrder(feed, revision)), ...newFeeds];
  }

  /** The text of a start that was not edited may be ambiguous, but its time is known. */
  #readStartMs() {
    const input = getInput("start");
    return this.#bookedFeeds.length > 0 && !isEdited(input)
      ? Date.parse(this.#bookedFeeds[0].start)
      : readLocalTime(input, "start")?.getTime();
  }

  /** @param {FeedRow} row */
  #readNewFeed(row) {
    const startMs = this.#readStartMs();
    const durationS = this.#readNewDurationS();
    // A feed that joins a running match starts now, and ends with the match.
    const interval =
      startMs !== undefined && this.#bookedFeeds.length > 0 && startMs < Date.now()
        ? { end: new Date(startMs + durationS * 1000) }
        : { start: startMs === undefined ? undefined : new Date(startMs), duration_s: durationS };
    const matchName = getInput("match-name").value.trim();
    return {
      feed_id: row.id.value.trim() || row.id.placeholder,
      generated_id: ["", row.id.placeholder].includes(row.id.value.trim()),
      joins_match: this.#bookedFeeds.length > 0,
      source: row.source.value.trim(),
      destination: row.destination.value.trim(),
      mbps: parseMbps(row.gbps.value),
      backup: row.backup.checked,
      ...interval,
      labels: { ...this.#readLabels(), ...(matchName && { match: matchName }) },
      max_price_micros: parseMicros(getInput("max-price").value),
      reroute_percent: parsePercent(getInput("reroute-percent").value),
      route_options: this.#routeFields.readOptions(),
    };
  }

  /** Unless the minutes are edited, a feed that joins others ends with the last of them. */
  #readNewDurationS() {
    const feeds = this.#bookedFeeds;
    return feeds.length === 0 || isEdited(getInput("minutes"))
      ? parseDurationS(getInput("minutes").value)
      : (Math.max(...feeds.map(({ end }) => Date.parse(end))) - Date.parse(feeds[0].start)) / 1000;
  }

  #readLabels() {
    return parseLabels(getInput("labels").value);
  }

  /**
   * The revision has only the edited fields, so the origin keeps everything else.
   * @param {FeedRow} row
   * @param {Feed} feed
   */
  #readRevision(row, feed) {
    const [minutes, labels, maxPrice, percent] = ["minutes", "labels", "max-price", "reroute-percent"].map(getInput);
    const firstStartMs = Date.parse(this.#bookedFeeds[0].start);
    const shiftMs = (this.#readStartMs() ?? firstStartMs) - firstStartMs;
    const extraMs = isEdited(minutes) ? 1000 * parseDurationS(minutes.value) - getDurationMs(feed) : 0;
    const ownLabels = Object.entries(feed.labels).filter((label) => !this.#sharedLabels.includes(label.join(":")));
    return {
      ...(shiftMs !== 0 && { start: new Date(Date.parse(feed.start) + shiftMs) }),
      ...(extraMs !== 0 && { end: new Date(Date.parse(feed.end) + shiftMs + extraMs) }),
      ...(isEdited(row.source) && { source: row.source.value.trim() }),
      ...(isEdited(row.destination) && { destination: row.destination.value.trim() }),
      ...(isEdited(row.gbps) && { mbps: parseMbps(row.gbps.value) }),
      ...(isEdited(row.backup) && { backup: row.backup.checked }),
      ...(isEdited(labels) && { labels: { ...Object.fromEntries(ownLabels), ...this.#readLabels() } }),
      ...(isEdited(maxPrice) && { max_price_micros: parseMicros(maxPrice.value) }),
      ...(isEdited(percent) && { reroute_percent: parsePercent(percent.value) }),
      ...this.#routeFields.readEditedOptions(),
    };
  }
}
