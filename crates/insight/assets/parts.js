// What every page is made of. Text from the cluster only ever becomes text nodes, never markup.

const maker =
  (create) =>
  (tag, attributes, ...children) => {
    const element = create(tag);
    for (const [name, value] of Object.entries(attributes)) {
      if (typeof value === "function") element.addEventListener(name, value);
      else if (name === "style") Object.entries(value).forEach((pair) => element.style.setProperty(...pair));
      else element.setAttribute(name, value);
    }
    element.append(...children.flat(Infinity).filter((child) => child !== null && child !== undefined));
    return element;
  };

export const html = maker((tag) => document.createElement(tag));
export const svg = maker((tag) => document.createElementNS("http://www.w3.org/2000/svg", tag));

export async function ask(what, parameters = {}) {
  const response = await fetch(`api/${what}?${new URLSearchParams(parameters)}`);
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

const troubles = new Map();

// Shows the error of whichever of several activities has one.
export async function attempt(activity, work) {
  try {
    await work();
    troubles.delete(activity);
  } catch (error) {
    troubles.set(activity, error instanceof TypeError ? "The head does not answer." : error.message);
  }
  const banner = document.getElementById("trouble");
  [banner.textContent = ""] = troubles.values();
  banner.hidden = troubles.size === 0;
}

// Repeats work while the page is seen. Slow work is repeated seldom, so looking stays cheap at any size.
export async function keepFresh(signal, leastMs, work) {
  while (!signal.aborted) {
    const began = performance.now();
    if (!document.hidden) await attempt("page", work);
    await new Promise((wake) => setTimeout(wake, Math.max(leastMs, 10 * (performance.now() - began))));
  }
}

export const sum = (items, of) => items.reduce((total, item) => total + of(item), 0);
export const number = (value) => value.toLocaleString("en", { maximumFractionDigits: value < 10 ? 1 : 0 });
export const percent = (share) => `${Math.round(100 * share)}%`;
export const clock = (seconds) => new Date(seconds * 1000).toLocaleTimeString("en-GB", timeOfDay);
const timeOfDay = { hour: "2-digit", minute: "2-digit", second: "2-digit", fractionalSecondDigits: 3 };

export function bytes(count) {
  const power = Math.min(4, Math.floor(Math.log2(Math.max(count, 1)) / 10));
  return `${number(count / 1024 ** power)} ${["B", "KiB", "MiB", "GiB", "TiB"][power]}`;
}

export function span(seconds) {
  if (seconds < 120) return `${number(seconds)} s`;
  return seconds < 7200 ? `${number(seconds / 60)} min` : `${number(seconds / 3600)} h`;
}

export const faint = (...children) => html("span", { class: "faint" }, children);
export const badge = (state) => html("span", { class: `badge ${state}` }, state.replace("_", " "));
export const link = (page, parameters, text) =>
  html("a", { href: `#${page}?${new URLSearchParams(parameters)}` }, text);
export const jobName = ({ name, id }) => [
  link("history", { job: name }, name),
  " ",
  html("span", { class: "faint mono" }, id.slice(0, 8)),
];
export const shortPlace = ({ file, line }) => (file ? `${file.split("/").at(-1)}:${line}` : "");
export const place = (origin) => html("span", { class: "faint mono", title: origin.file ?? "" }, shortPlace(origin));

export const card = (title, aside, ...body) =>
  html("section", { class: "card" }, html("div", { class: "heading" }, html("h2", {}, title), aside), body);

// Each part is a tone and a share of the whole.
export const bar = (...parts) =>
  html(
    "div",
    { class: "bar" },
    parts.map(([tone, share]) => html("span", { class: tone, style: { width: `${100 * share}%` } })),
  );

// A heading that starts with "#" is of numbers. Each row is its class, and then its cells.
export function table(headings, rows) {
  const align = (column) => ({ class: headings[column].startsWith("#") ? "number" : "" });
  const row = ([kind, ...cells]) =>
    html(
      "tr",
      { class: kind },
      cells.map((cell, at) => html("td", align(at), cell)),
    );
  const top = html(
    "tr",
    {},
    headings.map((heading, at) => html("th", align(at), heading.replace("#", ""))),
  );
  return html("table", {}, top, rows.map(row));
}

export const warnings = ({ unanswered }) =>
  unanswered.slice(0, 5).map(({ node, why }) => html("p", { class: "warning" }, `Node ${node} is left out: ${why}.`));
