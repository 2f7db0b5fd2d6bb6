// From values to colours.

/** Each maps [0, 1] onto itself. */
export const CURVES = {
  asinh: (x) => Math.asinh(60 * x) / Math.asinh(60),
  linear: (x) => x,
  sqrt: Math.sqrt,
  log: (x) => Math.log1p(1000 * x) / Math.log1p(1000),
};

/** Evenly spaced stops. */
export const COLOURS = {
  inferno: "000004 160b39 420a68 6a176e 932667 bc3754 dd513a f37819 fca50a f6d746 fcffa4",
  viridis: "440154 482475 414487 355f8d 2a788e 21918c 22a884 44bf70 7ad151 bddf26 fde725",
  cubehelix: "000000 1a142f 163d4e 1e6542 54792f a1794a d07e93 cf9ddb c1caf3 d3eeef ffffff",
  diverging: "053061 2065ab 4393c3 90c4dd d1e5f0 f7f6f6 fddbc7 f3a481 d6604d b1182b 67001f",
  grey: "000000 ffffff",
};

const STEPS = 2 ** 16; // so many, because a steep curve spends most colours on a few values

/** Opaque RGBA at a place from 0 to 1, as it lies in an ImageData. */
export function colourMap(name) {
  const stops = COLOURS[name].split(" ").map((hex) => hex.match(/../g).map((c) => parseInt(c, 16)));
  return (place) => {
    const at = place * (stops.length - 1);
    const first = Math.min(Math.floor(at), stops.length - 2);
    const mix = (c) =>
      Math.round(stops[first][c] + (at - first) * (stops[first + 1][c] - stops[first][c]));
    return (255 << 24) | (mix(2) << 16) | (mix(1) << 8) | mix(0);
  };
}

export class Stretch {
  constructor({ low, high, curve = "asinh", colours = "inferno" }) {
    Object.assign(this, { low, span: high - low || 1, curve: CURVES[curve] });
    this.colourAt = colourMap(colours);
    const shades = Uint32Array.from({ length: 256 }, (_, shade) => this.colourAt(shade / 255));
    this.table = new Uint32Array(STEPS).map(
      (_, step) => shades[Math.round(255 * this.curve(step / (STEPS - 1)))],
    );
  }

  /** From 0 at the low limit to 1 at the high one. */
  place(value) {
    return this.curve(Math.min(Math.max((value - this.low) / this.span, 0), 1));
  }

  /** A tile in colour, with north at the top. */
  paint(cells, side) {
    const { low, table } = this;
    const scale = (STEPS - 1) / this.span;
    const image = new ImageData(side, side);
    const pixels = new Uint32Array(image.data.buffer);
    for (let y = 0; y < side; y++) {
      const [from, to] = [y * side, (side - 1 - y) * side];
      for (let x = 0; x < side; x++) {
        const step = (cells[from + x] - low) * scale;
        pixels[to + x] = table[step > 0 ? Math.min(step, STEPS - 1) | 0 : 0];
      }
    }
    const canvas = Object.assign(document.createElement("canvas"), { width: side, height: side });
    const context = canvas.getContext("2d");
    context.putImageData(image, 0, 0);
    return context;
  }
}

/** Some of the cells in order, ending with the greatest of all and beginning with the least. */
export function sample(rows, most = 20000) {
  const stride = Math.ceil(rows.reduce((count, row) => count + row.length, 0) / most);
  const values = [];
  let [least, greatest, seen] = [Infinity, -Infinity, 0];
  for (const row of rows) {
    for (const value of row) {
      if (Number.isNaN(value)) continue;
      least = Math.min(least, value);
      greatest = Math.max(greatest, value);
      if (seen++ % stride === 0) values.push(value);
    }
  }
  return Float32Array.from(seen ? [least, ...values, greatest] : []).sort();
}

/** Limits that leave the background dark, and show what is a few times brighter than its noise. */
export function fittedLimits(sorted, keep) {
  const at = (share) =>
    sorted[Math.round((keep === "peaks" ? share : 1 - share) * (sorted.length - 1))];
  const [low, noise] = [at(0.1), at(0.5) - at(0.1)];
  if (!noise) return { low, high: at(1) };
  return { low, high: low + noise * Math.min(Math.max((at(1) - low) / noise, 50), 300) };
}

/** How many cells have each colour, above a strip of the colours. */
export function drawHistogram(canvas, sorted, stretch, bins = 62) {
  const counts = new Array(bins).fill(0);
  for (const value of sorted) counts[Math.min(Math.floor(bins * stretch.place(value)), bins - 1)]++;
  const context = canvas.getContext("2d");
  const [step, strip] = [canvas.width / bins, canvas.height / 8];
  const scale = (canvas.height - 1.5 * strip) / Math.log1p(Math.max(...counts, 1));
  context.clearRect(0, 0, canvas.width, canvas.height);
  counts.forEach((count, bin) => {
    const rgb = new Uint8Array(Uint32Array.of(stretch.colourAt(bin / (bins - 1))).buffer, 0, 3);
    context.fillStyle = `rgb(${rgb})`;
    context.fillRect(bin * step, canvas.height - strip, step, strip);
    context.fillStyle = "#46527a";
    context.fillRect(bin * step, canvas.height - 1.3 * strip, step - 2, -scale * Math.log1p(count));
  });
}
