// Shows the page that the address names. A page stops asking when its signal is aborted.

import { history } from "./history.js";
import { logs, memory } from "./lists.js";
import { overview } from "./overview.js";
import { result } from "./result.js";
import { tasks } from "./tasks.js";

const pages = new Map(Object.entries({ overview, tasks, history, memory, logs, result }));
let showing = new AbortController();

function show() {
  const [name, query] = (location.hash.slice(1) || "overview").split("?");
  showing.abort();
  showing = new AbortController();
  for (const tab of document.querySelectorAll("nav a")) tab.ariaCurrent = tab.hash === `#${name}`;
  const page = pages.get(name) ?? overview;
  document
    .querySelector("main")
    .replaceChildren(...page(Object.fromEntries(new URLSearchParams(query)), showing.signal));
}

document.getElementById("explain").addEventListener("submit", (event) => {
  event.preventDefault();
  location.hash = `result?${new URLSearchParams({ handle: event.target.handle.value.trim() })}`;
});
addEventListener("hashchange", show);
show();
