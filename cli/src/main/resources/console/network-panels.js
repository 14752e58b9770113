import { createCalendar } from "./calendar.js";
import {
  createBadge,
  createButton,
  createFields,
  createHtml,
  createPanelHeading,
  createRow,
  createWarnings,
  updateChildren,
} from "./dom.js";
import {
  computeCapacityMbps,
  describeTokenRejection,
  formatDelay,
  formatDomains,
  formatEndpoints,
  formatGbps,
  formatUtilization,
  formatWindow,
  getLoadClass,
  isLinkDown,
} from "./format.js";

const BUSIEST_LINK_COUNT = 20;

/**
 * @param {App} app
 * @param {string} linkId
 * @param {LinkLoad} [load]
 */
function createLinkRow(app, linkId, load) {
  const link = app.context.directory.links.find((candidate) => candidate.id === linkId);
  const name = createHtml(
    "span",
    {},
    createButton(linkId, () => app.showLink(linkId)),
    createHtml("span", { class: "muted" }, ` ${link ? formatEndpoints(link) : "access"}`),
  );
  if (!load) {
    return createRow(name, createHtml("span", { class: "muted" }, "unknown"));
  }
  for (const cause of new Set(load.windows.map(({ outage }) => (outage ? "outage" : "maintenance")))) {
    name.append(" ", createBadge(cause));
  }
  const bar = createHtml("div");
  bar.style.width = `${100 * (isLinkDown(load) ? 1 : (load.utilization ?? 0))}%`;
  return createHtml(
    "div",
    { class: `load-row ${getLoadClass(load)}` },
    name,
    createHtml("div", { class: "meter" }, bar),
    createHtml("span", { class: "number" }, formatUtilization(load)),
  );
}

/** @param {LinkLoad} load */
function createLoadFields(load) {
  const windows = load.windows.toSorted((first, second) => first.start.localeCompare(second.start));
  return {
    Capacity: formatGbps(load.capacity_mbps),
    "Capacity now": windows.length > 0 ? formatGbps(computeCapacityMbps(load.capacity_mbps, windows, Date.now())) : "",
    Reductions:
      windows.length > 0
        ? createHtml("div", { class: "windows" }, ...windows.map((item) => createHtml("p", {}, formatWindow(item))))
        : "",
    "Peak committed": formatGbps(load.peak_committed_mbps),
    "Peak with holds": formatGbps(load.peak_total_mbps),
    "Peak utilization": formatUtilization(load),
  };
}

/** @param {Overview} overview */
function warnOfUnknownLoads({ unknown_load_domains: unknown, unauthorized_domains: unauthorized }) {
  const rejection = unauthorized.length > 0 ? `: ${describeTokenRejection(unauthorized)}` : "";
  return createWarnings([unknown.length > 0 && `The load is unknown for ${formatDomains(unknown)}${rejection}.`]);
}

/** @param {LinkLoad[]} loads */
function sortByUtilization(loads) {
  return loads.toSorted(
    (first, second) =>
      Number(isLinkDown(second)) - Number(isLinkDown(first)) || (second.utilization ?? 1) - (first.utilization ?? 1),
  );
}

/**
 * @param {App} app
 * @returns {Panel}
 */
export function createSummaryPanel(app) {
  const operator = app.context.operator_domains.length > 0;
  const rows = createHtml("div");
  const hint = operator
    ? "The peak of committed and held bandwidth from now on, against the capacity at that time. Select a link for its calendar."
    : "Select a feed to see each carrier's decision and charge. Only a link's operator can see its load.";
  app.highlight();
  return {
    elements: [
      createHtml("h2", {}, operator ? "Busiest links" : "Details"),
      createHtml("p", { class: "muted" }, hint),
      rows,
    ],
    update(overview) {
      const loads = sortByUtilization(overview.links).slice(0, BUSIEST_LINK_COUNT);
      updateChildren(rows, [
        ...warnOfUnknownLoads(overview),
        ...loads.map((load) => createLinkRow(app, load.id, load)),
      ]);
    },
  };
}

