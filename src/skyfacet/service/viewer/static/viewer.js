// One image: the sky, its stretch, and what is under the cursor.

import { get } from "./api.js";
import { bar, facts, h, template, update } from "./dom.js";
import { angle, declination, degrees, digits, rightAscension, si } from "./format.js";
import { Planes } from "./planes.js";
import { Pyramid } from "./pyramid.js";
import { Sky } from "./sky.js";
import { isActive } from "./status.js";
import { COLOURS, CURVES, Stretch, drawHistogram, fittedLimits, sample } from "./stretch.js";
import { imageWindow, inImage, skyPosition } from "./wcs.js";

const DWELL = 100; // ms that the cursor rests on a pixel before its value is fetched
const UNFINISHED = 409;
const LONGEST_BAR = 160; // pixels
const ROUND_ARCSECONDS = [
  ...[1e-3, 1e-2, 0.1].flatMap((unit) => [unit, 2 * unit, 5 * unit]),
  ...[1, 60, 3600].flatMap((unit) => [1, 2, 5, 10, 30].map((count) => count * unit)),
];

export async function showViewer(frame, run, product) {
  const { main, signal, report } = frame;
  const pyramid = await Pyramid.open(run, product, signal);
  main.replaceChildren(template("viewer"));
  const find = (selector) => main.querySelector(selector);
  const showPlane = async (name, hasEnded = false) => {
    try {
      await opened;
      const plane = await Pyramid.open(run, name, signal);
      await prepare(plane, sky.keep);
      await sky.replace(plane);
      signal.throwIfAborted();
      find(".viewer").classList.remove("lacking");
      describe(find(".about"), plane);
      cursor.readAgain();
      frame.nowShowing(name);
    } catch (error) {
      if (signal.aborted) return;
      find(".viewer").classList.add("lacking"); // or the last plane would pass for this one
      if (error.status !== UNFINISHED) throw error;
      if (!hasEnded && !isActive(await get(`runs/${run}`, signal))) return showPlane(name, true);
      const words = hasEnded ? "The run ended without this plane." : "This plane is not finished.";
      update(find(".preparing"), h("p", words));
      if (!hasEnded) planes.tryLater();
    }
  };
  // Its sliders take room, so they come before the sky is fitted to what is left.
  const planes = pyramid.is_plane
    ? await Planes.open(find(".planes"), frame, run, pyramid, showPlane)
    : null;
  const sky = new Sky(find(".sky"), pyramid, signal, {
    failed: report,
    moved: () => {
      find(".sky").ariaBusy = "true";
      cursor.follow();
      drawScaleBar(find(".scale-bar"), pyramid.geometry.pixel / sky.magnification);
    },
    settled: (isStillAtRest) => controls.follow(isStillAtRest).catch(report),
    clicked: (pixel) => planes?.choose(pixel),
  });
  const controls = new Controls(find(".controls"), sky);
  const prepare = async (image, keep) => {
    const notice = find(".preparing");
    const overview = await image.prepare(keep, signal, (share) => {
      update(notice, h("p", "Preparing the image for its first viewing"), bar(share));
    });
    update(notice);
    return overview;
  };
  const show = async (keep) => {
    controls.fit([await prepare(sky.pyramid, keep)]);
    sky.show(keep);
  };
  controls.fields.keep.addEventListener("change", ({ target }) => show(target.value).catch(report));
  describe(find(".about"), pyramid);
  const cursor = followCursor(find(".readout"), sky, pyramid.unit, report);
  const zooms = {
    in: () => (sky.magnification *= 2),
    out: () => (sky.magnification /= 2),
    fit: () => sky.viewer.viewport.goHome(),
    actual: () => (sky.magnification = 1),
  };
  find(".zoom").addEventListener("click", ({ target }) => zooms[target.name]?.());
  const opened = show("peaks");
  await opened;
}

class Controls {
  #sorted = [];

