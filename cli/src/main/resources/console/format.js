const NUMBER_FORMAT = new Intl.NumberFormat("en", { maximumFractionDigits: 3 });
const MONEY_FORMAT = new Intl.NumberFormat("en", { minimumFractionDigits: 2, maximumFractionDigits: 6 });
const TIME_FORMAT = new Intl.DateTimeFormat("en-GB", {
  weekday: "short",
  day: "numeric",
  month: "short",
  year: "numeric",
  hour: "2-digit",
  minute: "2-digit",
  timeZoneName: "short",
});
/** The form's field and unit for each of the API's. */
const FORM_UNITS = new Map([
  ["mbps", { name: "Gbps", divisor: 1000 }],
  ["duration_s", { name: "Minutes", divisor: 60 }],
  ["extend_s", { name: "Extra minutes", divisor: 60 }],
  ["reroute_percent", { name: "The reroute allowance", divisor: 1 }],
]);
/** The upper bounds of the utilization classes load-0 to load-4. */
const LOAD_CLASS_BOUNDS = [0.25, 0.5, 0.75, 0.9, Number.POSITIVE_INFINITY];

/** @param {number} value */
export function formatNumber(value) {
  return NUMBER_FORMAT.format(value);
}

/** @param {number} mbps */
export function formatGbps(mbps) {
  return `${formatNumber(mbps / 1000)} Gbps`;
}

/**
 * Returns the exact amount, with 2 to 6 decimals.
 * @param {Micros | undefined} micros
 * @param {string} currency
 */
export function formatMoney(micros, currency) {
  return micros === undefined ? "" : `${MONEY_FORMAT.format(/** @type {`${number}`} */ (`${micros}E-6`))} ${currency}`;
}

/**
 * Returns a local time such as "Sat, 6 Mar 2027, 19:45 CET".
 * @param {string | number} time
 */
export function formatTime(time) {
  return TIME_FORMAT.format(new Date(time));
}

/** @param {{ start: string, end: string }} interval */
export function formatInterval({ start, end }) {
  const [startDate, endDate] = [new Date(start), new Date(end)];
  // Within one day, formatRange names only one time zone.
  return startDate.getTimezoneOffset() === endDate.getTimezoneOffset()
    ? TIME_FORMAT.formatRange(startDate, endDate)
    : `${formatTime(start)} – ${formatTime(end)}`;
}

/**
 * Returns the local time as the value of a `datetime-local` field.
 * @param {string | number} time
 */
export function formatInputTime(time) {
  const date = new Date(time);
  return new Date(date.getTime() - 60_000 * date.getTimezoneOffset()).toISOString().slice(0, "YYYY-MM-DDTHH:MM".length);
}

/** @param {Alternatives} alternatives */
export function formatAlternatives({ max_mbps, earlier_start, later_start }) {
  const options = [
    max_mbps > 0 && `${formatGbps(max_mbps)} at the same time`,
    ...[earlier_start, later_start].map((start) => start && `a start on ${formatTime(start)}`),
  ].filter(Boolean);
  return options.length > 0
    ? `This would fit: ${options.join(", or ")}.`
    : "No lower bandwidth or other start was found.";
}

/** @param {(Micros | undefined)[]} amounts undefined counts as 0 */
export function sumMicros(amounts) {
  return String(amounts.reduce((sum, micros) => sum + BigInt(micros ?? 0), 0n));
}

/**
 * Returns each label as "name:value", except those that the command `book` sets for itself.
 * @param {Record<string, string>} labels
 */
export function listUserLabels(labels) {
  return Object.entries(labels)
    .filter(([name]) => !name.startsWith("book."))
    .map((label) => label.join(":"))
    .sort();
}

/**
 * @param {Hop[]} hops those of one or more quotes
 * @param {string} currency
 */
export function formatRefundTerms(hops, currency) {
  const getTerms = (/** @type {Hop} */ hop) =>
    (hop.refund_tiers ?? [])
      .map(
        (tier) =>
          `${tier.refund_percent}%${tier.min_notice_s ? ` with ${formatNumber(tier.min_notice_s / 3600)} h notice` : ""}`,
      )
      .join(" or ");
  const entries = [...new Set(hops.map(getTerms))].map((terms) => {
    const domains = new Set(hops.filter((hop) => getTerms(hop) === terms).map((hop) => hop.domain));
    return `${terms} (${[...domains].join(", ")})`;
  });
  const carriedMicros = sumMicros(hops.map((hop) => hop.carried_micros));
  const carriedNote = ` ${formatMoney(carriedMicros, currency)} is carried over from what this replaces, and is never refunded.`;
  return `Refund of unused time, without setup fees: ${entries.join("; ")}.${carriedMicros === "0" ? "" : carriedNote}`;
}

/** @param {Disruption} disruption */
export function formatDisruption({ type, domain, link, reason, start, end }) {
  const time = end ? formatInterval({ start, end }) : formatTime(start);
  return [`${type} in ${domain}`, link && ` on ${link}`, `, ${time}`, reason && `: ${reason}`].join("");
}

/**
 * Replaces the fields and units in a broker's text with those of the page.
 * @param {string} text
 */
