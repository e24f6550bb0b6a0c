// The jobs that have ended, and the runs of one name side by side.

import { ask, badge, card, faint, html, jobName, keepFresh, link, number, span, sum, table } from "./parts.js";

const RUNS_COMPARED = 7;
// A function is marked if the latest run took this many times as long as the earlier ones, and at least a second more.
const SLOWER = 1.25;

const date = (seconds) =>
  new Date(seconds * 1000).toLocaleString("en-GB", { dateStyle: "medium", timeStyle: "medium" });
const total = (job, field) => sum(Object.values(job.functions), (each) => each[field]);
const took = (job) => Math.max(0, job.until - job.started);

function reason({ state, reason }) {
  if (!reason) return "";
  const [first, ...rest] = (state === "killed" ? `by ${reason}` : reason).split("\n");
  if (!rest.length) return html("div", { class: "reason" }, first);
  return html("details", { class: "reason" }, html("summary", {}, first), html("pre", {}, rest.join("\n")));
}

const jobRow = (job) => [
  "item",
  jobName(job),
  job.user,
  date(job.started),
  span(took(job)),
  badge(job.state),
  reason(job),
  `${number(total(job, "succeeded"))} / ${number(total(job, "submitted"))}`,
  ...["failed", "rebuilt"].map((field) => number(total(job, field))),
  span(total(job, "busy_seconds")),
  link("logs", { job: job.id }, "logs"),
];

// How the latest run compares with the median of the earlier ones that succeeded.
function change(runs, secondsOf) {
  const earlier = runs.slice(1).filter((run) => run.state === "succeeded");
  const times = earlier.map(secondsOf).filter((seconds) => seconds > 0);
  const [latest, usual] = [secondsOf(runs[0]), times.sort((a, b) => a - b)[times.length >> 1]];
  if (!latest || !usual) return "";
  const isSlower = latest > SLOWER * usual && latest > usual + 1;
  return html("span", { class: isSlower ? "badge failed" : "faint" }, `${(latest / usual).toFixed(2)} ×`);
}

function comparison(runs) {
  const counts = (run, name) => (Object.hasOwn(run.functions, name) ? run.functions[name] : null);
  const busy = (name) => (run) => counts(run, name)?.busy_seconds ?? 0;
  const names = [...new Set(runs.flatMap((run) => Object.keys(run.functions)))];
  names.sort((a, b) => busy(b)(runs[0]) - busy(a)(runs[0]));
  const cell = (each) => (each ? [span(each.busy_seconds), faint(` / ${number(each.runs)}`)] : "");
  const rows = [
    ["job", "From start to end", change(runs, took), ...runs.map((run) => [badge(run.state), " ", span(took(run))])],
    ...names.map((name) => ["line", name, change(runs, busy(name)), ...runs.map((run) => cell(counts(run, name)))]),
  ];
  const headings = ["", "#Latest against usual", ...runs.map((run) => `#${date(run.started)}`)];
  return card(`Runs of ${runs[0].name}`, faint("each function's busy time / runs"), table(headings, rows));
}

export function history({ job = "" }, signal) {
  const page = html("div", { class: "stack" });
  let shown;
  keepFresh(signal, 5000, async () => {
    const answer = await ask("past", { job });
    // Drawing the same jobs again would close an error that has been opened.
    if (shown === (shown = JSON.stringify(answer))) return;
    const { jobs, troubles } = answer;
    const headings = ["Job", "User", "Started", "#Took", "Outcome", "", "#Done", "#Failed", "#Rebuilt", "#Busy", "#"];
    const source = answer.history ? `kept in ${answer.history}` : "since the head started; --history keeps them";
    page.replaceChildren(
      ...troubles.map((trouble) => html("p", { class: "warning" }, trouble)),
      ...(job && jobs.length ? [comparison(jobs.slice(0, RUNS_COMPARED))] : []),
      card("Jobs that have ended", faint(source), jobs.length ? table(headings, jobs.map(jobRow)) : faint("None.")),
    );
  });
  return [page];
}
