// An image's tiles, as values. Level 0 is the image itself, and y runs north, as in FITS.

import { get, getBytes } from "./api.js";

const KEPT_TILES = 400; // 100 MB
const PREPARERS = 4;

export class Pyramid {
  #tiles = new Map(); // the least lately used comes first

  static async open(run, product, signal) {
    const path = `runs/${run}/pyramid`;
    const info = await get(`${path}?product=${encodeURIComponent(product)}`, signal);
    // "residual" would move on, and a run that begins again makes each product anew.
    const query = `product=${encodeURIComponent(info.product)}&digest=${info.digest}`;
    return Object.assign(new Pyramid(), info, { path, query });
  }

  async tile(level, row, column, keep, signal, onShare) {
    const path = `${this.path}/${level}/${row}/${column}?${this.query}&keep=${keep}`;
    const cells = this.#tiles.get(path) ?? new Float32Array(await getBytes(path, signal, onShare));
    this.#tiles.delete(path);
    this.#tiles.set(path, cells);
    if (this.#tiles.size > KEPT_TILES) this.#tiles.delete(this.#tiles.keys().next().value);
    return cells;
  }

  /** The coarsest tile needs all the rest. The service works on them for as long as we ask. */
  async prepare(keep, signal, onShare) {
    const ask = () => this.tile(this.coarsest, 0, 0, keep, signal, onShare);
    return (await Promise.all(Array.from({ length: PREPARERS }, ask)))[0];
  }

  /** Cells along the side of the whole image. */
  extent(level) {
    return Math.ceil(this.geometry.size / 2 ** level);
  }

  has(level, row, column) {
    return Math.min(row, column) >= 0 && Math.max(row, column) * this.side < this.extent(level);
  }

  async value(x, y, keep, signal) {
    const { side } = this;
    const cells = await this.tile(0, Math.floor(y / side), Math.floor(x / side), keep, signal);
    return cells[(y % side) * side + (x % side)];
  }

  /** The cells of a level that lie under a box of pixels, as pieces of rows. */
  async within(level, box, keep, signal) {
    const { side } = this;
    const cell = (pixel) => Math.min(Math.max(pixel / 2 ** level, 0), this.extent(level));
    const pieces = (from, length) =>
      overlaps([Math.floor(cell(from)), Math.ceil(cell(from + length))], side);
    const rows = [];
    for (const [row, top, bottom] of pieces(box.y, box.height)) {
      for (const [column, left, right] of pieces(box.x, box.width)) {
        const cells = await this.tile(level, row, column, keep, signal);
        for (let y = top; y < bottom; y++)
          rows.push(cells.subarray(y * side + left, y * side + right));
      }
    }
    return rows;
  }
}

/** Each tile that a range of pixels touches, with the range's start and stop within that tile. */
export function* overlaps([start, stop], side) {
  for (let tile = Math.floor(start / side); tile * side < stop; tile++)
    yield [tile, Math.max(start - tile * side, 0), Math.min(stop - tile * side, side)];
}