  constructor(form, sky) {
    Object.assign(this, { fields: form.elements, histogram: form.querySelector("canvas"), sky });
    const options = (choices) => Object.keys(choices).map((name) => h("option", name));
    this.fields.curve.append(...options(CURVES));
    this.fields.colours.append(...options(COLOURS));
    form.addEventListener("submit", (event) => event.preventDefault());
    form.addEventListener("input", ({ target }) => {
      if (target.type === "number") this.fields.follow.checked = false;
      if (this.#sorted.length && target.name !== "keep") this.#apply();
    });
  }

  async follow(isStillAtRest) {
    this.fit(await this.sky.visibleCells());
    this.sky.element.ariaBusy = `${!isStillAtRest()}`;
  }

  fit(rows) {
    this.#sorted = sample(rows);
    this.#apply();
  }

  #apply() {
    const { low, high, follow, curve, colours, keep } = this.fields;
    if (follow.checked && this.#sorted.length) {
      const limits = fittedLimits(this.#sorted, keep.value);
      [low.value, high.value] = [digits(limits.low), digits(limits.high)];
    }
    const wish = { low: +low.value, high: +high.value, curve: curve.value, colours: colours.value };
    if (JSON.stringify(wish) !== this.applied) this.sky.restretch(new Stretch(wish));
    this.applied = JSON.stringify(wish);
    drawHistogram(this.histogram, this.#sorted, this.sky.stretch);
  }
}

/**
 * The value is always the pixel's own, even when the screen shows the peak of many.
 * Call `follow` when the sky has moved under the pointer, and `readAgain` when the image has changed.
 */
function followCursor(readout, sky, unit, report) {
  const [ra, dec, place, value] = readout.querySelectorAll("dd");
  let latest, pointer;
  const read = (pixel) => {
    if (!pixel) return;
    latest = pixel;
    const [position, { geometry }] = [skyPosition(sky.pyramid, ...pixel), sky.pyramid];
    ra.textContent = rightAscension(position[0], geometry.pixel);
    dec.textContent = declination(position[1], geometry.pixel);
    place.textContent = inImage(geometry, pixel).join(", ");
    value.textContent = "…";
    const fetchValue = async () => {
      const found = await sky.pyramid.value(...pixel, sky.keep, sky.signal);
      if (pixel === latest) value.textContent = si(found, unit, 5);
    };
    setTimeout(() => pixel === latest && fetchValue().catch(report), DWELL);
  };
  const follow = () => {
    const pixel = pointer && sky.pixelAt(pointer);
    if (pointer && !pixel) {
      latest = null;
      for (const field of [ra, dec, place, value]) field.textContent = "–";
    }
    if (`${pixel}` !== `${latest}`) read(pixel);
  };
  const point = (event) => {
    pointer = event;
    follow();
  };
  for (const name of ["pointermove", "pointerdown"]) sky.element.addEventListener(name, point);
  sky.element.addEventListener("pointerleave", () => (pointer = null));
  return { follow, readAgain: () => read(latest && [...latest]) };
}

function drawScaleBar(line, radiansPerPixel) {
  const perPixel = 3600 * degrees(radiansPerPixel);
  const fitting = ROUND_ARCSECONDS.findLast((length) => length <= LONGEST_BAR * perPixel);
  const pixels = fitting ? fitting / perPixel : LONGEST_BAR;
  line.style.width = `${pixels}px`;
  line.firstChild.textContent = angle(pixels * radiansPerPixel * (1 + 1e-9));
}

function describe(list, pyramid) {
  const { beam, geometry, pointing } = pyramid;
  const [ra, dec] = skyPosition(pyramid, geometry.size / 2, geometry.size / 2);
  const { width, height } = imageWindow(geometry);
  const sides = geometry.shape ? [width, height] : [width];
  const size = sides.map((side) => side.toLocaleString("en")).join(" × ");
  const field = sides.map((side) => angle(2 * Math.asin((side * geometry.pixel) / 2)));
  update(
    list,
    facts([
      ["Size", geometry.shape ? size : `${size}²`],
      ["Pixel", angle(geometry.pixel)],
      ...(beam ? [["Beam", `${angle(beam.major)} × ${angle(beam.minor)}`]] : []),
      ["Field", field.join(" × ")],
      ["Frequency", si(pointing.frequency, "Hz", 4)],
      ["Bandwidth", si(pointing.bandwidth, "Hz")],
      ["Centre RA", rightAscension(ra, geometry.pixel)],
      ["Centre Dec", declination(dec, geometry.pixel)],
    ]),
  );
}
