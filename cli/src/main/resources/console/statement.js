import { callApi } from "./api.js";
import { createHtml, createWarnings, getElement, getInput, runAction } from "./dom.js";
import { formatMoney } from "./format.js";
import { formatLabelInput, parseLabel, readLocalDay } from "./inputs.js";

/**
 * @param {StatementTable} statement
 * @param {string} grouping
 * @param {string} currency
 */
function renderStatement(
  { lines, unsettled_count: unsettledCount, omitted_origins: omittedOrigins, excluded_origins: excludedOrigins },
  grouping,
  currency,
) {
  const createLine = (/** @type {"th" | "td"} */ tag, /** @type {string[]} */ cells) =>
    createHtml("tr", {}, ...cells.map((cell, index) => createHtml(tag, index > 0 ? { class: "number" } : {}, cell)));
  const mark = omittedOrigins.length + excludedOrigins.length > 0 ? "+" : "";
  const rows = lines.map((line) =>
    createLine("td", [
      line.group || `(no ${grouping})`,
      ...[line.charge_micros, line.credit_micros, line.net_micros].map(
        (micros) => formatMoney(micros, currency) + mark,
      ),
    ]),
  );
  const warnings = [
    unsettledCount > 0 && `${unsettledCount} reservations are pending or releasing, so the statement may still change.`,
    omittedOrigins.length > 0 && `Any feeds from ${omittedOrigins.join(", ")} are missing: there was no answer.`,
    excludedOrigins.length > 0 && `Any feeds from ${excludedOrigins.join(", ")} are missing: --domain excludes them.`,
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

  /** @param {AbortSignal} signal */
  async function showStatement(signal) {
    const [grouping, label] = ["grouping", "label"].map((name) => getInput(`statement-${name}`).value.trim());
    const [firstDay, lastDay] = [getInput("statement-first-day"), getInput("statement-last-day")];
    const [from, to] = [readLocalDay(firstDay, "first day")?.from, readLocalDay(lastDay, "last day")?.to];
    if (from && to && to <= from) {
      throw new Error(`The last day, ${lastDay.value}, is before the first, ${firstDay.value}.`);
    }
    const statement = await callApi("statement", {
      grouping,
      label: label ? parseLabel(label).join(":") : undefined,
      from,
      to,
      by_service_date: getInput("statement-by-service-date").checked,
      zone: Intl.DateTimeFormat().resolvedOptions().timeZone,
    });
    signal.throwIfAborted();
    URL.revokeObjectURL(csvUrl);
    csvUrl = URL.createObjectURL(new Blob([statement.csv], { type: "text/csv" }));
    output.replaceChildren(
      ...renderStatement(statement, grouping, app.context.directory.currency),
      createHtml("a", { href: csvUrl, download: "statement.csv" }, "Download as CSV"),
    );
  }

  /** @param {string} [label] */
  function openDialog(label) {
    form.reset();
    getInput("statement-label").value = formatLabelInput(label ?? "");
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
