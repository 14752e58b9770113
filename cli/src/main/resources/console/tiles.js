import { createButton, createHtml, createSvg, getElement, updateChildren } from "./dom.js";
import { computeCapacityMbps, formatDomains, formatNumber } from "./format.js";

const SAMPLE_COUNT = 60;

/** @param {number[]} values oldest first */
function createSparkline(values) {
  const max = Math.max(1, ...values);
  const points = values.map(
    (value, index) => `${(SAMPLE_COUNT * index) / Math.max(1, values.length - 1)},${19 - (18 * value) / max}`,
  );
  return createSvg(
    "svg",
    { class: "sparkline", viewBox: `0 0 ${SAMPLE_COUNT} 20`, preserveAspectRatio: "none" },
    createSvg("polyline", { points: points.join(" ") }),
  );
}

/**
 * @param {string} id
 * @param {string | Element} label
 * @param {string} value
 * @param {string} note
 * @param {number[]} [samples]
 */
function createTile(id, label, value, note, samples) {
  return createHtml(
    "div",
    { id, class: "card tile" },
    createHtml("span", { class: "muted" }, label),
    createHtml("strong", {}, value),
    createHtml("small", { class: "muted" }, note),
    samples ? createSparkline(samples) : "",
  );
}

/** @param {number | undefined} ms */
function formatLatency(ms) {
  return ms === undefined ? "–" : `${formatNumber(ms < 10 ? Number(ms.toPrecision(2)) : Math.round(ms))} ms`;
}

/**
 * Returns the tiles whose figures are sums over the operated domains. A sum that lacks a domain says so.
 * @param {App} app
 * @param {Overview} overview
 * @param {Overview[]} samples
 */
function createOperatorTiles(app, overview, samples) {
  const domainCount = app.context.operator_domains.length;
  const { links, unknown_load_domains: unknownLoads, unknown_rate_domains: unknownRates } = overview;
  const [setupRate, refusalRate] = [overview.setups_per_second, overview.refusals_per_second]
    .map(Math.round)
    .map(formatNumber);
  const formatSum = (/** @type {number} */ sum, /** @type {string[]} */ unknownDomains) =>
    unknownDomains.length === domainCount ? "–" : `${formatNumber(sum)}${unknownDomains.length > 0 ? "+" : ""}`;
  const formatNote = (/** @type {string} */ note, /** @type {string[]} */ unknownDomains) =>
    [
      unknownDomains.length < domainCount && note,
      unknownDomains.length > 0 && `unknown for ${formatDomains(unknownDomains)}`,
    ]
      .filter(Boolean)
      .join("; ");
  const fullCount = links.filter((load) => (load.utilization ?? 0) >= 0.9).length;
  const mayLackFullLinks = unknownLoads.length === 0 && links.some((load) => load.utilization === undefined);
  const reducedLinks = links.filter((load) => load.windows.length > 0);
  const reducedCount = reducedLinks.filter(
    (load) => computeCapacityMbps(load.capacity_mbps, load.windows, Date.now()) < load.capacity_mbps,
  ).length;
  return [
    createTile(
      "rate",
      "Decisions per second",
      formatSum(Math.round(overview.decisions_per_second), unknownRates),
      formatNote(`as origin: ${setupRate} setups, ${refusalRate} refused`, unknownRates),
      samples.map((sample) => sample.decisions_per_second),
    ),
    createTile(
      "latency",
      "Setup latency, p99",
      formatLatency(overview.p99_ms),
      formatNote(`as origin; median ${formatLatency(overview.median_ms)}`, unknownRates),
      samples.map((sample) => sample.p99_ms ?? 0),
    ),
    createTile(
      "full-links",
      "Links at 90% or more",
      formatSum(fullCount, unknownLoads) + (mayLackFullLinks ? "+" : ""),
      formatNote(`of ${formatNumber(links.length)}, with access links`, unknownLoads),
    ),
    createTile(
      "reduced-links",
      createButton("Links with outages or maintenance", app.showReducedLinks),
      formatSum(reducedLinks.length, unknownLoads),
      formatNote(`${formatNumber(reducedCount)} with less capacity now`, unknownLoads),
    ),
  ];
}

/**
 * Returns the function that shows each new overview as a row of figures.
 * @param {App} app
 * @returns {(overview: Overview) => void}
 */
export function createTiles(app) {
  /** @type {Overview[]} */
  let samples = [];
  return (overview) => {
    samples = [...samples, overview].slice(-SAMPLE_COUNT);
    const domains = Object.values(overview.nodes_by_domain);
    const nodes = domains.flat();
    const unknownCount = nodes.filter((node) => node.role === "unknown").length;
    const servingCount = domains.filter((members) =>
      members.some((node) => node.role === "leader" && node.ready),
    ).length;
    const suspended = formatDomains(
      Object.entries(overview.nodes_by_domain).flatMap(([domainId, members]) =>
        members.some((node) => node.role === "suspended") ? [domainId] : [],
      ),
    );
    const tiles = [
      createTile(
        "health",
        "Brokers serving",
        unknownCount === nodes.length ? "–" : `${servingCount} of ${domains.length}`,
        `${nodes.filter((node) => node.ready).length} of ${nodes.length} nodes ready${unknownCount > 0 ? `, ${unknownCount} unknown` : ""}${suspended && `; suspended: ${suspended}`}`,
      ),
    ];
    if (app.context.operator_domains.length > 0) {
      tiles.push(...createOperatorTiles(app, overview, samples));
    }
    updateChildren(getElement("tiles", HTMLElement), tiles);
  };
}
