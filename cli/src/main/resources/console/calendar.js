import { callApi } from "./api.js";
import { createButton, createError, createHtml, createRow, createSvg, updateChildren } from "./dom.js";
import {
  computeCapacityMbps,
  formatGbps,
  formatInputTime,
  formatInterval,
  formatNumber,
  formatTime,
  formatWindow,
} from "./format.js";

const HOUR_MS = 3_600_000;
const SPANS_MS = new Map([
  ["6h", 6 * HOUR_MS],
  ["Day", 24 * HOUR_MS],
  ["Week", 168 * HOUR_MS],
  ["Month", 720 * HOUR_MS],
  ["Year", 8760 * HOUR_MS],
]);
/** A broker drops older load from its calendars. */
const RETENTION_MS = 24 * HOUR_MS;
const AXIS_DATE_FORMAT = new Intl.DateTimeFormat("en-GB", {
  weekday: "short",
  day: "numeric",
  month: "short",
  year: "2-digit",
});
const AXIS_TIME_FORMAT = new Intl.DateTimeFormat("en-GB", { timeStyle: "short" });
const PLOT = { left: 56, top: 26, width: 308, height: 170 };

/**
 * @param {Calendar} calendar each step lasts until the next
 * @param {number} fromMs
 * @param {number} spanMs
 * @param {number} capacityMbps
 */
function drawChart({ steps, windows }, fromMs, spanMs, capacityMbps) {
  // The axis ends at the capacity, or at a half, a quarter and so on of it if the load would be too low to see.
  const peakMbps = Math.max(0, ...steps.map((step) => step.total_mbps));
  const zoom = peakMbps > 0 ? 2 ** Math.max(0, Math.floor(Math.log2(capacityMbps / peakMbps)) - 1) : 1;
  const maxMbps = Math.max(1, capacityMbps / zoom, peakMbps);
  const [right, bottom] = [PLOT.left + PLOT.width, PLOT.top + PLOT.height];
  const getX = (/** @type {number} */ timeMs) =>
    PLOT.left + Math.min(1, Math.max(0, (timeMs - fromMs) / spanMs)) * PLOT.width;
  const getY = (/** @type {number} */ mbps) => bottom - (mbps / maxMbps) * PLOT.height;
  const grid = [0, 0.25, 0.5, 0.75, 1].flatMap((fraction) => {
    const y = getY(fraction * maxMbps);
    return [
      createSvg("line", {
        x1: PLOT.left,
        x2: right,
        y1: y,
        y2: y,
      }),
      createSvg(
        "text",
        { x: PLOT.left - 6, y: y + 4, "text-anchor": "end" },
        formatNumber(Math.round((fraction * maxMbps) / 100) / 10),
      ),
    ];
  });
  const bars = steps.map((step, index) => {
    const x = getX(Date.parse(step.time));
    const width = (index + 1 < steps.length ? getX(Date.parse(steps[index + 1].time)) : right) - x;
    const [committedY, totalY] = [getY(step.committed_mbps), getY(step.total_mbps)];
    return createSvg(
      "g",
      { class: "step", "shape-rendering": "crispEdges" },
      createSvg(
        "title",
        {},
        `Committed peak of the step from ${formatTime(step.time)}: ${formatGbps(step.committed_mbps)}`,
      ),
      createSvg("rect", { class: "held", x, width, y: totalY, height: committedY - totalY }),
      createSvg("rect", { class: "committed", x, width, y: committedY, height: bottom - committedY }),
    );
  });
  const windowAreas = windows.map((linkWindow) => {
    const x = getX(Date.parse(linkWindow.start));
    const width = Math.max(1, getX(Date.parse(linkWindow.end)) - x);
    const height = Math.max(4, getY(linkWindow.capacity_mbps) - PLOT.top);
    const title = createSvg("title", {}, formatWindow(linkWindow));
    return createSvg("rect", { class: "window", x, width, y: PLOT.top, height }, title);
  });
  const boundsMs = [fromMs, fromMs + spanMs, ...windows.flatMap(({ start, end }) => [start, end].map(Date.parse))];
  boundsMs.sort((first, second) => first - second);
  const capacitySegments = boundsMs.slice(0, -1).flatMap((timeMs, index) => {
    const mbps = computeCapacityMbps(capacityMbps, windows, timeMs);
    return mbps <= maxMbps ? [`M${getX(timeMs)} ${getY(mbps)}H${getX(boundsMs[index + 1])}`] : [];
  });
  const capacityLine = createSvg("path", { class: "capacity", d: capacitySegments.join("") });
  const times = ["start", "middle", "end"].map((anchor, index) => {
    const timeMs = fromMs + (index * spanMs) / 2;
    const position = { x: getX(timeMs), "text-anchor": anchor };
    const [date, time] = [AXIS_DATE_FORMAT.format(timeMs), AXIS_TIME_FORMAT.format(timeMs)];
    return createSvg(
      "g",
      {},
      createSvg("text", { ...position, y: bottom + 15 }, time),
      createSvg("text", { ...position, y: bottom + 29 }, date),
    );
  });
  const nowX = Math.round(getX(Date.now()));
  const nowMarker =
    fromMs <= Date.now() && Date.now() < fromMs + spanMs
      ? [
          createSvg("path", { class: "now", d: `M${nowX} ${PLOT.top - 4}V${bottom}` }),
          createSvg("text", { x: nowX, y: PLOT.top - 6, "text-anchor": "middle" }, "now"),
        ]
      : [];
  const unit = createSvg("text", { x: PLOT.left - 6, y: 10, "text-anchor": "end" }, "Gbps");
  return createSvg(
    "svg",
    { class: "calendar", viewBox: `0 0 ${right + 2} ${bottom + 34}` },
    unit,
    ...grid,
    ...bars,
    ...windowAreas,
    capacityLine,
    ...nowMarker,
    ...times,
  );
}

