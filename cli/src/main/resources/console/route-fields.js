import { getElement, getInput } from "./dom.js";
import { parseDelayUs } from "./inputs.js";

/** @param {number | undefined} delayUs */
function formatDelayInput(delayUs) {
  return delayUs === undefined ? "" : String(delayUs / 1000);
}

/** @type {{name: string, elementId: string, format: (feed: Partial<Feed>) => string, parse: (text: string) => unknown}[]} */
const FIELDS = [
  {
    name: "optimize",
    elementId: "optimize",
    format: (feed) => feed.optimize ?? "hops",
    parse: (text) => (text === "hops" || text === "" ? null : text),
  },
  {
    name: "exclude_domains",
    elementId: "exclude-domains",
    format: (feed) => feed.exclude_domains?.join(", ") ?? "",
    parse: (text) => text.match(/[^\s,;]+/g),
  },
  {
    name: "max_delay_us",
    elementId: "max-delay",
    format: (feed) => formatDelayInput(feed.max_delay_us),
    parse: (text) => parseDelayUs(text, "delay limit"),
  },
  {
    name: "max_delay_difference_us",
    elementId: "max-delay-difference",
    format: (feed) => formatDelayInput(feed.max_delay_difference_us),
    parse: (text) => parseDelayUs(text, "limit on the delay difference"),
  },
];

/** @param {string} id */
function getControl(id) {
  return id === "optimize" ? getElement(id, HTMLSelectElement) : getInput(id);
}

/** The fields of the booking form that select the routes of all its feeds. An empty one gives null. */
export class RouteFields {
  /** @type {Map<string, string>} By the name of the option. */
  #initialTexts = new Map();

  /** @param {Partial<Feed>[]} feeds the booked feeds to change; empty for a new booking */
  constructor(feeds) {
    let hasOption = false;
    for (const { name, elementId, format } of FIELDS) {
      const texts = new Set((feeds.length > 0 ? feeds : [{}]).map(format));
      const control = getControl(elementId);
      control.value = texts.size > 1 ? "" : [...texts][0];
      if (control instanceof HTMLInputElement) {
        control.placeholder = texts.size > 1 ? "each feed keeps its own" : "";
      }
      this.#initialTexts.set(name, control.value);
      hasOption ||= texts.size > 1 || control.value !== format({});
    }
    getElement("routing", HTMLDetailsElement).open = hasOption;
  }

  /** Returns the options of a new feed. */
  readOptions() {
    return readFields(FIELDS);
  }

  /** Returns the fields of a revision. */
  readEditedOptions() {
    return readFields(
      FIELDS.filter(({ name, elementId }) => getControl(elementId).value !== this.#initialTexts.get(name)),
    );
  }
}

/** @param {typeof FIELDS} fields */
function readFields(fields) {
  return Object.fromEntries(fields.map(({ name, elementId, parse }) => [name, parse(getControl(elementId).value)]));
}
