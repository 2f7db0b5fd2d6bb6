// A run's images as FITS files, put together here from their tiles, and commands for the rest.

import { get, getBytes } from "./api.js";
import { card, h } from "./dom.js";
import { si } from "./format.js";
import { overlaps } from "./pyramid.js";
import { imageWindow } from "./wcs.js";

const LARGEST = 16384; // pixels along a side: the browser must hold the whole file
const RECORD = 2880; // bytes
const OFFERED = ["image", "dirty", "residual", "model", "psf"];

const depthOf = (image) => (image.dtype === "float64" ? 8 : 4);

/** Null unless the run is complete. */
export async function downloads(run, signal) {
  if (run.state !== "complete" || ["regroup", "dynspec"].includes(run.kind)) return null;
  const images = OFFERED.filter((name) => run.cycles.length || run.products.includes(name));
  const manifest = `runs/${run.id}/manifest?product=${images[0]}`;
  const { image } = images.length ? await get(manifest, signal) : {};
  const { width, height } = image ? imageWindow(image.geometry) : {};
  const button = (name) =>
    h("button", { "data-download": name, "data-run": run.id }, `Download ${name}`);
  const options = [
    (images.length || run.planes) && "-o IMAGE.fits",
    run.chief_gains && "--gains GAINS.h5",
    run.kind === "predict" && "--to-ms OBS.ms",
  ];
  return card(
    "Results",
    h(
      "p.products",
      width * height <= LARGEST ** 2 && images.map(button),
      image && h("span.quiet", `${si(depthOf(image) * width * height, "B")} each.`),
      h("span.quiet", "To write all the results:"),
      h("code", ["skyfacet export", run.id, ...options.filter(Boolean)].join(" ")),
    ),
  );
}

/** Saves the same file as `skyfacet export` would write. */
export async function download(run, name) {
  const stored = name === "psf" ? (await get(`runs/${run}`)).description.psf : name;
  const { product, image } = await get(`runs/${run}/manifest?product=${stored}`);
  const query = `product=${encodeURIComponent(product)}`; // "residual" might move on
  const { header, rows, columns } = await get(`runs/${run}/fits-header?${query}`);
  const [side, depth] = [image.tile, depthOf(image)];
  const Pixels = depth === 8 ? Float64Array : Float32Array;
  const tilesPerRow = Math.sqrt(image.tiles.length);
  const width = columns[1] - columns[0];
  const parts = [header];
  for (const [row, top, bottom] of overlaps(rows, side)) {
    const band = new DataView(new ArrayBuffer((bottom - top) * width * depth));
    const put = (depth === 8 ? band.setFloat64 : band.setFloat32).bind(band); // big-endian
    for (const [column, left, right] of overlaps(columns, side)) {
      const index = row * tilesPerRow + column;
      if (!image.tiles[index]) continue; // it is all zeros
      const tile = new Pixels(await getBytes(`runs/${run}/tiles/${index}?${query}`));
      for (let y = top; y < bottom; y++) {
        const start = (y - top) * width + column * side - columns[0];
        for (let x = left; x < right; x++) put((start + x) * depth, tile[y * side + x]);
      }
    }
    parts.push(new Blob([band]));
  }
  const bytes = (rows[1] - rows[0]) * width * depth;
  parts.push(new Uint8Array((RECORD - (bytes % RECORD)) % RECORD));
  const href = URL.createObjectURL(new Blob(parts));
  h("a", { href, download: `${run}-${name}.fits` }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
}
