// The pages for memory and for logs.

import { ask, bar, bytes, card, clock, faint, html, keepFresh, link, number, place, table, warnings } from "./parts.js";

const LINES_SHOWN = 100;

function jobMemory(job, most) {
  const row = (line) => [
    "item",
    line.maker ?? "?",
    place(line),
    bar(["memory", (line.stored_bytes - line.retained_bytes) / most], ["released", line.retained_bytes / most]),
    ...[line.stored_bytes, line.retained_bytes, line.inline_bytes].map(bytes),
    ...[line.held_results, line.copies].map(number),
    link("result", { handle: line.largest }, "explain the largest"),
  ];
  const headings = ["Made by", "At", "", "#Stored", "#For rebuilds", "#Inline", "#Held", "#Copies", "#"];
  const title = [job.program ?? "?", " ", html("span", { class: "faint mono" }, job.id.slice(0, 8))];
  return card(
    title,
    html("span", { class: "figure" }, bytes(job.stored_bytes)),
    table(headings, job.lines.slice(0, LINES_SHOWN).map(row)),
  );
}

export function memory({ job = "" }, signal) {
  const page = html("div", { class: "stack" });
  keepFresh(signal, 3000, async () => {
    const answer = await ask("memory", { job });
    const most = Math.max(1, ...answer.jobs.flatMap((each) => each.lines.map((line) => line.stored_bytes)));
    const [used, capacity, disk] = [answer.in_memory_bytes, answer.capacity_bytes, answer.on_disk_bytes].map(bytes);
    const totals = faint(`The nodes have ${used} in ${capacity} of shared memory, and ${disk} on disk.`);
    page.replaceChildren(totals, ...warnings(answer), ...answer.jobs.map((each) => jobMemory(each, most)));
  });
  return [page];
}

function logLine({ at, task, task_id, pid, node, stream, text }) {
  const name = task_id ? link("result", { handle: task_id }, task) : task;
  return html(
    "pre",
    {},
    faint(`${clock(at)} ${node.slice(0, 8)} pid ${pid} `),
    name,
    " ",
    html("span", { class: stream }, text),
  );
}

export function logs({ job = "", task = "" }, signal) {
  const lines = html("div", {});
  const field = (name, value, placeholder) => html("input", { name, value, placeholder, "aria-label": placeholder });
  const submit = (event) => {
    event.preventDefault();
    location.hash = `logs?${new URLSearchParams(new FormData(event.target))}`;
  };
  const filters = [field("job", job, "Job"), field("task", task, "Task name or handle"), html("button", {}, "Filter")];
  let shown;
  keepFresh(signal, 2000, async () => {
    const answer = await ask("logs", { job, task });
    // Drawing the same lines again would undo a selection.
    if (shown === (shown = JSON.stringify(answer))) return;
    const lost = answer.lost_bytes
      ? [faint(`Logs are bounded, and ${bytes(answer.lost_bytes)} has not been kept.`)]
      : [];
    const body = answer.lines.length ? answer.lines.map(logLine) : [faint("No such lines have been kept.")];
    lines.replaceChildren(...warnings(answer), ...lost, ...body);
  });
  return [card("The latest output", html("form", { class: "controls", submit }, filters), lines)];
}
