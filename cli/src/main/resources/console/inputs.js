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
