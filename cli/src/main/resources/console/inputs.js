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
  const minutes = /^\d+$/.test(minutesText.trim()) ? Number(minutesText) : 0;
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

/** @param {string[]} labels such as "match:m03" */
export function parseLabels(labels) {
  const entries = labels
    .filter((label) => label.trim() !== "")
    .map((label) => {
      const match = /^([^:]+):(.+)$/.exec(label.trim());
      if (!match) {
        throw new Error(`A label must be NAME:VALUE, as in match:m03, but is "${label.trim()}".`);
      }
      return [match[1].trim(), match[2].trim()];
    });
  return Object.fromEntries(entries);
}
