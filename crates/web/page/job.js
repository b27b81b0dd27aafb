// One job: how it stands, its stages, and where its time went.

import { badge, bytes, clock, compact, deadline, duration, element, exact, fill, plural, stageColor, table } from "./parts.js";
import { timelineView } from "./timeline.js";

const ROW_HEIGHT = 28;
const LANE_WIDTH = 14;
const MOST_LANES = 10;
const MOST_SIZE_CHARTS = 30;

/** Returns the function that shows each new summary of the job in `main`. */
export function jobView(main) {
  const header = element("header");
  const ids = ["stages", "findings", "sizes", "reruns", "operators", "script"];
  const [stages, findings, sizes, reruns, operators, script] = ids.map((id) => element("section", { id }));
  const timeline = timelineView();
  const layout = [header, element("div.pair.wide", stages, findings), timeline.section];
  layout.push(element("div.pair", sizes, reruns), operators, script);

  return (summary) => {
    const { status } = summary;
    if (!header.isConnected) main.replaceChildren(...layout);
    fill(header, headline(summary));
    fill(stages, element("h2", "Stages"), stageGraph(summary));
    const sentences = summary.findings.map((sentence) => element("li", sentence));
    fill(findings, element("h2", "Where the time went"), element("ul", sentences));
    fill(sizes, element("h2", "Partition sizes, before and after splitting"), element("div.scroll", sizeCharts(summary)));
    fill(reruns, element("h2", "Why tasks ran again"), rerunList(summary.timeline));
    fill(operators, element("h2", "Operators"), operatorTable(status.stages));
    fill(script, element("h2", "Script"), element("pre", status.script || "A script is kept only once it is accepted."));
    timeline.show(summary.timeline, status);
  };
}

function headline({ status, now_ms }) {
  const total = (field) => status.stages.reduce((sum, stage) => sum + stage[field], 0);
  const fact = (value, label, ...attributes) => element("div.fact", ...attributes, element("b", value), label);
  const { commit, waiting_for, error } = status;
  const story = [`Submitted by ${status.user} on ${clock(status.submitted_ms)}.`];
  if (commit) story.push(`Committed ${plural(commit.rows, "row")} to ${commit.location} as version ${commit.version}.`);
  if (status.skipped_lines) story.push(`Skipped ${plural(status.skipped_lines, "malformed line")}.`);
  story.push(...status.skipped_examples.map((example) => `${example}.`));
  const caveat = { id: "left", title: "For the whole job, at its recent pace. Stages that are yet to be planned are estimated." };
  return [
    element("div.title", element("h1", status.id, badge(status.state)), element("p.quiet", story.join(" "))),
    fact(duration(now_ms - status.submitted_ms), "elapsed"),
    typeof status.remaining_ms === "number" && fact(duration(status.remaining_ms), "left in the job", caveat),
    status.deadline_ms !== null && fact(deadline(status), "deadline"),
    fact(duration(status.cpu_ms), status.limits.max_cpu_ms ? `of CPU, at most ${duration(status.limits.max_cpu_ms)}` : "of CPU"),
    fact(exact(total("tasks")), "tasks"),
    fact(exact(total("rerun")), "run again"),
    fact(exact(status.lost_workers.length), status.lost_workers.length === 1 ? "worker lost" : "workers lost"),
    waiting_for && element("p.waiting", `Waiting for ${waiting_for}.`),
    error && element("pre.error", error),
  ];
}

function stageGraph({ status, now_ms, remaining_ms }) {
  if (!status.stages.length) return element("p.quiet", "None has been planned.");
  const progress = (stage) => {
    const style = { width: `${(100 * stage.finished) / stage.tasks}%`, background: stageColor(stage.stage) };
    return element("div.progress", element("div", { style }));
  };
  const time = (stage) => {
    const left = remaining_ms[stage.stage];
    if (stage.finished_ms || status.ended_ms) return duration((stage.finished_ms ?? now_ms) - stage.planned_ms);
    return left === null ? "…" : `${duration(left)} left`;
  };
  const columns = [
    ["", (stage) => stage.stage, "number"],
    ["", (stage) => element("span", { title: stage.title }, stage.title), "rest"],
    ["", progress],
    ["Tasks", (stage) => `${exact(stage.finished)} / ${exact(stage.tasks)}`, "number"],
    ["Again", (stage) => stage.rerun > 0 && element("span.again", exact(stage.rerun)), "number"],
    ["Rows in", (stage) => compact(stage.rows_in), "number"],
    ["Out", (stage) => bytes(stage.bytes_out), "number"],
    ["Time", time, "number"],
  ];
  return element("div.graph", edges(status.stages), table(columns, status.stages));
}

