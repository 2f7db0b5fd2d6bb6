// A pixel's values along one axis of a cube: fetching them, and drawing them.

import { getBytes } from "./api.js";
import { si } from "./format.js";

const PAGE = 256; // planes: the most that one answer has
const FETCHERS = 3; // which leaves connections for the tiles
const [LINE, MARK, QUIET] = ["#4cc9f0", "#ffb454", "#8f9ac0"];
const MARGIN = { left: 120, right: 8, top: 8, bottom: 22 };

/** Fills `values` from the planes `start`, `start + step` and so on. NaN is left for no value. */
export async function fetchValues(values, run, query, signal, onProgress) {
  const planeOf = (place) => query.start + place * query.step;
  let taken = 0;
  const fetcher = async () => {
    while (taken < values.length) {
      let place = taken;
      const end = (taken = Math.min(taken + PAGE, values.length));
      while (place < end) {
        const own = new URLSearchParams({ ...query, start: planeOf(place), stop: planeOf(end) });
        const answer = await getBytes(`runs/${run}/spectrum?${own}`, signal);
        for (const value of JSON.parse(new TextDecoder().decode(answer)).values)
          values[place++] = value ?? NaN;
        onProgress();
      }
    }
  };
  await Promise.all(Array.from({ length: FETCHERS }, fetcher));
}

/** Each value is a step as wide as its cell, at its true frequency or time, so gaps show. */
export class Chart {
  /** `cells` have a middle and a width, and `write` puts a middle into words. */
  constructor(canvas, cells, write) {
    const [first, last] = [cells[0], cells.at(-1)];
    const [from, to] = [first.middle - first.width / 2, last.middle + last.width / 2];
    Object.assign(this, { canvas, cells, write, from, span: to - from });
  }

  #x(coordinate) {
    const width = this.canvas.clientWidth - MARGIN.left - MARGIN.right;
    return MARGIN.left + ((coordinate - this.from) / this.span) * width;
  }

  /** The number of the cell that is nearest to a pointer. */
  cellAt({ offsetX }) {
    const distances = this.cells.map(({ middle }) => Math.abs(this.#x(middle) - offsetX));
    return distances.indexOf(Math.min(...distances));
  }

  draw(values, unit, marked) {
    const { canvas, cells } = this;
    const { clientWidth: width, clientHeight: height } = canvas;
    Object.assign(canvas, { width: width * devicePixelRatio, height: height * devicePixelRatio });
    const context = canvas.getContext("2d");
    context.scale(devicePixelRatio, devicePixelRatio);
    const known = values.filter(Number.isFinite);
    const [low, high] = [Math.min(...known), Math.max(...known)];
    const [right, bottom] = [width - MARGIN.right, height - MARGIN.bottom];
    const y = (value) =>
      bottom + (high > low ? (value - low) / (high - low) : 0.5) * (MARGIN.top - bottom);

    Object.assign(context, { font: "12px system-ui, sans-serif", fillStyle: QUIET });
    context.fillText(this.write(cells[0].middle), MARGIN.left, height - 4);
    context.textAlign = "right";
    context.fillText(this.write(cells.at(-1).middle), right, height - 4);
    for (const level of known.length ? new Set([low, high]) : [])
      context.fillText(si(level, unit, 4), MARGIN.left - 8, y(level) + 4);
    for (const level of [low, 0, high].filter((each) => low <= each && each <= high))
      context.fillRect(MARGIN.left, y(level), right - MARGIN.left, 0.3);
    context.fillStyle = MARK;
    if (cells[marked]) context.fillRect(this.#x(cells[marked].middle), 0, 1, bottom + 4);

    Object.assign(context, { strokeStyle: LINE, lineWidth: 1.5, lineJoin: "round" });
    let reached = -Infinity;
    cells.forEach(({ middle, width }, place) => {
      if (Number.isNaN(values[place])) return;
      const [left, level] = [this.#x(middle - width / 2), y(values[place])];
      context[left < reached + 1 ? "lineTo" : "moveTo"](left, level);
      context.lineTo((reached = Math.max(this.#x(middle + width / 2), left + 1)), level);
    });
    context.stroke();
  }
}
