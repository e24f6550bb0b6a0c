// The nodes, a cell each, in the order of their hosts so that a bad rack shows as a stripe.
// The cells shrink as the cluster grows, so that it always fits on a screen.

import { bytes, card, faint, html, number, percent, sum } from "./parts.js";

const MEASURES = {
  "CPUs in use": (node) => node.cpus_in_use / (node.cpus || 1),
  "Store in use": (node) => node.store_bytes / node.store_capacity_bytes,
  "Tasks queued, for each CPU": (node) => node.attempts_queued / (node.cpus || 1),
};
// Up to so many nodes, a cell has so many pixels. Only the largest have room for words.
const SIZES = [
  [24, 150],
  [200, 36],
  [1500, 19],
  [Infinity, 10],
];
const byName = new Intl.Collator("en", { numeric: true }).compare;

function describe(node) {
  const name = `${node.hostname}, ${node.address}, node ${node.id}`;
  if (!node.alive) return `${name}: dead (${node.verdict === "Silent" ? "it went silent" : "its process ended"})`;
  const store = `${bytes(node.store_bytes)} of ${bytes(node.store_capacity_bytes)} stored, ${bytes(node.disk_bytes)} on disk`;
  return `${name}: ${number(node.cpus_in_use)} of ${node.cpus} CPUs, ${node.attempts_queued} queued, ${store}`;
}

export function nodeMap() {
  let [nodes, chosen] = [[], null];
  const [grid, totals, details] = [html("div", { class: "map" }), faint(), html("p", { class: "details faint" })];
  const measure = html(
    "select",
    { change: draw, "aria-label": "Shade by" },
    Object.keys(MEASURES).map((name) => html("option", {}, name)),
  );
  const filter = html("input", {
    input: draw,
    placeholder: "Find a host or node",
    "aria-label": "Find a host or node",
  });
  const swatch = (level) => html("span", { class: "swatch", style: { "--level": level } });
  const legend = faint(
    "0 ",
    [0, 0.25, 0.5, 0.75, 1].map(swatch),
    " 100%\u2003",
    html("span", { class: "swatch dead" }),
    " dead",
  );

  function choose(node) {
    chosen = node?.id;
    details.textContent = node ? describe(node) : "Point at a node to see more of it.";
  }

  // A cell is used again, so that neither the pointer nor the keyboard loses its place.
  function paint(node, index, hasWords) {
    const point = () => choose(nodes[index]);
    const cell = grid.children[index] ?? grid.appendChild(html("button", { pointerenter: point, focus: point }));
    const level = MEASURES[measure.value](node);
    const isFound = `${node.hostname} ${node.address} ${node.id}`.includes(filter.value.trim());
    const marks = { cell: true, dead: !node.alive, full: level > 0.6, dimmed: !isFound, chosen: node.id === chosen };
    cell.className = Object.keys(marks)
      .filter((mark) => marks[mark])
      .join(" ");
    cell.style.setProperty("--level", Math.min(level, 1));
    cell.ariaLabel = describe(node);
    const words = `${node.hostname}\n${node.id.slice(0, 8)} · ${node.alive ? percent(level) : "dead"}`;
    cell.textContent = hasWords ? words : node.alive ? "" : "×";
  }

  function draw() {
    const size = SIZES.findIndex(([most]) => nodes.length <= most);
    grid.style.setProperty("--cell", `${SIZES[size][1]}px`);
    [...grid.children].slice(nodes.length).forEach((cell) => cell.remove());
    nodes.forEach((node, index) => paint(node, index, size === 0));
    const alive = nodes.filter((node) => node.alive);
    const cpus = `${number(sum(alive, (node) => node.cpus_in_use))} of ${number(sum(alive, (node) => node.cpus))} CPUs in use`;
    totals.textContent = `\u2003${number(alive.length)} alive, ${number(nodes.length - alive.length)} dead, ${cpus}`;
    choose(nodes.find((node) => node.id === chosen));
  }

  return {
    element: card(["Nodes", totals], html("div", { class: "controls" }, legend, measure, filter), grid, details),
    update(members) {
      // A node that was drained or has been replaced needs no attention.
      nodes = members.filter((node) => node.missing || (node.alive && (node.cpus > 0 || !node.has_driver)));
      nodes.sort((a, b) => byName(a.hostname, b.hostname) || byName(a.address, b.address));
      draw();
    },
  };
}
