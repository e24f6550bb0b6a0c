// A line over time, from zero up, with the present at its right edge.

import { span, svg } from "./parts.js";

const [WIDTH, HEIGHT, LEFT, TOP, BOTTOM] = [420, 130, 62, 8, 20];

// The least of 1, 2, 4... (for bytes), or of 1, 2, 5, 10... that is no smaller.
function ceiling(value, isBinary) {
  if (isBinary) return 2 ** Math.ceil(Math.log2(Math.max(value, 2 ** 20)));
  const power = 10 ** Math.floor(Math.log10(Math.max(value, 1)));
  return power * [1, 2, 5, 10].find((step) => step * power >= value);
}

// Each point is a time in seconds, and a value.
export function plot(points, { tone, format, isBinary }) {
  const now = points.at(-1)?.[0] ?? 0;
  const seconds = 30 * Math.max(1, Math.ceil((now - (points[0]?.[0] ?? 0)) / 30));
  const most = ceiling(Math.max(0, ...points.map(([, value]) => value)), isBinary);
  const x = (time) => WIDTH - ((now - time) / seconds) * (WIDTH - LEFT);
  const y = (value) => HEIGHT - BOTTOM - (value / most) * (HEIGHT - TOP - BOTTOM);
  const curve = points.map(([time, value]) => `${x(time)},${y(value)}`).join(" ");
  return svg(
    "svg",
    { class: `plot ${tone}`, viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img" },
    [0, most / 2, most].map((level) => [
      svg("line", { x1: LEFT, x2: WIDTH, y1: y(level), y2: y(level) }),
      svg("text", { x: LEFT - 6, y: y(level) + 4, "text-anchor": "end" }, format(level)),
    ]),
    svg("polygon", { class: "area", points: `${x(points[0]?.[0] ?? 0)},${y(0)} ${curve} ${WIDTH},${y(0)}` }),
    svg("polyline", { class: "curve", points: curve }),
    svg("text", { x: LEFT, y: HEIGHT - 4 }, `${span(seconds)} ago`),
    svg("text", { x: WIDTH, y: HEIGHT - 4, "text-anchor": "end" }, "now"),
  );
}
