// The first page: plots, jobs and the map of nodes.
// The head keeps no time series, so the plots are of what has been seen since the dashboard was opened.

import { nodeMap } from "./map.js";
import {
  ask,
  attempt,
  badge,
  bar,
  bytes,
  card,
  faint,
  html,
  jobName,
  keepFresh,
  link,
  number,
  place,
  span,
  sum,
  table,
  warnings,
} from "./parts.js";
import { plot } from "./plot.js";

const SAMPLES = 600;
// Counts arrive by heartbeat, so a rate over a single second would flicker.
const SMOOTHING = 2;
const [LINES_SHOWN, ENDED_SHOWN] = [8, 5];

const samples = [];
const sampled = new EventTarget();
let members = [];

// A driver's store has room only for its own job, unless it runs tasks too.
const sharedStores = () => members.filter((node) => node.alive && (!node.has_driver || node.cpus > 0));

async function sample() {
  const before = new Map(members.map((node) => [node.id, node]));
  members = (await ask("status")).nodes;
  const alive = members.filter((node) => node.alive);
  // Node by node, since a sum would fall whenever one left. A newcomer's whole count is new.
  const growth = (field) => sum(alive, (node) => Math.max(0, node[field] - (before.get(node.id)?.[field] ?? 0)));
  const last = samples.at(-1);
  samples.push({
    at: performance.now() / 1000,
    finished: last ? last.finished + growth("tasks_finished_total") : 0,
    rebuilt: last ? last.rebuilt + growth("tasks_rebuilt_total") : 0,
    stored: sum(sharedStores(), (node) => node.store_bytes),
  });
  samples.splice(0, samples.length - SAMPLES);
  sampled.dispatchEvent(new Event("sample"));
}

(async function sampleForEver() {
  await attempt("sampling", sample);
  setTimeout(sampleForEver, 1000);
})();

function rates(field) {
  return samples.slice(1).map((now, index) => {
    const then = samples[Math.max(0, index + 1 - SMOOTHING)];
    return [now.at, (now[field] - then[field]) / (now.at - then.at)];
  });
}

function plots() {
  const total = (field) =>
    sum(
      members.filter((node) => node.alive),
      (node) => node[field],
    );
  const panel = (title, points, note, style) => {
    const figure = html(
      "span",
      {},
      html("span", { class: "figure" }, style.format(points.at(-1)?.[1] ?? 0)),
      faint(note),
    );
    return card(title, figure, plot(points, style));
  };
  const capacity = sum(sharedStores(), (node) => node.store_capacity_bytes);
  const stored = samples.map(({ at, stored }) => [at, stored]);
  return [
    panel("Throughput", rates("finished"), " tasks a second", { tone: "throughput", format: number }),
    panel("Memory", stored, ` of ${bytes(capacity)}`, {
      tone: "memory",
      format: bytes,
      isBinary: true,
    }),
    panel("Rebuilds", rates("rebuilt"), ` a second, ${number(total("tasks_rebuilt_total"))} in all`, {
      tone: "rebuilds",
      format: number,
    }),
  ];
}

// Each count leads to its list, of the tasks that `filter` names.
function progress({ submitted, succeeded, failed, pending, rebuilt }, filter) {
  const share = (count) => count / (submitted || 1);
  const listed = (count, list) => (count ? link("tasks", { list, ...filter }, number(count)) : "0");
  return [
    bar(["ready", share(succeeded)], ["failed", share(failed)]),
    [listed(succeeded, "slowest"), ` / ${number(submitted)}`],
    listed(pending, "running,waiting"),
    listed(failed, "failed"),
    number(rebuilt),
  ];
}

// Its CPUs against its entitlement, and why it has no more.
function cpus({ id, share }) {
  if (!share) return "";
  const used = link("tasks", { list: "running", job: id }, number(share.cpus));
  return [used, ` / ${number(share.cpus_entitled)}`, html("div", { class: "note" }, share.waiting)];
}

function jobRows(job) {
  const age = job.state === "running" ? faint(` for ${span(Math.max(0, Date.now() / 1000 - job.started))}`) : null;
  const timeline = html("a", { href: `api/timeline?job=${job.id}`, download: `timeline-${job.id}.json` }, "timeline");
  const links = [
    link("memory", { job: job.id }, "memory"),
    " · ",
    link("logs", { job: job.id }, "logs"),
    " · ",
    timeline,
  ];
  const whose = html("div", { class: "note" }, [...new Set([job.user, job.account])].join(", for "));
  const state = html("span", { title: job.reason ?? "" }, badge(job.state), age);
  const counts = job.tasks ? progress(job.tasks, { job: job.id }) : [faint(`${number(job.runs)} runs`), "", "", "", ""];
  const largest = job.lines.toSorted((a, b) => b.tasks.submitted - a.tasks.submitted).slice(0, LINES_SHOWN);
  const lines = job.lines.filter((line) => largest.includes(line));
  return [
    ["job", [jobName(job), whose], state, ...counts, cpus(job), span(job.busy_seconds), links],
    ...lines.map((line) => [
      "line",
      line.maker ?? "?",
      place(line),
      ...progress(line.tasks, { job: job.id, task: line.maker ?? "" }),
    ]),
  ];
}

function jobsCard(answer) {
  const running = answer.jobs.filter((job) => job.ended === null).length;
  const counts = ["#Done", "#Pending", "#Failed", "#Rebuilt", "#CPUs / entitled", "#Busy"];
  const headings = ["Job, and its tasks", "", "Progress", ...counts, "#"];
  const rows = answer.jobs.slice(0, running + ENDED_SHOWN).flatMap(jobRows);
  return card("Jobs", faint(`${running} running`), rows.length ? table(headings, rows) : null, warnings(answer));
}

export function overview(_, signal) {
  const [row, jobs, map] = [html("div", { class: "row" }), html("div", { id: "jobs" }), nodeMap()];
  const draw = () => {
    row.replaceChildren(...plots());
    map.update(members);
  };
  sampled.addEventListener("sample", draw, { signal });
  draw();
  keepFresh(signal, 1000, async () => jobs.replaceChildren(jobsCard(await ask("jobs"))));
  return [row, jobs, map.element];
}
