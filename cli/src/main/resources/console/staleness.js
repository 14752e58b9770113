import { createError, getElement, updateChildren } from "./dom.js";

const MAX_AGE_MS = 4000;
const CHECK_INTERVAL_MS = 500;

/** Greys the page when its figures are old. It has its own timer, because a suspended server fails no call. */
export class StalenessMonitor {
  #updateTimeMs = Date.now();
  #failureText = "";

  constructor() {
    setInterval(() => this.#render(), CHECK_INTERVAL_MS);
    document.addEventListener("visibilitychange", () => this.#render());
  }

  /** @param {number} requestTimeMs when the figures that are now shown were requested */
  recordUpdate(requestTimeMs) {
    this.#updateTimeMs = requestTimeMs;
    this.#failureText = "";
    this.#render();
  }

  /** @param {unknown} failure */
  recordFailure(failure) {
    this.#failureText = failure instanceof Error ? failure.message : String(failure);
    this.#render();
  }

  #render() {
    const stale = this.#failureText !== "" || Date.now() - this.#updateTimeMs > MAX_AGE_MS;
    const time = new Date(this.#updateTimeMs).toLocaleTimeString("en-GB");
    const text = `These figures are stale: last updated at ${time}. ${this.#failureText}`;
    document.body.classList.toggle("stale", stale);
    updateChildren(getElement("alert", HTMLElement), stale ? [createError(text)] : []);
  }
}
