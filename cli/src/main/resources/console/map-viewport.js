import { getElement } from "./dom.js";

/** @import { Point } from "./layout.js" */

const MAX_ZOOM = 8;
const ZOOM_STEP = 1.6;
/** A pointer that moves further drags the map, and clicks nothing. */
const MAX_CLICK_DISTANCE_PX = 5;

/** Zooms the map with its buttons or Ctrl and the wheel, and pans it by dragging. Coordinates are those at zoom 1. */
export class MapViewport {
  #svg;
  #zoom = 1;
  /** @type {Point} As fractions of the width and the height. */
  #center = { x: 0.5, y: 0.5 };
  #dragDistancePx = 0;

  /** @param {SVGSVGElement} svg */
  constructor(svg) {
    this.#svg = svg;
    getElement("zoom-in", HTMLButtonElement).addEventListener("click", () => this.#setView(this.#zoom * ZOOM_STEP));
    getElement("zoom-out", HTMLButtonElement).addEventListener("click", () => this.#setView(this.#zoom / ZOOM_STEP));
    svg.addEventListener("wheel", (event) => this.#handleWheel(event), { passive: false });
    svg.addEventListener("pointerdown", () => {
      this.#dragDistancePx = 0;
    });
    svg.addEventListener("pointermove", ({ buttons, movementX, movementY }) => {
      if (buttons === 1 && this.#zoom > 1) {
        this.#dragDistancePx += Math.hypot(movementX, movementY);
        this.#setView(this.#zoom, {
          x: this.#center.x - movementX / svg.clientWidth / this.#zoom,
          y: this.#center.y - movementY / svg.clientHeight / this.#zoom,
        });
      }
    });
    svg.addEventListener("click", (event) => this.#dragDistancePx > MAX_CLICK_DISTANCE_PX && event.stopPropagation(), {
      capture: true,
    });
  }

  /**
   * Centres `element`, as large as leaves its surroundings in view.
   * @param {SVGGraphicsElement} element
   */
  showElement(element) {
    const { x, y, width, height } = element.getBBox();
    const { e: offsetX = 0, f: offsetY = 0 } = element.transform.baseVal.consolidate()?.matrix ?? {};
    const { clientWidth, clientHeight } = this.#svg;
    this.#setView(Math.min(ZOOM_STEP ** 2, clientWidth / (2 * width), clientHeight / (2 * height)), {
      x: (offsetX + x + width / 2) / clientWidth,
      y: (offsetY + y + height / 2) / clientHeight,
    });
  }

  /** Applies the view to the present size of the map. */
  refresh() {
    this.#setView(this.#zoom);
  }

  /**
   * Keeps the point under the pointer. A pinch on a touchpad arrives as such an event.
   * @param {WheelEvent} event
   */
  #handleWheel(event) {
    if (event.ctrlKey) {
      event.preventDefault();
      const { left, top, width, height } = this.#svg.getBoundingClientRect();
      const zoom = Math.min(MAX_ZOOM, Math.max(1, this.#zoom * ZOOM_STEP ** (-event.deltaY / 100)));
      const shift = 1 / this.#zoom - 1 / zoom;
      this.#setView(zoom, {
        x: this.#center.x + shift * ((event.clientX - left) / width - 0.5),
        y: this.#center.y + shift * ((event.clientY - top) / height - 0.5),
      });
    }
  }

  /** @param {number} zoom */
  #setView(zoom, center = this.#center) {
    this.#zoom = Math.min(MAX_ZOOM, Math.max(1, zoom));
    const size = 1 / this.#zoom;
    const [x, y] = [center.x, center.y].map((value) => Math.min(1 - size / 2, Math.max(size / 2, value)));
    const { clientWidth: width, clientHeight: height } = this.#svg;
    this.#center = { x, y };
    this.#svg.setAttribute(
      "viewBox",
      [(x - size / 2) * width, (y - size / 2) * height, size * width, size * height].join(" "),
    );
    this.#svg.classList.toggle("zoomed", this.#zoom > 1);
  }
}
