// Draws the server's bars on a canvas. A zoom is a change of address, so it can be shared, and Back undoes it.

import { duration, element, stageColor } from "./parts.js";

const AXIS_HEIGHT = 22;
const LEAST_DRAG = 5;
const TICKS_MS = [1, 2, 5, 10, 20, 50, 100, 200, 500, 1e3, 2e3, 5e3, 1e4, 3e4, 6e4, 12e4, 3e5, 6e5, 18e5, 36e5, 216e5];

export function timelineView() {
  const canvas = element("canvas", { role: "img", "aria-label": "Tasks by worker and time" });
  const reset = element("a", "Show all");
  const hint = element("span");
  const key = (kind, text) => element(`span.key.${kind}`, text);
  const keys = [key("rerun", "ran again"), key("stopped", "cut short"), key("away", "worker away"), key("lost", "lost")];
  const heading = element("h2", "Timeline", element("span.legend", hint, reset, keys));
  const section = element("section", { id: "timeline" }, heading, canvas);
  const tooltip = document.querySelector("#tooltip");
  let timeline, status, drawn, drag;

  const redraw = () => {
    if (timeline && canvas.isConnected) drawn = draw(canvas, timeline, status.submitted_ms, drag);
  };
  const zoom = (change) => {
    const parameters = new URLSearchParams(location.hash.slice(1));
    Object.entries(change).forEach(([name, value]) => parameters.set(name, value));
    location.hash = parameters;
  };
  canvas.onpointerdown = (event) => {
    drag = { from: event.offsetX, to: event.offsetX };
    canvas.setPointerCapture(event.pointerId);
  };
  canvas.onpointermove = ({ offsetX: x, offsetY: y, clientX, clientY }) => {
    if (drag) {
      drag.to = x;
      redraw();
    }
    const hit = drawn.boxes.findLast((box) => x >= box.x && x <= box.x + box.width && y >= box.y && y <= box.y + box.height);
    tooltip.hidden = !hit || Boolean(drag);
    tooltip.textContent = hit?.describe() ?? "";
    tooltip.style.left = `${Math.min(clientX + 12, innerWidth - tooltip.offsetWidth - 20)}px`;
    tooltip.style.top = `${clientY + 14}px`;
  };
  canvas.onpointerleave = () => (tooltip.hidden = true);
  canvas.onpointerup = (event) => {
    if (!drag) return;
    const [left, right] = [drag.from, drag.to].sort((a, b) => a - b);
    const row = timeline.rows[Math.floor(event.offsetY / drawn.rowHeight)];
    if (right - left >= LEAST_DRAG) zoom({ from_ms: drawn.timeAt(left), to_ms: drawn.timeAt(right) });
    else if (row?.count > 1) zoom({ first: row.first, count: row.count });
    drag = undefined;
    redraw();
  };
  new ResizeObserver(() => requestAnimationFrame(redraw)).observe(section);

  const show = (...latest) => {
    [timeline, status] = latest;
    reset.href = `#${new URLSearchParams({ job: status.id })}`;
    reset.hidden = !location.hash.includes("&");
    hint.textContent = timeline.rows[0]?.count > 1 ? "Drag to zoom, or click a group of workers" : "Drag to zoom";
    redraw();
  };
  return { section, show };
}

