import { callApi } from "./api.js";
import { createHtml, createWarnings, getElement, getInput, runAction } from "./dom.js";
import { formatMoney } from "./format.js";

/**
 * @param {StatementTable} statement
 * @param {string} grouping
 * @param {string} currency
 */
function renderStatement(
  { lines, unsettled_count: unsettledCount, omitted_origins: omittedOrigins },
  grouping,
  currency,
) {
  const createLine = (/** @type {"th" | "td"} */ tag, /** @type {string[]} */ cells) =>
    createHtml("tr", {}, ...cells.map((cell, index) => createHtml(tag, index > 0 ? { class: "number" } : {}, cell)));
  const rows = lines.map((line) =>
    createLine("td", [
      line.group || `(no ${grouping})`,
      ...[line.charge_micros, line.credit_micros, line.net_micros].map((micros) => formatMoney(micros, currency)),
    ]),
  );
  const warnings = [
    unsettledCount > 0 && `${unsettledCount} reservations are pending or releasing, so the statement may still change.`,
    omittedOrigins.length > 0 && `Any feeds from ${omittedOrigins.join(", ")} are missing: there was no answer.`,
  ];
  return [
    createHtml(
      "div",
      { class: "scroller" },
      createHtml("table", {}, createLine("th", [grouping, "Charges", "Credits", "Net"]), ...rows),
    ),
    ...createWarnings(warnings),
  ];
}

/**
 * Enables the dialog that shows charges and credits by label, carrier or date.
 * @param {App} app
 * @returns {App["openStatement"]}
 */
export function enableStatement(app) {
  const dialog = getElement("statement", HTMLDialogElement);
  const form = getElement("statement-form", HTMLFormElement);
  const output = getElement("statement-result", HTMLOutputElement);
  const openButton = getElement("open-statement", HTMLButtonElement);
  let csvUrl = "";

  async function showStatement() {
    const [grouping, label, firstDay, lastDay] = ["grouping", "label", "first-day", "last-day"].map((name) =>
      getInput(`statement-${name}`).value.trim(),
    );
    if (firstDay && lastDay && lastDay < firstDay) {
      throw new Error(`The last day, ${lastDay}, is before the first, ${firstDay}.`);
    }
    const statement = await callApi("statement", {
      grouping,
      label: label || undefined,
      from: firstDay ? new Date(`${firstDay}T00:00`) : undefined,
      to: lastDay ? new Date(`${lastDay}T24:00`) : undefined,
      by_service_date: getInput("statement-by-service-date").checked,
      zone: Intl.DateTimeFormat().resolvedOptions().timeZone,
    });
    URL.revokeObjectURL(csvUrl);
    csvUrl = URL.createObjectURL(new Blob([statement.csv], { type: "text/csv" }));
    output.replaceChildren(
      ...renderStatement(statement, grouping, app.context.directory.currency),
      createHtml("a", { href: csvUrl, download: "statement.csv" }, "Download as CSV"),
    );
  }

  /** @param {string} [label] */
  function openDialog(label) {
    getInput("statement-label").value = label ?? "";
    getInput("statement-grouping").value = label ? "carrier" : "match";
    dialog.showModal();
    runAction(form, output, showStatement);
  }

  openButton.hidden = false;
  openButton.addEventListener("click", () => openDialog());
  getElement("close-statement", HTMLButtonElement).addEventListener("click", () => dialog.close());
  form.addEventListener("input", () => output.replaceChildren());
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    runAction(form, output, showStatement);
  });
  return openDialog;
}