export function convertUnits(text) {
  return text
    .replace(/^domain \S+ answered 400: /, "")
    .replace(/^(?:revisions|reservations)\[([^\]]+)\]\./, "$1: ")
    .replace(
      /expected_\w+:? (?:the feed has changed|has \d+ paths).*/,
      "the feed has changed since this page showed it. Open Change or Extend again to see its present values",
    )
    .replace(/\b(\w+):? must be from (\d+) to (\d+), but is (\d+)/, (original, field, ...numbers) => {
      const unit = FORM_UNITS.get(field);
      const [min, max, value] = numbers.slice(0, 3).map((number) => formatNumber(number / (unit?.divisor ?? 1)));
      return unit ? `${unit.name} must be from ${min} to ${max}, but is ${value}` : original;
    })
    .replace(
      /([a-z_]+)_micros=(-?\d+)/g,
      (_, name, micros) => `${name.replaceAll("_", " ")} ${formatMoney(micros, "").trim()}`,
    )
    .replace(
      /the rule max_request_mbps does not admit mbps=(\d+) above (\d+)/,
      "this carrier admits at most $2 Mbps for one feed, not $1 Mbps. Lower the Gbps, or book several feeds",
    )
    .replace(
      /([a-z_]+)_us=(\d+)/g,
      (_, name, delayUs) => `${name.replaceAll("_", " ")} ${formatDelay(Number(delayUs))}`,
    )
    .replace(/\bmbps=(\d+)/g, "$1 Mbps")
    .replace(
      /\bduration_s=(\d+) above (\d+)/,
      (_, ...seconds) => `${formatNumber(seconds[0] / 60)} minutes, only ${formatNumber(seconds[1] / 60)}`,
    )
    .replace(/\b(\d+) Mbps/g, (_, mbps) => formatGbps(Number(mbps)));
}

/** @param {Refusal} refusal */
export function formatRefusal({ reason, domain, link, rule, detail }) {
  return [
    reason,
    domain && ` in ${domain}`,
    link && ` on ${link}`,
    rule && ` by rule ${rule}`,
    detail && `: ${convertUnits(detail)}`,
  ].join("");
}

/** @param {number | undefined} delayUs */
export function formatDelay(delayUs) {
  return delayUs === undefined ? "" : `${delayUs / 1000} ms`;
}

/**
 * Returns the carriers of `route`, and its delay if that is known.
 * @param {Route} route
 */
export function formatRoute({ hops, path, delay_us }) {
  const carriers = hops.map((hop) => hop.domain).join(" → ");
  return delay_us === undefined || path.length === 0 ? carriers : `${carriers} (${formatDelay(delay_us)})`;
}

/** @param {Link} link */
export function formatEndpoints(link) {
  return `${link.a} ${link.one_way ? "→" : "↔"} ${link.b}`;
}

/** @param {string[]} domainIds */
export function formatDomains(domainIds) {
  return domainIds.length > 3 ? `${domainIds.length} carriers` : domainIds.join(", ");
}

/** @param {string[]} domainIds */
export function describeTokenRejection(domainIds) {
  return `the token in cluster.json was rejected by ${formatDomains(domainIds)}`;
}

/**
 * Returns why the feeds of some origins may be missing or out of date, or "" if all are current.
 * @param {OriginsByFreshness} origins
 */
export function describeFreshness({ STALE: stale, UNAUTHORIZED: unauthorized, LOADING: loading, LAGGING: lagging }) {
  return [
    stale && `stale: no answer from ${formatDomains(stale)}`,
    unauthorized && `stale: ${describeTokenRejection(unauthorized)}`,
    loading && `loading ${formatDomains(loading)}`,
    lagging && "many changes: some appear within a minute",
  ]
    .filter(Boolean)
    .join(" · ");
}

/** @param {LinkWindow} linkWindow */
export function formatWindow(linkWindow) {
  const cause = linkWindow.outage ? "Outage" : `Maintenance, ${formatGbps(linkWindow.capacity_mbps)}`;
  return `${cause}: ${formatInterval(linkWindow)}`;
}

/**
 * Returns the capacity that the maintenance windows and outages leave at `timeMs`.
 * @param {number} capacityMbps
 * @param {LinkWindow[]} windows
 * @param {number} timeMs
 */
export function computeCapacityMbps(capacityMbps, windows, timeMs) {
  const current = windows.filter(({ start, end }) => Date.parse(start) <= timeMs && timeMs < Date.parse(end));
  return Math.min(capacityMbps, ...current.map(({ capacity_mbps }) => capacity_mbps));
}

/**
 * Returns whether the link has no capacity now.
 * @param {LinkLoad} load
 */
export function isLinkDown(load) {
  return computeCapacityMbps(load.capacity_mbps, load.windows, Date.now()) === 0;
}

/** @param {LinkLoad} load */
export function formatUtilization(load) {
  if (isLinkDown(load)) {
    return "down";
  }
  return load.utilization === undefined ? "unknown" : `${Math.floor(100 * load.utilization + 1e-9)}%`;
}

/** @param {LinkLoad | undefined} load */
export function getLoadClass(load) {
  if (load && isLinkDown(load)) {
    return "load-down";
  }
  const utilization = load?.utilization;
  return `load-${utilization === undefined ? "unknown" : LOAD_CLASS_BOUNDS.findIndex((bound) => utilization < bound)}`;
}