/** Returns what pointing needs: the boxes that were drawn, and the scales. */
function draw(canvas, timeline, submitted_ms, drag) {
  const { rows, from_ms, to_ms } = timeline;
  const rowHeight = Math.max(13, Math.min(26, Math.floor(320 / rows.length)));
  const [width, bottom] = [canvas.clientWidth, rows.length * rowHeight];
  canvas.style.height = `${bottom + AXIS_HEIGHT}px`;
  [canvas.width, canvas.height] = [width * devicePixelRatio, (bottom + AXIS_HEIGHT) * devicePixelRatio];
  const pen = canvas.getContext("2d");
  const style = getComputedStyle(canvas);
  const [quiet, line, rerun, lost, away] = ["quiet", "line", "rerun", "lost", "away"].map((name) =>
    style.getPropertyValue(`--${name}`),
  );
  pen.scale(devicePixelRatio, devicePixelRatio);
  pen.font = `11px ${style.fontFamily}`;
  pen.textBaseline = "middle";

  const left = Math.min(width / 3, 12 + Math.max(0, ...rows.map((row) => pen.measureText(row.label).width)));
  const scale = (width - left) / (to_ms - from_ms);
  const xAt = (ms) => left + (Math.max(ms, from_ms) - from_ms) * scale;
  const timeAt = (x) => Math.round(from_ms + Math.max(0, x - left) / scale);
  const boxes = [];
  const paint = (box, color, alpha = 1) => {
    [pen.fillStyle, pen.globalAlpha] = [color, alpha];
    pen.fillRect(box.x, box.y, box.width, box.height);
    pen.globalAlpha = 1;
    if (box.describe) boxes.push(box);
  };
  const write = (text, x, y, color, align) => {
    [pen.fillStyle, pen.textAlign] = [color, align];
    pen.fillText(text, x, y);
  };

  rows.forEach((row, index) => write(row.label, left - 8, (index + 0.5) * rowHeight, quiet, "right"));
  const step = TICKS_MS.find((ms) => ms * scale >= 80) ?? to_ms - from_ms;
  for (let ms = Math.ceil((from_ms - submitted_ms) / step) * step; submitted_ms + ms <= to_ms; ms += step) {
    const x = Math.round(xAt(submitted_ms + ms));
    paint({ x, y: 0, width: 1, height: bottom + 4 }, line);
    const label = step < 1000 ? `${ms / 1000} s` : duration(ms).replace(".0 ", " ");
    if (x < width - 24) write(ms ? label : "0", x, bottom + 14, quiet, "center");
  }

  for (const bar of timeline.bars) {
    const laneHeight = (rowHeight - 2) / rows[bar.row].lanes;
    const [x, length] = [xAt(bar.from_ms), (bar.to_ms - bar.from_ms) * scale];
    const gap = bar.attempt && length > 3 ? 1 : 0;
    const box = { x, y: bar.row * rowHeight + 1 + bar.lane * laneHeight, describe: () => describe(bar) };
    box.width = Math.max(length - gap, bar.is_rerun ? 2 : 1);
    box.height = laneHeight - (laneHeight > 4 ? 1 : 0);
    paint(box, bar.is_rerun ? rerun : stageColor(bar.stage), bar.attempt?.stopped ? 0.3 : bar.busy);
  }

  for (const incident of timeline.incidents) {
    const [x, y, isAlone] = [xAt(incident.from_ms), incident.row * rowHeight, rows[incident.row].count === 1];
    const describe = () => `${incident.text}, ${duration(incident.from_ms - submitted_ms)} into the job`;
    const color = incident.is_loss ? lost : away;
    const length = xAt(incident.to_ms) - x;
    if (isAlone) paint({ x, y: y + 1, width: length, height: rowHeight - 3, describe }, color, 0.13);
    if (incident.from_ms >= from_ms) paint({ x: x - 2, y, width: 4, height: rowHeight - 1, describe }, color);
    if (isAlone && length > pen.measureText(incident.text).width + 16) {
      write(incident.text, x + 8, y + rowHeight / 2, color, "left");
    }
  }
  for (const ms of timeline.takeovers_ms.filter((ms) => ms >= from_ms && ms <= to_ms)) {
    paint({ x: xAt(ms) - 1, y: 0, width: 2, height: bottom, describe: () => "A new coordinator took over" }, quiet);
  }
  if (drag) paint({ x: drag.from, y: 0, width: drag.to - drag.from, height: bottom }, quiet, 0.25);
  return { boxes, rowHeight, timeAt };
}

function describe({ attempt, stage, busy, is_rerun, from_ms, to_ms }) {
  if (!attempt && is_rerun) return `Tasks of stage ${stage} ran again. Zoom in to see why.`;
  if (!attempt) return `Mostly stage ${stage}, with up to ${Math.round(busy * 100)}% of the slots busy`;
  const { task, number, worker, is_running, stopped, why } = attempt;
  const outcome = is_running ? "running" : stopped ? `cut short (${stopped})` : "finished";
  const lines = [`Stage ${stage}, task ${task}, attempt ${number} on ${worker}`, `${duration(to_ms - from_ms)}, ${outcome}`];
  return [...lines, why ?? ""].join("\n").trim();
}
