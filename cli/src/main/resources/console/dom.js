// Strings become text nodes or attribute values only. The server's CSP forbids parsing them as HTML.

/** @typedef {Record<string, string | number>} Attributes */
/** @typedef {Node | string} Child */

/**
 * @template {Element} T
 * @param {T} element
 * @param {Attributes} attributes
 * @param {Child[]} children
 */
function populateElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    element.setAttribute(name, String(value));
  }
  element.append(...children);
  return element;
}

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Attributes} attributes
 * @param {Child[]} children
 */
export function createHtml(tag, attributes = {}, ...children) {
  return populateElement(document.createElement(tag), attributes, children);
}

/**
 * @template {keyof SVGElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Attributes} attributes
 * @param {Child[]} children
 */
export function createSvg(tag, attributes = {}, ...children) {
  return populateElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

/**
 * @template {Element} T
 * @param {string} id
 * @param {new () => T} type
 */
export function getElement(id, type) {
  const element = document.getElementById(id);
  if (!(element instanceof type)) {
    throw new Error(`#${id} is not a ${type.name}`);
  }
  return element;
}

/** @param {string} id */
export function getInput(id) {
  return getElement(id, HTMLInputElement);
}

/**
 * Replaces the children of `parent` only if they differ, so that a poll disturbs no selection or scrolled list. The focus
 * stays on its button, or else at its index, so that Tab can leave a list that changes every second. While a button in
 * `parent` is pressed, the update is left to the next poll: a browser sends no click to an element that was replaced.
 * @param {Element} parent
 * @param {Element[]} children
 */
export function updateChildren(parent, children) {
  if (parent.querySelector("button:active")) {
    return;
  }
  if (
    parent.children.length !== children.length ||
    children.some((child, index) => !child.isEqualNode(parent.children[index]))
  ) {
    const focusedIndex = [...parent.querySelectorAll("button")].findIndex((button) => button.matches(":focus"));
    const focusedText = document.activeElement?.textContent;
    const scrollTop = parent.querySelector(".windows")?.scrollTop ?? 0;
    parent.replaceChildren(...children);
    parent.querySelector(".windows")?.scrollTo(0, scrollTop);
    if (focusedIndex >= 0) {
      const buttons = [...parent.querySelectorAll("button")];
      const getDistance = (/** @type {HTMLButtonElement} */ button) => Math.abs(buttons.indexOf(button) - focusedIndex);
      const [sameButton] = buttons
        .filter((button) => button.textContent === focusedText)
        .sort((first, second) => getDistance(first) - getDistance(second));
      (sameButton ?? buttons[focusedIndex] ?? buttons.at(-1))?.focus({ preventScroll: true });
    }
  }
}

/**
 * @param {string} label
 * @param {() => void} listener
 * @param {Attributes} attributes
 */
export function createButton(label, listener, attributes = { class: "reference" }) {
  const button = createHtml("button", { type: "button", ...attributes }, label);
  button.addEventListener("click", listener);
  return button;
}

/** @param {string} status */
export function createBadge(status) {
  return createHtml("span", { class: "badge", "data-status": status }, status);
}

/**
 * Returns a line with its children spread from left to right.
 * @param {Child[]} children
 */
export function createRow(...children) {
  return createHtml("div", { class: "row" }, ...children);
}

/** @param {Record<string, Child | undefined>} fields those without a value are omitted */
export function createFields(fields) {
  const entries = Object.entries(fields).flatMap(([name, value]) =>
    value ? [createHtml("dt", {}, name), createHtml("dd", {}, value)] : [],
  );
  return createHtml("dl", {}, ...entries);
}

/**
 * @param {App} app
 * @param {string} title
 */
export function createPanelHeading(app, title) {
  return createRow(createHtml("h2", {}, title), createButton("×", app.showSummary, { "aria-label": "Close" }));
}

/** @param {(string | false | 0 | undefined)[]} texts those that are not a text are omitted */
export function createWarnings(texts) {
  return texts.flatMap((text) => (text ? [createHtml("p", { class: "warning" }, text)] : []));
}

/** @param {unknown} failure */
export function createError(failure) {
  return createHtml("p", { class: "error" }, failure instanceof Error ? failure.message : String(failure));
}

/** A failure that is at the top of the page if its form is gone. */
export class ReportedError extends Error {}

/**
 * Shows the result of an action whose panel is gone, at the top of the page.
 * @param {string} text
 */
export function showLateResult(text) {
  const row = createHtml("div", { class: "card late-result" }, text);
  row.append(createButton("Dismiss", () => row.remove(), { class: "dismiss" }));
  getElement("late-results", HTMLElement).append(row);
}

/** @type {WeakMap<HTMLFormElement, AbortController>} */
const actionControllers = new WeakMap();

/**
 * Enables `form` again, and discards the result of its running action.
 * @param {HTMLFormElement} form
 */
export function cancelAction(form) {
  actionControllers.get(form)?.abort();
}

/**
 * Disables the buttons and fields in `form` while `action` runs, and shows its failure in `output`. It cancels the
 * form's earlier action, which must change nothing once its `signal` is aborted.
 * @param {HTMLFormElement} form
 * @param {Element} output
 * @param {(signal: AbortSignal) => Promise<void>} action
 */
export async function runAction(form, output, action) {
  cancelAction(form);
  const controller = new AbortController();
  actionControllers.set(form, controller);
  const controls = [...form.querySelectorAll("button"), ...form.querySelectorAll("input")].filter(
    (control) => !control.classList.contains("close") && !control.disabled,
  );
  for (const control of controls) {
    control.disabled = true;
  }
  const progress = createHtml("p", { class: "muted" }, "Waiting for the carriers…");
  output.replaceChildren(progress);
  controller.signal.addEventListener("abort", () => {
    progress.remove();
    for (const control of controls) {
      control.disabled = false;
    }
    output.scrollIntoView({ block: "nearest" });
  });
  await action(controller.signal).catch((failure) => {
    if (!form.isConnected && !(failure instanceof ReportedError)) {
      showLateResult(`${form.ariaLabel}: ${failure.message}`);
    } else if (!controller.signal.aborted) {
      output.replaceChildren(createError(failure));
    }
  });
  controller.abort();
}

/** Ignores the second click of a double click if it submits a form, or if another element is under the pointer by then. */
export function ignoreRepeatedClicks() {
  /** @type {EventTarget | null} */
  let firstTarget = null;
  const filterClick = (/** @type {MouseEvent} */ event) => {
    if (!(event.detail > 1)) {
      firstTarget = event.target;
    } else if (
      event.target !== firstTarget ||
      (event.target instanceof HTMLButtonElement && event.target.type === "submit")
    ) {
      event.preventDefault();
      event.stopPropagation();
    }
  };
  addEventListener("click", filterClick, { capture: true });
}
