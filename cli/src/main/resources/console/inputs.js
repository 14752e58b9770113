import { formatInputTime } from "./format.js";

const DAY_MS = 86_400_000;

// Numbers are typed into text fields: a number field drops the characters that it rejects, so "0,5" becomes 5.

/** @param {string} text */
export function parseMbps(text) {
  const mbps = /^(\d+|\d*\.\d{1,3})$/.test(text.trim()) ? Math.round(1000 * Number(text)) : 0;
  if (mbps === 0) {
    throw new Error(`Gbps must be a positive number such as 6 or 0.5, with at most 3 decimals, but is "${text}".`);
  }
  return mbps;
}

/** @param {string} minutesText */
export function parseDurationS(minutesText) {
  const minutes = /^\d{1,7}$/.test(minutesText.trim()) ? Number(minutesText) : 0;
  if (minutes === 0) {
    throw new Error(`Minutes must be a positive whole number such as 180, but is "${minutesText}".`);
  }
  return 60 * minutes;
}

/**
 * @param {string} text
 * @returns {Micros | null} null for an empty field
 */
export function parseMicros(text) {
  const match = /^(\d{1,12})(?:\.(\d{1,6}))?$/.exec(text.trim());
  if (!match && text.trim() !== "") {
    throw new Error(`The price limit must be an amount such as 250 or 99.50, but is "${text}".`);
  }
  return match ? String(BigInt(match[1] + (match[2] ?? "").padEnd(6, "0"))) : null;
}

/** @param {string} text gives null if it is empty */
export function parsePercent(text) {
  if (!/^(\d{1,6} ?%?)?$/.test(text.trim())) {
    throw new Error(`The reroute allowance must be a whole percentage such as 50, but is "${text}".`);
  }
  return text.trim() === "" ? null : Number.parseInt(text, 10);
}

/**
 * @param {string} text in milliseconds; gives null if it is empty
 * @param {string} fieldName
 */
export function parseDelayUs(text, fieldName) {
  if (!/^(\d{1,9}(\.\d{1,3})? ?(ms)?)?$/.test(text.trim())) {
    throw new Error(`The ${fieldName} must be milliseconds such as 40 or 12.5, but is "${text}".`);
  }
  return text.trim() === "" ? null : Math.round(1000 * Number.parseFloat(text));
}

/**
 * @param {HTMLInputElement} input a date or datetime-local field, whose value is also empty while it is incomplete
 * @param {string} fieldName
 */
function readDateText(input, fieldName) {
  if (input.validity.badInput || !/^([1-9]\d{3}-|$)/.test(input.value)) {
    throw new Error(`The ${fieldName} must be a complete date with a year of four digits.`);
  }
  return input.value;
}

/**
 * Returns the time in a datetime-local field, or undefined if that is empty.
 * @param {HTMLInputElement} input
 * @param {string} fieldName
 */
export function readLocalTime(input, fieldName) {
  const text = readDateText(input, fieldName);
  if (text === "") {
    return undefined;
  }
  const utcMs = Date.parse(`${text}Z`);
  const offsetsMinutes = new Set([-DAY_MS, DAY_MS].map((shiftMs) => new Date(utcMs + shiftMs).getTimezoneOffset()));
  const timesMs = [...offsetsMinutes]
    .map((minutes) => utcMs + 60_000 * minutes)
    .filter((timeMs) => text.startsWith(formatInputTime(timeMs)));
  if (timesMs.length !== 1) {
    const problem =
      timesMs.length === 0
        ? "does not exist, because the clocks skip it"
        : "occurs twice, because the clocks go back. Use the commands, which take a UTC offset";
    throw new Error(`The ${fieldName} ${text.replace("T", " ")} ${problem}.`);
  }
  return new Date(timesMs[0]);
}

/**
 * Returns the bounds of the local day in a date field, or undefined if that is empty.
 * @param {HTMLInputElement} input
 * @param {string} fieldName
 */
export function readLocalDay(input, fieldName) {
  const text = readDateText(input, fieldName);
  return text === "" ? undefined : { from: new Date(`${text}T00:00`), to: new Date(`${text}T24:00`) };
}

/**
 * Returns the text that `parseLabel` and `parseLabels` read as `label`. As in CSV, a quoted value doubles its quotes.
 * @param {string} label such as "match:m03"
 */
export function formatLabelInput(label) {
  return label.replace(/(?<=:).*/s, (value) =>
    /,|^["\s]|\s$/.test(value) || /^\d+:/.test(label) ? `"${value.replaceAll('"', '""')}"` : value,
  );
}

/**
 * Returns the name and the value of one label.
 * @param {string} text
 */
export function parseLabel(text) {
  const match = /^([^:]+):\s*(?:"((?:[^"]|"")+)"|(.+))$/s.exec(text.trim());
  if (!match) {
    throw new Error(`A label must be NAME:VALUE, as in match:m03, but is "${text.trim()}".`);
  }
  return [match[1].trim(), match[2]?.replaceAll('""', '"') ?? match[3]];
}

/** @param {string} text labels such as `match:m03, note:"late, 19:45"`. A comma separates two if a colon follows it. */
export function parseLabels(text) {
  const labels = new Map();
  for (const [item] of text.matchAll(
    /[^\s,:][^,:]*:\s*"(?:[^"]|"")+"(?=\s*(?:,|$))|[^\s,](?:[^,]|,(?![^,]*:|\s*$))*/g,
  )) {
    const [name, value] = parseLabel(item);
    if (labels.has(name)) {
      throw new Error(`Two labels have the name ${name}.`);
    }
    if (labels.size > 0 && /^\d+:\d/.test(item)) {
      throw new Error(`"${item}" may be a label or a part of the one before. Put the value in double quotes.`);
    }
    labels.set(name, value);
  }
  return Object.fromEntries(labels);
}
