// The page for one result, with its lineage drawn from its ancestors on the left to itself on the right.

import { ask, badge, bytes, card, clock, faint, html, keepFresh, link, shortPlace, svg, warnings } from "./parts.js";

const BOX = { width: 164, height: 60 };
const PITCH = { x: 204, y: 72 };
const MARGIN = 3;

// Each result is a column beyond the furthest of those that it is an input of.
function columns(lineage) {
  const known = new Map(lineage.map((each) => [each.handle, each]));
  const depths = new Map();
  const place = (handle, depth) => {
    if (depths.get(handle) >= depth) return;
    depths.set(handle, depth);
    known.get(handle)?.inputs.forEach((input) => place(input, depth + 1));
  };
  place(lineage[0].handle, 0);
  const all = [];
  for (const [handle, depth] of depths) {
    (all[depth] ??= []).push(known.get(handle) ?? { handle, state: "elsewhere", inputs: [], input_count: 0 });
  }
  return all;
}

function box(result, { x, y }, isSubject) {
  const text = (line, words, kind = "") =>
    svg(
      "text",
      { class: kind, x: x + 10, y: y + 19 + 16 * line },
      words.length > 24 ? `${words.slice(0, 23)}…` : words,
    );
  const more = result.input_count - result.inputs.length;
  const facts = [result.state, result.size_bytes && bytes(result.size_bytes), more > 0 && `+${more} in`].filter(
    Boolean,
  );
  return svg(
    "a",
    { href: `#result?handle=${result.handle}`, class: `${result.state} ${isSubject ? "subject" : ""}` },
    svg("title", {}, result.handle),
    svg("rect", { x, y, ...BOX, rx: 6 }),
    result.state === "elsewhere"
      ? text(1, "follow this input…")
      : [text(0, result.maker ?? "?", "name"), text(1, shortPlace(result)), text(2, facts.join(" · "))],
  );
}

function drawing(lineage) {
  const all = columns(lineage);
  const rows = Math.max(...all.map((column) => column.length));
  const corners = new Map();
  all.forEach((column, depth) =>
    column.forEach(({ handle }, row) => {
      const y = MARGIN + (row + (rows - column.length) / 2) * PITCH.y;
      corners.set(handle, { x: MARGIN + (all.length - 1 - depth) * PITCH.x, y });
    }),
  );
  // An edge that skips columns runs along the gap under its row, so as not to pass behind a box.
  const edge = (from, to) => {
    const [x1, y1, x2, y2] = [from.x + BOX.width, from.y + BOX.height / 2, to.x, to.y + BOX.height / 2];
    const [gap, lane] = [PITCH.x - BOX.width, from.y + (BOX.height + PITCH.y) / 2];
    const bend = (xa, ya, yb) => `C${xa + gap / 2},${ya} ${xa + gap / 2},${yb} ${xa + gap},${yb}`;
    const way = x2 - x1 > gap ? `${bend(x1, y1, lane)} H${x2 - gap} ${bend(x2 - gap, lane, y2)}` : bend(x1, y1, y2);
    return svg("path", { d: `M${x1},${y1} ${way} m-6,-4 l6,4 l-6,4` });
  };
  return svg(
    "svg",
    { class: "lineage", width: (all.length - 1) * PITCH.x + BOX.width + 2 * MARGIN, height: rows * PITCH.y + MARGIN },
    all.flat().map(({ handle, inputs }) => inputs.map((input) => edge(corners.get(input), corners.get(handle)))),
    all.flat().map((result) => box(result, corners.get(result.handle), result === lineage[0])),
  );
}

// Any handle in a sentence leads to its own page.
const linked = (text) =>
  text
    .split(/\b([0-9a-f]{40})\b/)
    .map((part, at) => (at % 2 ? link("result", { handle: part }, `…${part.slice(-8)}`) : part));

function facts(answer) {
  const texts = (items) => items.map(({ text }) => linked(text));
  const sections = {
    "Made by": answer.maker ? [`${answer.maker}, at ${answer.file}:${answer.line}`] : [],
    Owner: [answer.owner.text],
    "Waits for": answer.waits_for.map(linked),
    "Held by": texts(answer.holders),
    Copies: texts(answer.copies),
    Recipe: answer.recipe ? [answer.recipe] : [],
    History: [
      ...(answer.is_history_partial ? [faint("Earlier events have been forgotten.")] : []),
      ...answer.history.map(({ at, text }) => [html("span", { class: "faint mono" }, `${clock(at)}\u2003`), text]),
    ],
  };
  const entry = ([name, lines]) => [
    html("dt", {}, name),
    html(
      "dd",
      {},
      lines.map((line) => html("div", {}, line)),
    ),
  ];
  return html(
    "dl",
    {},
    Object.entries(sections)
      .filter(([, lines]) => lines.length)
      .map(entry),
  );
}

export function result({ handle = "" }, signal) {
  const page = html("div", { class: "stack" });
  let shown;
  keepFresh(signal, 2000, async () => {
    const answer = await ask("explain", { handle });
    // Drawing the same again would undo a selection, and the scrolling. Times waver from answer to answer.
    if (shown === (shown = JSON.stringify(answer, (key, value) => (key === "at" ? 0 : value)))) return;
    const title = ["Result ", html("code", {}, answer.handle), " ", badge(answer.state)];
    const summary = card(
      title,
      link("logs", { task: answer.handle }, "its task's output"),
      "It ",
      linked(answer.summary),
      facts(answer),
    );
    page.replaceChildren(...warnings(answer), summary);
    if (answer.lineage.length) {
      const frame = html("div", { style: { overflow: "auto" } }, drawing(answer.lineage));
      page.append(card("Lineage", faint("What a rebuild would draw on"), frame));
      frame.scrollLeft = frame.scrollWidth;
    }
  });
  return [page];
}
