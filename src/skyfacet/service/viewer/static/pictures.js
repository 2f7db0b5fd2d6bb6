// What a run that cleans has reached: each cycle's residual, its noise, and the antennas' gains.

import { get } from "./api.js";
import { card, h } from "./dom.js";
import { duration, si } from "./format.js";
import { swatch } from "./maps.js";
import { Pyramid } from "./pyramid.js";
import { measuredCycles } from "./status.js";
import { Stretch, colourMap } from "./stretch.js";

const LARGEST = 8192; // pixels along a side: a first picture reads all of its image
const CONTRAST = 3000; // the colours span so many times the lowest noise
const [MEASURED, THERMAL, QUIET] = ["#4cc9f0", "#ffb454", "#8f9ac0"];
const GONE = 404; // an older image may expire at any moment

/** Draws into elements of its own, and fetches each picture only once. */
export class CyclePictures {
  #residuals = h("div.thumbnails");
  #noise = h("canvas.chart", { width: 1040, height: 440 });
  #phases = h("canvas.phases");
  #caption = h("p.legend.quiet");
  #gains = card("Gains", this.#phases, this.#caption);
  #cells = new Map(); // by product
  #drawn = { cycles: "", gains: "" };

  element = h(
    "div.stack",
    { hidden: "" },
    card("The residual after each cycle, on one logarithmic scale", this.#residuals),
    h(
      "div.maps",
      card(
        "Noise",
        this.#noise,
        h("p.legend", swatch(MEASURED, "the residual's rms"), swatch(THERMAL, "thermal noise")),
      ),
      this.#gains,
    ),
  );

  async show(run, size, signal) {
    const cycles = measuredCycles(run);
    this.element.hidden = !cycles.length;
    this.#gains.hidden = !run.chief_gains;
    const summary = JSON.stringify(cycles);
    if (cycles.length && summary !== this.#drawn.cycles) {
      drawNoise(this.#noise, cycles);
      this.#residuals.parentElement.hidden = size > LARGEST;
      if (size <= LARGEST) await this.#drawResiduals(run, cycles, signal);
      this.#drawn.cycles = summary;
    }
    if (run.chief_gains && run.chief_gains !== this.#drawn.gains) {
      const query = `product=${encodeURIComponent(run.chief_gains)}`;
      const phases = await get(`runs/${run.id}/gains/phases?${query}`, signal);
      drawPhases(this.#phases, this.#caption, phases);
      this.#drawn.gains = run.chief_gains;
    }
  }

  async #drawResiduals(run, cycles, signal) {
    const noise = Math.min(...cycles.map((cycle) => cycle.noise ?? cycle.rms));
    const stretch = new Stretch({ low: -noise, high: CONTRAST * noise, curve: "log" });
    const pictures = [];
    for (const { name, residual, rms } of cycles) {
      if (run.products.includes(residual) && !this.#cells.has(residual)) {
        this.#cells.set(residual, await overview(run.id, residual, signal));
      }
      const found = this.#cells.get(residual);
      if (!found) continue;
      const { cells, side, extent } = found;
      const canvas = h("canvas", { width: extent, height: extent });
      canvas.getContext("2d").drawImage(stretch.paint(cells, side).canvas, 0, extent - side);
      const link = { href: `#/runs/${run.id}/${residual}` };
      pictures.push(h("a", link, canvas, h("small", `${name}: ${si(rms, "Jy/beam", 2)}`)));
    }
    this.#residuals.replaceChildren(...pictures);
  }
}

async function overview(run, product, signal) {
  try {
    const pyramid = await Pyramid.open(run, product, signal);
    const cells = await pyramid.prepare("peaks", signal);
    return { cells, side: pyramid.side, extent: pyramid.extent(pyramid.coarsest) };
  } catch (error) {
    if (error.status !== GONE) throw error;
  }
}

/** On a logarithmic scale, against the cycles. */
function drawNoise(canvas, cycles) {
  const values = cycles.flatMap((cycle) => [cycle.rms, cycle.thermal_noise]).filter(Boolean);
  const low = Math.floor(Math.log10(Math.min(...values) / 1.1));
  const high = Math.max(Math.ceil(Math.log10(Math.max(...values))), low + 1);
  const [left, top, bottom] = [130, 20, canvas.height - 50];
  const x = (place) => left + ((place + 0.5) / cycles.length) * (canvas.width - left);
  const y = (value) => bottom + ((Math.log10(value) - low) / (high - low)) * (top - bottom);
  const context = canvas.getContext("2d");
  context.clearRect(0, 0, canvas.width, canvas.height);
  Object.assign(context, { font: "22px system-ui, sans-serif", fillStyle: QUIET, lineWidth: 3 });
  context.textAlign = "right";
  for (let power = low; power <= high; power++) {
    context.fillText(si(Number(`1e${power}`), "Jy"), left - 14, y(10 ** power) + 7);
    context.fillRect(left, y(10 ** power), canvas.width, 0.5);
  }
  context.textAlign = "center";
  cycles.forEach(({ name }, place) => context.fillText(name, x(place), canvas.height - 12));
  for (const [key, colour] of Object.entries({ thermal_noise: THERMAL, rms: MEASURED })) {
    Object.assign(context, { strokeStyle: colour, fillStyle: colour });
    context.beginPath();
    cycles.forEach((cycle, place) => {
      if (!cycle[key]) return;
      context.lineTo(x(place), y(cycle[key]));
      context.fillRect(x(place) - 5, y(cycle[key]) - 5, 10, 10);
    });
    context.stroke();
  }
}

/** A row for each antenna, and a column for each time. Flagged gains stay dark. */
function drawPhases(canvas, caption, { degrees, seconds, frequency }) {
  const [height, width] = [degrees.length, degrees[0].length];
  const widest = degrees.flat().reduce((most, phase) => Math.max(most, Math.abs(phase)), 1);
  const [image, colourAt] = [new ImageData(width, height), colourMap("diverging")];
  const shade = (phase) => (phase === null ? 0 : colourAt(0.5 + phase / widest / 2));
  new Uint32Array(image.data.buffer).set(degrees.flat().map(shade));
  Object.assign(canvas, { width, height }).getContext("2d").putImageData(image, 0, 0);
  caption.textContent =
    `Phases at ${si(frequency, "Hz")}, from −${Math.round(widest)}° (blue) to ` +
    `+${Math.round(widest)}° (red): ${height} antennas down, and ${duration(seconds)} across.`;
}