/** Draws beside the table which stage reads which. A stage keeps its lane until its last reader. */
function edges(stages) {
  const lastReader = new Map(stages.flatMap(({ stage, inputs }) => inputs.map((input) => [input, stage])));
  const [takenUntil, x, lines, dots] = [[], [], [], []];
  const y = (stage) => (stage + 1.5) * ROW_HEIGHT;
  for (const { stage, inputs } of stages) {
    const free = takenUntil.findIndex((until) => until <= stage);
    const lane = free < 0 ? takenUntil.length : free;
    takenUntil[lane] = lastReader.get(stage) ?? stage;
    x[stage] = ((lane % MOST_LANES) + 0.5) * LANE_WIDTH;
    for (const input of inputs) {
      const bend = `V${y(stage) - ROW_HEIGHT / 2} Q${x[input]} ${y(stage)} ${x[stage]} ${y(stage)}`;
      lines.push(element("path", { d: `M${x[input]} ${y(input)} ${bend}`, stroke: stageColor(input) }));
    }
    dots.push(element("circle", { cx: x[stage], cy: y(stage), r: 5.5, fill: stageColor(stage) }));
  }
  const width = Math.min(takenUntil.length, MOST_LANES) * LANE_WIDTH;
  return element("svg", { width, height: (stages.length + 1) * ROW_HEIGHT }, lines, dots);
}

function sizeCharts({ status, sizes }) {
  const known = sizes.filter(({ stage }) => status.stages[stage]);
  if (!known.length) return element("p.quiet", "No partition was too large for one task.");
  return known.slice(0, MOST_SIZE_CHARTS).map(({ stage, before, after }) => {
    // Both charts have one scale, so that they can be compared by eye.
    const tallest = Math.max(before.bytes[0], after.bytes[0], 1);
    const chart = (profile, noun, color) => {
      const bar = (size) => ({ title: bytes(size), style: { height: `${(100 * size) / tallest}%`, background: color } });
      const bars = profile.bytes.map((size) => element("div", bar(size)));
      const caption = `${plural(profile.count, noun)}, the largest ${bytes(profile.bytes[0])}`;
      return element("figure", element("div.bars", bars), element("figcaption", caption));
    };
    const { splits } = status.stages[stage];
    const more = splits.length > 1 ? `; ${exact(splits.length - 1)} more split too` : "";
    return element(
      "div.split",
      element("p", element("b", `Stage ${stage}: `), splits[0], more),
      chart(before, "partition", "#a7aebd"),
      chart(after, "task", stageColor(stage)),
    );
  });
}

/** The figures of EXPLAIN ANALYZE: sums over the tasks that have finished. */
function operatorTable(stages) {
  const rows = stages.flatMap(({ stage, operators }) => operators.map((it, index) => ({ ...it, stage, index })));
  const longest = rows.reduce((most, row) => Math.max(most, row.time_us), 1);
  const bar = (row) => ({ width: `${(100 * row.time_us) / longest}%`, background: stageColor(row.stage) });
  const columns = [
    ["Stage", (row) => row.index === 0 && row.stage, "number"],
    ["Operator", (row) => row.label, "tree"],
    ["Rows out", (row) => exact(row.rows), "number"],
    ["Time in all tasks", (row) => duration(row.time_us / 1000), "number"],
    ["", (row) => element("div.progress", element("div", { style: bar(row) }))],
    ["Spilled", (row) => row.spilled_bytes > 0 && bytes(row.spilled_bytes), "number"],
  ];
  return table(columns, rows);
}

function rerunList({ reruns, rerun_count }) {
  if (!rerun_count) return element("p.quiet", "No task in the timeline ran again.");
  const columns = [
    ["Stage", (rerun) => rerun.stage, "number"],
    ["Task", (rerun) => rerun.task, "number"],
    ["On", (rerun) => rerun.worker],
    ["Because", (rerun) => rerun.why, "prose"],
  ];
  const more = `The first ${reruns.length} of ${exact(rerun_count)}. Zoom into the timeline for others.`;
  return [element("div.scroll", table(columns, reruns)), rerun_count > reruns.length && element("p.quiet", more)];
}