/**
 * Lists every link with an outage or a maintenance window that has not ended.
 * @param {App} app
 * @returns {Panel}
 */
export function createReducedLinksPanel(app) {
  const rows = createHtml("div");
  return {
    elements: [createPanelHeading(app, "Links with outages or maintenance"), rows],
    update(overview) {
      const loads = sortByUtilization(overview.links.filter(({ windows }) => windows.length > 0));
      updateChildren(rows, [
        ...warnOfUnknownLoads(overview),
        ...loads.map((load) => createLinkRow(app, load.id, load)),
        ...(loads.length === 0 ? [createHtml("p", { class: "muted" }, "None is known.")] : []),
      ]);
      app.highlight({ domains: [], links: loads.map(({ id }) => id) });
    },
  };
}

/**
 * @param {App} app
 * @param {string} domainId
 * @returns {Panel}
 */
export function createDomainPanel(app, domainId) {
  const { directory } = app.context;
  const linkIds = directory.links.filter((link) => link.a === domainId || link.b === domainId).map((link) => link.id);
  const ids = [...linkIds, ...directory.sites.filter((site) => site.domain === domainId).map((site) => site.id)];
  const [nodeRows, linkRows] = [createHtml("div"), createHtml("div")];
  app.highlight({ domains: [domainId], links: linkIds });
  return {
    elements: [
      createPanelHeading(app, `Carrier ${domainId}`),
      createHtml("h3", {}, "Broker nodes"),
      nodeRows,
      createHtml("h3", {}, "Links and sites"),
      linkRows,
    ],
    update(overview) {
      const nodes = (overview.nodes_by_domain[domainId] ?? []).map((node) =>
        createRow(node.url, createBadge(node.role)),
      );
      updateChildren(
        nodeRows,
        nodes.length > 0 ? nodes : [createHtml("p", { class: "muted" }, "Not in cluster.json.")],
      );
      const loads = sortByUtilization(overview.links.filter((load) => ids.includes(load.id)));
      updateChildren(linkRows, [
        ...loads.map((load) => createLinkRow(app, load.id, load)),
        ...ids.filter((id) => !loads.some((load) => load.id === id)).map((id) => createLinkRow(app, id)),
      ]);
    },
  };
}

/**
 * @param {App} app
 * @param {string} linkId an inter-domain link, or a site for its access link
 * @returns {Panel}
 */
export function createLinkPanel(app, linkId) {
  const { directory, operator_domains } = app.context;
  const link = directory.links.find((candidate) => candidate.id === linkId);
  const owner = link?.owner ?? directory.sites.find((site) => site.id === linkId)?.domain ?? "";
  const calendar = operator_domains.includes(owner) ? createCalendar(owner, linkId) : undefined;
  const fields = createHtml("div");
  app.highlight({ domains: link ? [link.a, link.b] : [owner], links: [linkId] });
  return {
    elements: [
      createPanelHeading(app, `${link ? "Link" : "Access link"} ${linkId}`),
      fields,
      ...(calendar?.elements ?? [
        createHtml("p", { class: "muted" }, "Only the owner can see this link's load and calendar."),
      ]),
    ],
    update(overview) {
      const load = overview.links.find((candidate) => candidate.id === linkId);
      const cause = overview.unauthorized_domains.includes(owner)
        ? describeTokenRejection([owner])
        : `no answer from ${owner}`;
      updateChildren(fields, [
        createFields({
          Between: link && formatEndpoints(link),
          Owner: owner && createButton(owner, () => app.showDomain(owner)),
          Delay: formatDelay(link?.delay_us),
          "Risk groups": link?.risk_groups.join(", "),
          ...(load ? createLoadFields(load) : { Load: calendar && `unknown: ${cause}` }),
        }),
      ]);
      calendar?.refresh(load?.capacity_mbps);
    },
  };
}
