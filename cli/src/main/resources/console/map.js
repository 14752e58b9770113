import { createHtml, createSvg, getElement, getInput } from "./dom.js";
import { formatEndpoints, formatUtilization, getLoadClass } from "./format.js";
import { computeLayout } from "./layout.js";
import { MapViewport } from "./map-viewport.js";

/** @import { Point } from "./layout.js" */

const DENSE_LINK_COUNT = 60;
const MIN_FONT_SIZE_PX = 11;

/** Draws carriers as circles with one ring segment for each broker node, and links coloured by their load. */
export class FederationMap {
  #svg = getElement("map", SVGSVGElement);
  #viewport = new MapViewport(this.#svg);
  #app;
  /** @type {Map<Link, SVGGElement>} */
  #links = new Map();
  /** @type {Map<string, SVGGElement>} */
  #domains = new Map();
  /** @type {Overview | undefined} */
  #overview;
  /** @type {MapHighlight | undefined} */
  #highlight;

  /** @param {App} app */
  constructor(app) {
    this.#app = app;
    this.#svg.addEventListener("click", (event) => event.target === this.#svg && app.showSummary());
    new ResizeObserver(() => this.#draw()).observe(this.#svg);
    const { domains, links, sites } = app.context.directory;
    getElement("map-names", HTMLDataListElement).append(
      ...links.map((link) => createHtml("option", { value: link.id }, formatEndpoints(link))),
      ...domains.map(({ id }) => createHtml("option", { value: id }, "carrier")),
      ...sites.map(({ id, domain }) => createHtml("option", { value: id }, `site at ${domain}`)),
    );
    const search = getInput("map-search");
    search.addEventListener("input", () => search.setCustomValidity(""));
    search.addEventListener("change", () => {
      const name = search.value.trim();
      search.setCustomValidity(
        name === "" || this.#showByName(name) ? "" : `No link, carrier or site has the ID ${name}.`,
      );
      search.reportValidity();
    });
  }

  /**
   * Opens the link, carrier or site `name` and zooms to it. Returns false if there is none.
   * @param {string} name
   */
  #showByName(name) {
    const { links, sites } = this.#app.context.directory;
    const link = links.find(({ id }) => id === name);
    const site = sites.find(({ id }) => id === name);
    const element = link ? this.#links.get(link) : this.#domains.get(site?.domain ?? name);
    if (!element) {
      return false;
    }
    this.#viewport.showElement(element);
    if (link || site) {
      this.#app.showLink(name);
    } else {
      this.#app.showDomain(name);
    }
    return true;
  }

  /** @param {Overview} overview */
  update(overview) {
    this.#overview = overview;
    this.#applyState();
  }

  /** @param {MapHighlight} [highlight] */
  setHighlight(highlight) {
    this.#highlight = highlight;
    this.#applyState();
  }

  #draw() {
    const { directory } = this.#app.context;
    const { radius, positions } = computeLayout(directory, this.#svg.clientWidth, this.#svg.clientHeight);
    for (const parallelLinks of Map.groupBy(directory.links, (link) => [link.a, link.b].sort().join()).values()) {
      for (const [index, link] of parallelLinks.entries()) {
        const [from, to] = [link.a, link.b].sort().map((id) => positions.get(id));
        if (from && to) {
          const offset = (index - (parallelLinks.length - 1) / 2) * 1.2 * radius;
          this.#links.set(link, this.#createLink(link, from, to, offset));
        }
      }
    }
    for (const domain of directory.domains) {
      const center = positions.get(domain.id) ?? { x: 0, y: 0 };
      this.#domains.set(domain.id, this.#createDomain(domain.id, domain.nodes.length, center, radius));
    }
    this.#svg.classList.toggle("dense", directory.links.length > DENSE_LINK_COUNT);
    this.#svg.replaceChildren(...this.#links.values(), ...this.#domains.values());
    this.#viewport.refresh();
    this.#applyState();
  }

  /**
   * @param {Link} link
   * @param {Point} from
   * @param {Point} to
   * @param {number} offset bends parallel links apart, in pixels
   */
  #createLink(link, from, to, offset) {
    const length = Math.hypot(to.x - from.x, to.y - from.y) || 1;
    const bend = offset / length + 0.08;
    const control = `${(from.x + to.x) / 2 - bend * (to.y - from.y)} ${(from.y + to.y) / 2 + bend * (to.x - from.x)}`;
    const d = `M${from.x} ${from.y} Q${control} ${to.x} ${to.y}`;
    const element = createSvg(
      "g",
      { "data-link": link.id },
      createSvg("title"),
      createSvg("path", { class: "target", d }),
      createSvg("path", { class: "line", d }),
    );
    element.addEventListener("click", () => this.#app.showLink(link.id));
    return element;
  }

  /**
   * @param {string} id
   * @param {number} nodeCount
   * @param {Point} center
   * @param {number} radius
   */
  #createDomain(id, nodeCount, center, radius) {
    const segments = Array.from({ length: nodeCount }, (_, index) =>
      createSvg("circle", {
        class: "node",
        r: radius,
        pathLength: nodeCount,
        "stroke-dasharray": `0.86 ${nodeCount}`,
        transform: `rotate(${(360 * (index + 0.07)) / nodeCount - 90})`,
      }),
    );
    const label = id.length > 8 ? `${id.slice(0, 7)}…` : id;
    const element = createSvg(
      "g",
      {
        class: "domain",
        "data-domain": id,
        transform: `translate(${center.x} ${center.y})`,
        tabindex: 0,
        role: "button",
      },
      createSvg("title", {}, id),
      createSvg("circle", { class: "halo", r: radius + 3 }),
      createSvg("circle", { class: "body", r: Math.max(0, radius - 3) }),
      ...segments,
      createSvg(
        "text",
        { "font-size": Math.max(MIN_FONT_SIZE_PX, Math.min(15, (1.95 * radius) / Math.max(3, 0.85 * label.length))) },
        label,
      ),
    );
    element.addEventListener("click", () => this.#app.showDomain(id));
    element.addEventListener("keydown", (event) => event.key === "Enter" && this.#app.showDomain(id));
    return element;
  }

  #applyState() {
    const highlight = this.#highlight;
    const loads = new Map(this.#overview?.links.map((load) => [load.id, load]));
    this.#svg.classList.toggle("with-load", this.#app.context.operator_domains.length > 0);
    this.#svg.classList.toggle("focused", highlight !== undefined);
    for (const [link, element] of this.#links) {
      const load = loads.get(link.id);
      const highlighted = highlight?.links.includes(link.id);
      const classes = [
        "link",
        getLoadClass(load),
        highlighted && "highlighted",
        highlighted && highlight?.route && "route",
        highlight?.refusal?.link === link.id && "refused",
      ];
      element.setAttribute("class", classes.filter(Boolean).join(" "));
      element.children[0].textContent = `${link.id}: ${formatEndpoints(link)}, ${load ? formatUtilization(load) : "load unknown"}`;
    }
    for (const [id, element] of this.#domains) {
      element.classList.toggle("highlighted", highlight?.domains.includes(id) ?? false);
      element.classList.toggle("refused", highlight?.refusal?.domain === id);
      for (const [index, segment] of element.querySelectorAll(".node").entries()) {
        segment.setAttribute("data-role", this.#overview?.nodes_by_domain[id]?.[index]?.role ?? "unknown");
      }
    }
  }
}
