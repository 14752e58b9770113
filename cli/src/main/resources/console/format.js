const NUMBER_FORMAT = new Intl.NumberFormat("en", { maximumFractionDigits: 3 });
const MONEY_FORMAT = new Intl.NumberFormat("en", { minimumFractionDigits: 2, maximumFractionDigits: 2 });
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
 * @param {number | undefined} micros
 * @param {string} currency
 */
export function formatMoney(micros, currency) {
  return micros === undefined ? "" : `${MONEY_FORMAT.format(micros / 1e6)} ${currency}`;
}

/**
 * Returns "YYYY-MM-DD HH:MM" in UTC.
 * @param {string | number} time
 */
export function formatTime(time) {
  return new Date(time).toISOString().slice(0, 16).replace("T", " ");
}

/** @param {Feed} feed */
export function formatInterval(feed) {
  const [start, end] = [formatTime(feed.start), formatTime(feed.end)];
  return `${start} – ${end.replace(start.slice(0, 11), "")} UTC`;
}

/** @param {Refusal} refusal */
export function formatRefusal({ reason, domain, link, rule, detail }) {
  return [
    reason,
    domain && ` in ${domain}`,
    link && ` on ${link}`,
    rule && ` by rule ${rule}`,
    detail && `: ${detail}`,
  ].join("");
}

/** @param {Link} link */
export function formatEndpoints(link) {
  return `${link.a} ${link.one_way ? "→" : "↔"} ${link.b}`;
}

/** @param {LinkLoad} load */
export function computeUtilization(load) {
  return load.capacity_mbps === 0 ? 1 : load.peak_total_mbps / load.capacity_mbps;
}

/** @param {LinkLoad} load */
export function formatUtilization(load) {
  return `${Math.floor(100 * computeUtilization(load))}%`;
}

/** @param {LinkLoad | undefined} load */
export function getLoadClass(load) {
  return `load-${load ? LOAD_CLASS_BOUNDS.findIndex((bound) => computeUtilization(load) < bound) : "unknown"}`;
}
