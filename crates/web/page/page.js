// Shows the view that the address names, and keeps it fresh: "#" is the jobs, "#search=WORDS" some of them,
// "#workers" the workers, and "#job=ID" one job, with the zoom of its timeline in further parameters.

import { jobView } from "./job.js";
import { badge, bytes, clock, deadline, duration, element, exact, fill, plural, table } from "./parts.js";

const REFRESH_MS = 1000;
const CHECK_MS = 60_000;
const main = document.querySelector("main");
const problem = document.querySelector("#problem");
const search = document.querySelector("#search");

async function get(path) {
  // A fetch is refused if it inherits an address with a name and password in it.
  const response = await fetch(new URL(path, location.origin + location.pathname)).catch(() => {
    throw new Error("The coordinator does not answer. Trying again.");
  });
  if (response.status === 503) throw new Error(`This coordinator cannot answer: ${(await response.json()).message}.`);
  if (!response.ok) throw new Error(await response.json().then((body) => body.message, () => response.statusText));
  return response.json();
}

/** Several users may have a job with one id. */
const nameOf = (job) => (job.user === "anonymous" ? job.id : `${job.user}/${job.id}`);

/** Whether the job has every word that is searched for. */
function matches(job) {
  const text = [job.id, job.user, job.state, job.script, job.error, job.commit?.location].join("\n").toLowerCase();
  return search.value.toLowerCase().split(/\s+/).every((word) => text.includes(word));
}

const runOf = (job) => JSON.stringify([job.user, job.id, job.submitted_ms]);
let checked = { time: -Infinity, jobs: new Map() };

/** The ended jobs as their tables last showed them. The tables are asked now and then, and no list waits for that. */
function asChecked(jobs) {
  if (performance.now() - checked.time > CHECK_MS) {
    checked.time = performance.now();
    const keep = (jobs) => (checked.jobs = new Map(jobs.filter((job) => job.ended_ms).map((job) => [runOf(job), job])));
    get("api/jobs?checked=true").then(keep, () => {});
  }
  return jobs.map((job) => checked.jobs.get(runOf(job)) ?? job);
}

function showJobs(all) {
  const jobs = asChecked(all).filter(matches);
  const outcome = (job) => {
    if (job.has_lost_commit) return `${job.commit.location} no longer has the job's commit`;
    if (job.commit) return `${plural(job.commit.rows, "row")} to ${job.commit.location}`;
    return job.waiting_for ? `waiting for ${job.waiting_for}` : (job.error ?? job.script);
  };
  const columns = [
    ["Job", (job) => element("a", { href: `#${new URLSearchParams({ job: nameOf(job) })}` }, job.id)],
    ["State", (job) => badge(job.state)],
    ["User", (job) => job.user],
    ["Priority", (job) => job.priority || "", "number"],
    ["Submitted", (job) => clock(job.submitted_ms)],
    ["Time", (job) => duration((job.ended_ms ?? Date.now()) - job.submitted_ms), "number"],
    ["CPU", (job) => duration(job.cpu_ms), "number"],
    ["Slots", (job) => job.slots || "", "number"],
    ["Deadline", deadline],
    ["Workers lost", (job) => job.lost_workers.length || "", "number"],
    ["", (job) => element("span", { title: outcome(job).slice(0, 1000) }, outcome(job).slice(0, 300)), "rest"],
  ];
  const empty = (advice) => element("p.quiet", search.value ? `None of the ${all.length} newest jobs match.` : advice);
  const list = (title, jobs, advice) =>
    element("section", element("h2", title), jobs.length ? table(columns, jobs) : empty(advice));
  const [live, past] = [jobs.filter((job) => !job.ended_ms), jobs.filter((job) => job.ended_ms)];
  fill(
    main,
    list("Live jobs", live, `None. Start one with: reweave run --coordinator ${location.host} FILE`),
    list("Past jobs", past, "None yet."),
  );
}

function showWorkers(workers) {
  const columns = [
    ["Worker", (worker) => worker.name],
    ["State", (worker) => badge(worker.state)],
    ["Address", (worker) => worker.address],
    ["Slots", (worker) => worker.slots, "number"],
    ["Memory a slot", (worker) => bytes(worker.slot_memory), "number"],
    ["Tasks", (worker) => worker.running, "number"],
    ["Outputs held", (worker) => exact(worker.outputs), "number"],
    ["Joined", (worker) => clock(worker.joined_ms), "number"],
    ["Evidence", (worker) => worker.detail ?? ""],
  ];
  const byName = new Intl.Collator("en", { numeric: true }).compare;
  workers.sort((a, b) => (a.state === "ready") - (b.state === "ready") || byName(a.name, b.name));
  const slots = workers.reduce((sum, worker) => sum + worker.slots, 0);
  const title = `${plural(workers.length, "worker")}, ${plural(slots, "slot")}`;
  fill(main, element("section", element("h2", title), table(columns, workers)));
}

let shown = {};
let timer;

async function refresh() {
  clearTimeout(timer);
  const address = location.hash;
  const parameters = new URLSearchParams(address.slice(1));
  const job = parameters.get("job");
  search.value = parameters.get("search") ?? "";
  if (shown.job !== job) {
    fill(main, element("p.quiet", "Loading…"));
    shown = { job, show: job && jobView(main) };
    document.title = job ? `${job} · Reweave` : "Reweave";
  }
  const [path, show] = job
    ? [`web/jobs/${encodeURIComponent(job)}?${parameters}`, shown.show]
    : parameters.has("workers")
      ? ["api/workers", showWorkers]
      : ["api/jobs", showJobs];

  const { answer, error } = await get(path).then((answer) => ({ answer }), (error) => ({ error }));
  if (address !== location.hash) return;
  problem.hidden = !error;
  problem.textContent = error?.message ?? "";
  if (answer) show(answer);
  clearTimeout(timer);
  if (!answer?.status?.ended_ms && !document.hidden) timer = setTimeout(refresh, REFRESH_MS);
}

search.addEventListener("input", () => {
  // A whole search makes one entry of the browser's history, and not one for each letter.
  const record = location.hash.startsWith("#search=") ? "replaceState" : "pushState";
  history[record](null, "", `#${new URLSearchParams({ search: search.value })}`);
  refresh();
});
addEventListener("hashchange", refresh);
document.addEventListener("visibilitychange", refresh);
refresh();
