import { callApi } from "./api.js";
import {
  createBadge,
  createButton,
  createError,
  createFields,
  createHtml,
  createPanelHeading,
  createRow,
  createWarnings,
  updateChildren,
} from "./dom.js";
import { createActions } from "./feed-actions.js";
import { describeFreshness, formatDomains, formatGbps, formatInterval, formatMoney, formatNumber } from "./format.js";

const MAX_ROW_COUNT = 100;

/**
 * @param {App} app
 * @param {FeedSummary} feed
 */
function createFeedRow(app, feed) {
  const { origin, feed_id, source, destination, mbps, status } = feed;
  return createHtml(
    "div",
    { class: "label-row" },
    createRow(
      createButton(feed_id, () => app.showFeed(origin, feed_id)),
      createBadge(status),
    ),
    createHtml("small", { class: "muted" }, `${source} → ${destination}, ${formatGbps(mbps)}`),
    createHtml("small", { class: "muted" }, formatInterval(feed)),
  );
}

/**
 * Shows the feeds with `label`, such as "match:m03", and changes, extends, releases and bills them together.
 * @param {App} app
 * @param {string} label
 * @param {string} [notice] see `createActions`
 * @returns {Panel}
 */
export function createLabelPanel(app, label, notice) {
  const figures = createHtml("div");
  const rows = createHtml("div", { id: "label-rows", class: "stack" });
  const actions = createActions(app, (text) => app.showLabel(label, text), notice, label);

  /** @param {LabelSummary} summary */
  function renderSummary(summary) {
    const { feeds, booked_count: bookedCount, net_micros: netMicros, origins_by_freshness: origins } = summary;
    const freshness = describeFreshness(origins);
    const excluded = formatDomains(app.context.excluded_origins);
    const incompleteness = [freshness, excluded && `--domain excludes ${excluded}`].filter(Boolean).join(" · ");
    const terminatedIds = summary.terminated_feed_ids.join(", ");
    const pendingIds = summary.pending_feed_ids.join(", ");
    const unreachableIds = feeds.filter(({ origin }) => origins.STALE?.includes(origin)).map(({ feed_id }) => feed_id);
    const missingWarning = [
      unreachableIds.length > 0 && `The actions leave out ${unreachableIds.join(", ")}, whose origin does not answer.`,
      pendingIds && `The actions leave out ${pendingIds}, which may still be confirmed.`,
      incompleteness && `Feeds may be missing or out of date (${incompleteness}).`,
      terminatedIds && `A carrier has terminated ${terminatedIds}, which only a new feed can replace.`,
    ]
      .filter(Boolean)
      .join(" ");
    const warnings = [
      missingWarning,
      bookedCount > MAX_ROW_COUNT && `The first ${MAX_ROW_COUNT} are below; a search for the label shows all.`,
      bookedCount > feeds.length && `To act on more than ${feeds.length} feeds, use the commands with --label.`,
    ];
    updateChildren(figures, [
      createFields({
        Feeds: formatNumber(bookedCount),
        "Cost after credits": createRow(
          `${formatMoney(netMicros, app.context.directory.currency)}${incompleteness ? "+" : ""}`,
          createButton("Statement", () => app.openStatement(label)),
        ),
      }),
      ...createWarnings(warnings),
    ]);
    updateChildren(
      rows,
      feeds.slice(0, MAX_ROW_COUNT).map((feed) => createFeedRow(app, feed)),
    );
    actions.update(
      bookedCount > feeds.length ? [] : feeds.filter(({ origin }) => !origins.STALE?.includes(origin)),
      missingWarning,
    );
    const linkIds = new Set(feeds.flatMap((feed) => feed.links));
    const domains = app.context.directory.links.flatMap(({ id, a, b }) => (linkIds.has(id) ? [a, b] : []));
    app.highlight({ domains: [...domains, ...feeds.map((feed) => feed.origin)], links: [...linkIds] });
  }

  app.highlight();
  return {
    elements: [createPanelHeading(app, label), ...actions.elements, figures, rows],
    update: () =>
      callApi("label", { label }).then(
        (summary) => figures.isConnected && renderSummary(summary),
        (failure) => updateChildren(figures, [createError(failure)]),
      ),
  };
}
