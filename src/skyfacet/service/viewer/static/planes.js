// Stepping through a cube's planes, and the spectrum or light curve of a chosen pixel.

import { get } from "./api.js";
import { h } from "./dom.js";
import { si, utc } from "./format.js";
import { Chart, fetchValues } from "./spectrum.js";
import { inImage } from "./wcs.js";

const MEAN = -1; // in place of a sub-band's number
const NAME = /^(?:t(\d+)-)?(?:(\d+|MFS)-)?([^:]+)/;
const BANDS = { label: "Channel", curve: "Spectrum", keys: ",.", write: (f) => si(f, "Hz", 9) };
const TIMES = { label: "Snapshot", curve: "Light curve", keys: "[]", write: utc };

/** WSClean's name for an image, such as t0002-0010-Q-image. */
function nameOf(names, interval, band, kind) {
  const padded = (number) => `${number}`.padStart(4, "0");
  const time = names.intervals > 1 && `t${padded(interval)}`;
  const frequency = names.channels > 1 && (band === MEAN ? "MFS" : padded(band));
  return [time, frequency, kind].filter(Boolean).join("-");
}

/** Links to each image of the first plane that is finished, if any is. */
export async function planeLinks(run, signal) {
  const { names, finished } = await get(`runs/${run}/planes`, signal);
  const place = [Math.floor(finished[0] / names.channels), finished[0] % names.channels];
  const link = (kind) =>
    h("a.button", { href: `#/runs/${run}/${nameOf(names, ...place, kind)}` }, `View ${kind}`);
  return finished.length ? names.products.map(link) : [];
}

/** One axis of the cube: a slider, and below it the chosen pixel's chart. */
class Axis {
  #fetching = new AbortController();
  #asked = "";

  constructor(words, cells, least, place, onMove) {
    Object.assign(this, { words, cells: cells.map(([, middle, width]) => ({ middle, width })) });
    this.values = new Float64Array(cells.length).fill(NaN);
    const range = { type: "range", min: least, max: Math.max(cells.length - 1, 0), value: place };
    const title = `The keys ${[...words.keys].join(" and ")} step too`;
    this.slider = h("input", { ...range, title, "aria-label": words.label });
    [this.where, this.canvas] = [h("output"), h("canvas")];
    this.caption = h("small", `Click a pixel for its ${words.curve.toLowerCase()}.`);
    const parts = [h("span.quiet", words.label), this.slider, this.where, this.caption, this.canvas];
    this.element = cells.length > 0 && h("div.axis", parts);
    this.chart = this.element && new Chart(this.canvas, this.cells, words.write);
    this.slider.addEventListener("input", onMove);
    this.canvas.addEventListener("click", (event) => this.moveTo(this.chart.cellAt(event)));
    new ResizeObserver(() => this.draw()).observe(this.canvas);
  }

  get place() {
    return this.slider.valueAsNumber;
  }

  moveTo(place) {
    this.slider.value = place;
    this.slider.dispatchEvent(new Event("input"));
  }

  draw() {
    const cell = this.cells[this.place];
    this.where.value = cell ? `${this.place}: ${this.words.write(cell.middle)}` : "Mean of the band";
    if (this.element) this.chart.draw(this.values, this.unit, this.place);
  }

  async plot(run, query, unit, signal) {
    if (!this.element || JSON.stringify(query) === this.#asked) return;
    this.#asked = JSON.stringify(query);
    this.#fetching.abort();
    const wanted = AbortSignal.any([signal, (this.#fetching = new AbortController()).signal]);
    Object.assign(this, { unit, values: this.values.map(() => NaN) });
    this.caption.textContent = `${this.words.curve} of pixel ${query.x}, ${query.y}`;
    this.canvas.ariaBusy = "true";
    this.draw();
    try {
      await fetchValues(this.values, run, query, wanted, () => this.draw());
    } finally {
      if (!wanted.aborted) this.canvas.ariaBusy = "false";
    }
  }

  /** So that the next plot is fetched afresh, with any planes that have been finished since. */
  forget() {
    this.#asked = "";
  }
}

export class Planes {
  #pixel = null;
  #isMoving = false;
  #later = null;

  /** `show(name)` puts a plane in the sky, and `pyramid` is that of the one which is there. */
  static async open(element, { signal, report }, run, pyramid, show) {
    const { names, axes } = await get(`runs/${run}/planes`, signal);
    const [, interval = 0, band = 0, kind] = pyramid.product.match(NAME);
    const planes = new Planes();
    const moved = () => planes.#follow();
    const least = names.has_means ? MEAN : 0;
    const bands = new Axis(BANDS, axes.bands, least, band === "MFS" ? MEAN : +band, moved);
    const times = new Axis(TIMES, axes.intervals, 0, +interval, moved);
    Object.assign(planes, { element, signal, report, run, pyramid, show, names, kind });
    Object.assign(planes, { bands, times, shown: pyramid.product });
    const drawn = [bands, times].filter((axis) => axis.element);
    element.append(...drawn.map((axis) => axis.element));
    drawn.forEach((axis) => axis.draw());
    const step = ({ key, target }) => {
      const axis = drawn.find(({ words }) => words.keys.includes(key));
      if (axis && target.type !== "number")
        axis.moveTo(axis.place + (key === axis.words.keys[0] ? -1 : 1));
    };
    addEventListener("keydown", step, { signal });
    return planes;
  }

  /** The viewer counts pixels in the whole square, and a spectrum in the part that files hold. */
  choose(pixel) {
    const [x, y] = inImage(this.pyramid.geometry, pixel);
    this.#pixel = { x, y };
    for (const axis of [this.bands, this.times]) axis.forget();
    this.#plot();
  }

  /** Asks again, in a second, for a plane that was not finished. */
  tryLater() {
    clearTimeout(this.#later);
    this.#later = setTimeout(() => {
      if (this.#isMoving || !this.element.closest(".lacking")) return;
      this.shown = null;
      this.#follow();
    }, 1000);
  }

  #plot() {
    if (!this.#pixel) return;
    const { bands, times, kind, signal, report } = this;
    const [{ x, y }, { channels }] = [this.#pixel, this.names];
    const along = (axis, product, start, step) =>
      axis
        .plot(this.run, { x, y, product, start, step }, this.pyramid.unit, signal)
        .catch(report);
    along(bands, kind, times.place * channels, 1);
    if (bands.place === MEAN) along(times, `MFS-${kind}`, 0, 1);
    else along(times, kind, bands.place, channels);
  }

  /** One plane is fetched at a time, and those that a slider passes meanwhile are skipped. */
  async #follow() {
    const { bands, times } = this;
    const wanted = () => nameOf(this.names, times.place, bands.place, this.kind);
    for (const axis of [bands, times]) axis.draw();
    if (this.#isMoving) return;
    this.element.ariaBusy = `${(this.#isMoving = true)}`;
    while (this.shown !== wanted() && !this.signal.aborted) {
      this.#plot();
      await this.show((this.shown = wanted())).then(() => this.report(null), this.report);
    }
    this.element.ariaBusy = `${(this.#isMoving = false)}`;
  }
}