/**
 * Returns a line for each interval with the same windows and the same peak of the committed load.
 * @param {Calendar} calendar
 * @param {number} endMs the end of the last step
 * @param {number} capacityMbps
 */
function renderValues({ steps, windows }, endMs, capacityMbps) {
  const stepTimesMs = steps.map(({ time }) => Date.parse(time));
  const timesMs = [...new Set([...stepTimesMs, ...windows.flatMap(({ start, end }) => [start, end].map(Date.parse))])]
    .filter((timeMs) => timeMs >= stepTimesMs[0] && timeMs < endMs)
    .sort((first, second) => first - second);
  const texts = timesMs.map((timeMs) => {
    const peakMbps = steps[stepTimesMs.findLastIndex((stepMs) => stepMs <= timeMs)].committed_mbps;
    const causes = windows
      .filter(({ start, end }) => Date.parse(start) <= timeMs && timeMs < Date.parse(end))
      .map(({ outage }) => (outage ? ", outage" : ", maintenance"));
    return `peak ${formatGbps(peakMbps)}, capacity ${formatGbps(computeCapacityMbps(capacityMbps, windows, timeMs))}${[...new Set(causes)].join("")}`;
  });
  return timesMs
    .map((timeMs, index) => ({ start: new Date(timeMs).toISOString(), text: texts[index] }))
    .filter(({ text }, index) => text !== texts[index - 1])
    .map(({ start, text }, index, changes) => {
      const interval = { start, end: changes[index + 1]?.start ?? new Date(endMs).toISOString() };
      return createRow(createHtml("span", {}, formatInterval(interval)), createHtml("span", {}, text));
    });
}

/**
 * Returns a chart of a link's load over time, with buttons that select the period.
 * @param {string} owner
 * @param {string} linkId
 */
export function createCalendar(owner, linkId) {
  const chart = createHtml("div");
  const values = createHtml("div", { class: "calendar-values stack" });
  const day = createHtml("input", { id: "calendar-day", type: "date" });
  const controls = createHtml("div", { class: "row periods" });
  let fromMs = Math.floor(Date.now() / HOUR_MS) * HOUR_MS;
  let spanMs = 24 * HOUR_MS;
  /** @type {number | undefined} undefined while the owner does not answer */
  let capacityMbps;
  let runningCount = 0;
  const showDay = () => {
    day.value = formatInputTime(fromMs).split("T")[0];
  };

  async function loadChart() {
    if (capacityMbps === undefined) {
      chart.replaceChildren(createHtml("p", { class: "warning" }, "The calendar is unknown."));
      values.replaceChildren();
      return;
    }
    const [requestedFromMs, requestedSpanMs, requestedCapacityMbps] = [fromMs, spanMs, capacityMbps];
    runningCount++;
    const [content, ...valueRows] = await callApi("calendar", {
      owner,
      link: linkId,
      from: new Date(fromMs),
      to: new Date(fromMs + spanMs),
    }).then(
      (calendar) => [
        drawChart(calendar, requestedFromMs, requestedSpanMs, requestedCapacityMbps),
        ...renderValues(calendar, requestedFromMs + requestedSpanMs, requestedCapacityMbps),
      ],
      (failure) => [createError(failure)],
    );
    runningCount--;
    if (requestedFromMs === fromMs && requestedSpanMs === spanMs) {
      updateChildren(chart, [content]);
      updateChildren(values, valueRows);
    }
  }

  /**
   * @param {number} newFromMs
   * @param {number} newSpanMs
   */
  function selectPeriod(newFromMs, newSpanMs) {
    const earliestMs = Math.ceil((Date.now() - RETENTION_MS) / HOUR_MS) * HOUR_MS;
    [fromMs, spanMs] = [Math.max(earliestMs, newFromMs), newSpanMs];
    if (document.activeElement !== day) {
      showDay();
    }
    for (const [button, span] of spanButtons) {
      button.ariaPressed = String(span === spanMs);
    }
    loadChart();
  }

  const spanButtons = new Map(
    [...SPANS_MS].map(([label, span]) => [
      createButton(label, () => selectPeriod(fromMs, span), { "aria-pressed": String(span === spanMs) }),
      span,
    ]),
  );
  showDay();
  day.addEventListener("blur", showDay);
  day.addEventListener("change", () => {
    const startMs = Date.parse(`${day.value}T00:00`);
    if (!Number.isNaN(startMs)) {
      selectPeriod(startMs, spanMs);
    }
  });
  controls.append(
    createButton("‹", () => selectPeriod(fromMs - spanMs, spanMs), { "aria-label": "Earlier" }),
    ...spanButtons.keys(),
    createButton("›", () => selectPeriod(fromMs + spanMs, spanMs), { "aria-label": "Later" }),
  );
  return {
    elements: [
      createHtml("h3", {}, "Calendar (local time)"),
      controls,
      createHtml("label", { class: "row muted" }, "First day", day),
      chart,
      createHtml("details", {}, createHtml("summary", {}, "Values"), values),
      createHtml(
        "small",
        { class: "muted" },
        "Blue is committed, yellow is held, red is maintenance or an outage, and a dashed line is the capacity.",
      ),
    ],
    /** @param {number | undefined} currentCapacityMbps */
    refresh(currentCapacityMbps) {
      capacityMbps = currentCapacityMbps;
      if (runningCount === 0 || capacityMbps === undefined) {
        loadChart();
      }
    },
  };
}
