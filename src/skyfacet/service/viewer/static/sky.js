// OpenSeadragon over a pyramid of values, which are coloured here, so a new stretch fetches nothing.
//
// OpenSeadragon counts tiles from the top, and the pyramid from the bottom. They meet only in a
// square whose side is a power of two, so it is given that square, clipped to the image.

/* global OpenSeadragon */

import { imageWindow, inImage } from "./wcs.js";

const CELLS = "cells";
const SETTLING = 150; // ms
const TURNING_KEYS = ["r", "f"]; // north stays up, and east to the left

OpenSeadragon.converter.learn(CELLS, CELLS, (_, data) => data);

export class Sky {
  keep = "peaks";
  stretch = null;

  /** `on` has: failed(error), moved(), settled(isStillAtRest) and clicked(pixel). */
  constructor(element, pyramid, signal, on) {
    Object.assign(this, { element, pyramid, signal, on });
    this.square = pyramid.side * 2 ** pyramid.coarsest;
    OpenSeadragon.converter.learn(CELLS, "context2d", (_, data) => this.#paint(data));
    this.viewer = OpenSeadragon({
      element,
      drawer: "canvas",
      showNavigationControl: false,
      imageSmoothingEnabled: false,
      imageLoaderLimit: 4,
      maxTilesPerFrame: 4,
      maxZoomPixelRatio: 32,
      minPixelRatio: 1, // a cell is never smaller than a pixel of the screen, so no peak is skipped
      minZoomImageRatio: 0.8,
      zoomPerScroll: 1.5,
      animationTime: 0.5,
      timeout: 600_000,
      preserveViewport: true,
      gestureSettingsMouse: { clickToZoom: false, dblClickToZoom: true },
    });
    this.viewer.addHandler("tile-invalidated", async (event) => {
      const data = await event.getData(CELLS);
      // The tile may have been unloaded meanwhile.
      if (data && event.tile.tiledImage) await event.setData(this.#paint(data), "context2d");
    });
    this.viewer.addHandler("canvas-key", (event) => {
      event.preventDefaultAction ||= TURNING_KEYS.includes(event.originalEvent.key.toLowerCase());
    });
    this.viewer.addHandler("canvas-click", ({ quick, originalEvent }) => {
      const pixel = quick && this.pixelAt(originalEvent);
      if (pixel) on.clicked(pixel);
    });
    let moved = false;
    const noteMotion = () => {
      moved = true;
      on.moved();
    };
    for (const name of ["open", "animation", "resize"]) this.viewer.addHandler(name, noteMotion);
    this.viewer.world.addHandler("add-item", noteMotion);
    // No one event says that both the motion and the loading are over.
    const watch = setInterval(() => {
      if (!moved || !this.viewer.getFullyLoaded() || this.viewer.isAnimating()) return;
      moved = false;
      on.settled(() => !moved);
    }, SETTLING);
    signal.addEventListener("abort", () => {
      clearInterval(watch);
      this.viewer.destroy();
    });
  }

  show(keep) {
    this.keep = keep;
    this.viewer.open(this.#layer());
  }

  /** Shows another image with the same pixels. The last stays until then, so nothing flickers. */
  async replace(pyramid) {
    const { viewer, signal } = this;
    this.pyramid = pyramid;
    const { item } = await new Promise((success) =>
      viewer.addTiledImage({ ...this.#layer(), success }),
    );
    const place = () => (signal.aborted ? -1 : viewer.world.getIndexOfItem(item));
    while (place() >= 0 && !item.getFullyLoaded()) await new Promise(requestAnimationFrame);
    while (place() > 0) viewer.world.removeItem(viewer.world.getItemAt(0));
  }

  restretch(stretch) {
    this.stretch = stretch;
    this.viewer.requestInvalidate();
  }

  /** Pixels of the screen for each pixel of the image. */
  get magnification() {
    const { viewport } = this.viewer;
    return (viewport.getZoom(true) * this.element.clientWidth) / this.square;
  }

  set magnification(value) {
    this.viewer.viewport.zoomTo((value * this.square) / this.element.clientWidth);
  }

  /** The box of pixels in view, from its south-east corner. */
  get box() {
    const centre = this.viewer.viewport.getCenter(true).times(this.square);
    const width = this.element.clientWidth / this.magnification;
    const height = this.element.clientHeight / this.magnification;
    return { x: centre.x - width / 2, y: this.square - centre.y - height / 2, width, height };
  }

  /** The square's pixel under a pointer, or null if that is outside the image. */
  pixelAt({ clientX, clientY }) {
    const [frame, box] = [this.element.getBoundingClientRect(), this.box];
    const x = Math.floor(box.x + (clientX - frame.left) / this.magnification);
    const y = Math.floor(box.y + (frame.bottom - clientY) / this.magnification);
    return inImage(this.pyramid.geometry, [x, y]) && [x, y];
  }

  /** The cells on the screen, as pieces of rows. */
  visibleCells() {
    const drawn = this.viewer.world.getItemAt(0).getTilesToDraw();
    const level = this.pyramid.coarsest - Math.max(0, ...drawn.map(({ tile }) => tile.level));
    return this.pyramid.within(level, this.box, this.keep, this.signal);
  }

  #layer() {
    const { x, y, width, height } = imageWindow(this.pyramid.geometry);
    const clip = new OpenSeadragon.Rect(x, this.square - y - height, width, height);
    return { tileSource: this.#source(this.pyramid, this.keep), clip };
  }

  #source(pyramid, keep) {
    const { coarsest, side } = pyramid;
    const own = (level, x, y) => [coarsest - level, 2 ** level - 1 - y, x];
    return {
      width: this.square,
      height: this.square,
      tileSize: side,
      maxLevel: coarsest,
      tileExists: (...tile) => pyramid.has(...own(...tile)),
      getTileUrl: (...tile) => `${pyramid.product}/${keep}/${own(...tile)}`,
      hasTransparency: () => false,
      downloadTileStart: (job) =>
        this.#download(job, pyramid, own(job.tile.level, job.tile.x, job.tile.y), keep),
      downloadTileAbort: () => {},
    };
  }

  async #download(job, pyramid, place, keep) {
    try {
      job.finish({ cells: await pyramid.tile(...place, keep, this.signal) }, null, CELLS);
    } catch (error) {
      if (this.signal.aborted) return;
      this.on.failed(error);
      job.fail(error.message, null);
    }
  }

  #paint({ cells }) {
    return this.stretch.paint(cells, this.pyramid.side);
  }
}
