// What all views are made of. Text only ever enters the page as text nodes, so nothing needs escaping.

/** Makes an element from a selector such as "td.number". A plain object among its contents gives attributes. */
export function element(selector, ...contents) {
  const [tag, ...classes] = selector.split(".");
  const isDrawing = ["svg", "path", "circle", "rect"].includes(tag);
  const made = isDrawing ? document.createElementNS("http://www.w3.org/2000/svg", tag) : document.createElement(tag);
  made.classList.add(...classes);
  for (const content of contents.flat()) {
    if (content?.constructor === Object) {
      const { style, ...attributes } = content;
      Object.assign(made.style, style);
      Object.entries(attributes).forEach(([name, value]) => made.setAttribute(name, value));
    } else if (content !== null && content !== undefined && content !== false) {
      made.append(content);
    }
  }
  return made;
}

/** Each column is [heading, a function from a row to its contents, an optional class]. */
export function table(columns, rows) {
  const cell = (tag, kind, content) => element(kind ? `${tag}.${kind}` : tag, content);
  const head = columns.map(([heading, , kind]) => cell("th", kind, heading));
  const line = (row) => columns.map(([, content, kind]) => cell("td", kind, content(row)));
  const body = rows.map((row) => element("tr", line(row)));
  return element("table", element("thead", element("tr", head)), element("tbody", body));
}

/** Leaves alone what has not changed, so that a refresh keeps the reader's selection and scroll position. */
export function fill(parent, ...contents) {
  const fresh = element("div", ...contents);
  if (fresh.innerHTML !== parent.innerHTML) parent.replaceChildren(...fresh.childNodes);
}

export const badge = (state) => element(`span.badge.${state}`, state.replace("_", " "));

/** How a job stands against its deadline, if it has one. */
export function deadline(job) {
  if (job.deadline_ms === null) return "";
  const left = job.deadline_ms - (job.ended_ms ?? Date.now());
  const title = { title: clock(job.deadline_ms) };
  if (job.error) return element("span.late", title, "not met");
  if (left < 0) return element("span.late", title, `missed by ${duration(-left)}`);
  if (job.ended_ms) return element("span", title, "met");
  return element(job.is_deadline_at_risk ? "span.late" : "span", title, `${job.is_deadline_at_risk ? "at risk, " : ""}in ${duration(left)}`);
}

// Orange and red are kept for reruns and losses.
const STAGE_COLORS = ["#4269b0", "#3aa392", "#8f6cc4", "#5aaede", "#77a94b", "#56627f", "#c47fb8", "#24798c"];
export const stageColor = (stage) => STAGE_COLORS[stage % STAGE_COLORS.length];

export function duration(ms) {
  const seconds = Math.floor(ms / 1000);
  const padded = (number) => String(Math.floor(number) % 60).padStart(2, "0");
  if (ms < 1000) return `${Math.max(0, Math.round(ms))} ms`;
  if (ms < 60_000) return `${(ms / 1000).toFixed(1)} s`;
  if (ms < 3_600_000) return `${Math.floor(seconds / 60)}m ${padded(seconds)}s`;
  return `${Math.floor(seconds / 3600)}h ${padded(seconds / 60)}m`;
}

export function bytes(number) {
  const power = Math.min(5, Math.floor(Math.log2(Math.max(number, 1)) / 10));
  return power ? `${(number / 1024 ** power).toFixed(1)} ${" KMGTP"[power]}iB` : `${number} B`;
}

export const compact = new Intl.NumberFormat("en", { notation: "compact", maximumFractionDigits: 1 }).format;
export const exact = new Intl.NumberFormat("en").format;
export const plural = (number, noun) => `${exact(number)} ${noun}${number === 1 ? "" : "s"}`;
export const clock = (ms) => new Date(ms).toLocaleString([], { dateStyle: "medium", timeStyle: "medium" });
