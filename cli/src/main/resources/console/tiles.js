import { createHtml, createSvg, getElement } from "./dom.js";
import { computeUtilization, formatNumber } from "./format.js";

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
 * @param {string} label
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
  return ms === undefined ? "–" : `${formatNumber(Math.round(ms))} ms`;
}

/**
 * Returns the function that shows each new overview as a row of figures.
 * @param {Context} context
 * @returns {(overview: Overview) => void}
 */
export function createTiles(context) {
  /** @type {{ rate: number, p99Ms: number }[]} */
  let samples = [];
  return (overview) => {
    samples = [...samples, { rate: overview.setups_per_second, p99Ms: overview.p99_ms ?? 0 }].slice(-SAMPLE_COUNT);
    const domains = Object.values(overview.nodes_by_domain);
    const nodes = domains.flat();
    const servingCount = domains.filter((group) => group.some((node) => node.role === "leader" && node.ready)).length;
    const tiles = [
      createTile(
        "health",
        "Brokers serving",
        `${servingCount} of ${domains.length}`,
        `${nodes.filter((node) => node.ready).length} of ${nodes.length} nodes ready`,
      ),
    ];
    if (context.operator_domains.length > 0) {
      tiles.push(
        createTile(
          "rate",
          "Setups per second",
          formatNumber(Math.round(overview.setups_per_second)),
          "at the origins that you operate",
          samples.map((sample) => sample.rate),
        ),
        createTile(
          "latency",
          "Setup latency, p99",
          formatLatency(overview.p99_ms),
          `median ${formatLatency(overview.median_ms)}`,
          samples.map((sample) => sample.p99Ms),
        ),
        createTile(
          "full-links",
          "Links at 90% or more",
          formatNumber(overview.links.filter((load) => computeUtilization(load) >= 0.9).length),
          `of ${formatNumber(overview.links.length)}, with access links`,
        ),
      );
    }
    getElement("tiles", HTMLElement).replaceChildren(...tiles);
  };
}
