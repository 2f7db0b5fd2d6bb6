// Where a pass is: on the image, facet by facet, and on the uv plane, chunk by chunk.

import { h } from "./dom.js";
import { digits, percent, si } from "./format.js";

const MAX_LABELLED = 6; // facets along a side
const MAX_DRAWN = 32;
const NODE_COLOURS = ["#4cc9f0", "#8b7bff", "#f06a8a", "#ffb454", "#5fdba7", "#d98cf0", "#c9d2ee"];
const UV_CELLS = 256;
const STREAMED = "#4cc9f0";
const PENDING = "#55608c";

export const swatch = (colour, text) => h("span.swatch", { style: { "--colour": colour } }, text);

/** `whole` is how much of every facet is known to be saved, when it has no checkpoint. */
export function facetMap(outline, activity, whole) {
  const side = outline.facets_per_axis;
  if (side > MAX_DRAWN) return h("p.quiet", `${side ** 2} facets are too many to draw.`);
  const nodes = [...new Set(Object.values(activity.nodes))].sort();
  const colour = (node) => NODE_COLOURS[nodes.indexOf(node) % NODE_COLOURS.length];
  const cell = (facet) => {
    const node = activity.nodes[facet];
    const saved = activity.saved[facet] ?? whole;
    const streamed = Math.max(activity.streamed[facet] ?? 0, saved);
    const shares = `${percent(streamed)} streamed, ${percent(saved)} saved`;
    return h(
      "div.facet",
      {
        title: `Facet ${facet}${node ? ` on ${node}` : ""}: ${shares}`,
        style: { "--colour": node ? colour(node) : PENDING },
      },
      h("i.faint", { style: { height: `${100 * streamed}%` } }),
      h("i", { style: { height: `${100 * saved}%` } }),
      side <= MAX_LABELLED && h("span", h("b", streamed > 0 && percent(streamed)), node),
    );
  };
  const northFirst = (_, place) => (side - 1 - Math.floor(place / side)) * side + (place % side);
  return [
    h(
      "div.facets",
      { style: { "--side": side } },
      Array.from({ length: side ** 2 }, northFirst).map(cell),
    ),
    h(
      "p.legend",
      nodes.length <= NODE_COLOURS.length && nodes.map((node) => swatch(colour(node), node)),
      h("span.quiet", nodes.length ? "Solid is saved; faint is in memory." : "None is in memory."),
    ),
  ];
}

export const uvLegend = ({ share }) => [
  swatch(STREAMED, "streamed"),
  swatch(PENDING, "to do"),
  share < 1 && h("span.quiet", `From ${digits(100 * share, 2)}% of the chunks.`),
];

/** The samples give the shape, and the boxes of the chunks that have streamed give the colour. */
export function drawCoverage(canvas, { reach, counts }, { footprints }, isStreamed, complete) {
  const cell = (wavelengths) =>
    Math.min(Math.max(Math.floor((wavelengths / reach + 1) * (UV_CELLS / 2)), 0), UV_CELLS - 1);
  const [all, done] = [0, 0].map(() => new Float32Array(UV_CELLS ** 2));
  footprints.forEach(([u0, v0, u1, v1, visibilities], place) => {
    const [left, right, top, bottom] = [u0, u1, -v1, -v0].map(cell);
    const density = visibilities / ((right - left + 1) * (bottom - top + 1));
    for (const sums of isStreamed(place) ? [all, done] : [all]) {
      for (let y = top; y <= bottom; y++) {
        for (let i = y * UV_CELLS + left; i <= y * UV_CELLS + right; i++) {
          sums[i] += density;
          sums[sums.length - 1 - i] += density;
        }
      }
    }
  });
  const streamedShare = (i) => (all[i] ? done[i] / all[i] : Number(complete));
  const context = canvas.getContext("2d");
  context.clearRect(0, 0, canvas.width, canvas.height);
  context.drawImage(shade(counts, streamedShare), 0, 0, canvas.width, canvas.height);
  drawRings(context, canvas.width / 2, reach);
}

/** Brighter where denser, on a logarithmic scale. */
function shade(counts, streamedShare) {
  const [pending, streamed] = [PENDING, STREAMED].map((hex) =>
    hex.match(/\w\w/g).map((channel) => parseInt(channel, 16)),
  );
  const occupied = Float32Array.from(counts).filter(Boolean).sort();
  const [least, most] = [occupied[0], occupied.at(-1)];
  const image = new ImageData(UV_CELLS, UV_CELLS);
  counts.forEach((density, i) => {
    if (!density) return;
    const level = Math.log(density / least) / Math.log(most / least) || 0;
    const share = streamedShare(i);
    const rgb = pending.map((from, c) => from + share * (streamed[c] - from) + 120 * level ** 4);
    image.data.set([...rgb, 110 + 145 * level], 4 * i);
  });
  const canvas = new OffscreenCanvas(UV_CELLS, UV_CELLS);
  canvas.getContext("2d").putImageData(image, 0, 0);
  return canvas;
}

function drawRings(context, middle, reach) {
  const decade = 10 ** Math.floor(Math.log10(reach / 2));
  const step = decade * [5, 2, 1].find((times) => times * decade <= reach / 2);
  Object.assign(context, { strokeStyle: "#ffffff30", fillStyle: "#c9d2ee", lineWidth: 1.5 });
  context.font = `${middle / 20}px system-ui, sans-serif`;
  for (let length = step; length < reach; length += step) {
    const radius = (middle * length) / reach;
    context.beginPath();
    context.arc(middle, middle, radius, 0, 2 * Math.PI);
    context.stroke();
    context.fillText(si(length, "λ"), middle + 0.72 * radius, middle - 0.72 * radius);
  }
  context.stroke(new Path2D(`M0 ${middle}h${2 * middle}M${middle} 0v${2 * middle}`));
  context.fillText("u", 1.95 * middle, 0.97 * middle);
  context.fillText("v", 1.02 * middle, 0.05 * middle);
}
