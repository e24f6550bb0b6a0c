// Lists of single tasks. The dashboard's key cannot read results, so it is not given their arguments either.

import { ask, card, faint, html, keepFresh, link, span, table, warnings } from "./parts.js";

const TITLES = {
  running: "Running longest",
  slowest: "Slowest runs",
  failed: "Latest failures",
  waiting: "Waiting",
};

const taskRow = ({ id, name, job, node, seconds, reason }) => [
  "item",
  link("result", { handle: id }, name),
  ...[job, node ?? ""].map((each) => html("span", { class: "faint mono" }, each.slice(0, 8))),
  seconds === null ? "" : span(seconds),
  html("div", { class: "reason wide" }, reason),
  link("logs", { task: id }, "logs"),
];

export function tasks({ list = "", job = "", task = "" }, signal) {
  const page = html("div", { class: "stack" });
  keepFresh(signal, 2000, async () => {
    const answer = await ask("tasks", { list, job, task });
    const headings = ["Task", "Job", "Node", "#Time", "", "#"];
    const section = (each) =>
      card(TITLES[each], "", answer[each].length ? table(headings, answer[each].map(taskRow)) : faint("None."));
    const lists = Object.keys(TITLES).filter((each) => answer[each]);
    const hint = faint("The command ", html("code", {}, "tenure tasks"), " shows their arguments too.");
    page.replaceChildren(...warnings(answer), ...lists.map(section), hint);
  });
  return [page];
}
