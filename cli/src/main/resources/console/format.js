const NUMBER_FORMAT = new Intl.NumberFormat("en", { maximumFractionDigits: 3 });
const MONEY_FORMAT = new Intl.NumberFormat("en", { minimumFractionDigits: 2, maximumFractionDigits: 6 });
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
 * Returns "YYYY-MM-DD HH:MM" in UTC.
 * @param {string | number} time
 */
export function formatTime(time) {
  return new Date(time).toISOString().slice(0, 16).replace("T", " ");
}

/** @param {{ start: string, end: string }} interval */
export function formatInterval(interval) {
  const [start, end] = [formatTime(interval.start), formatTime(interval.end)];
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

/** @param {string[]} domainIds */
export function formatDomains(domainIds) {
  return domainIds.length > 3 ? `${domainIds.length} carriers` : domainIds.join(", ");
}

/** @param {MaintenanceWindow} maintenance */
export function formatWindow(maintenance) {
  return `${formatGbps(maintenance.capacity_mbps)}, ${formatInterval(maintenance)}`;
}

/**
 * Returns the capacity that the maintenance windows leave at `timeMs`.
 * @param {number} capacityMbps
 * @param {MaintenanceWindow[]} windows
 * @param {number} timeMs
 */
export function computeCapacityMbps(capacityMbps, windows, timeMs) {
  const current = windows.filter(({ start, end }) => Date.parse(start) <= timeMs && timeMs < Date.parse(end));
  return Math.min(capacityMbps, ...current.map((maintenance) => maintenance.capacity_mbps));
}

/** @param {NodeHealth[]} nodes those of one domain */
export function isServing(nodes) {
  return nodes.some((node) => node.role === "leader" && node.ready);
}

/** @param {LinkLoad} load */
export function formatUtilization(load) {
  return `${Math.floor(100 * load.utilization + 1e-9)}%`;
}

/** @param {LinkLoad | undefined} load */
export function getLoadClass(load) {
  return `load-${load ? LOAD_CLASS_BOUNDS.findIndex((bound) => load.utilization < bound) : "unknown"}`;
}
