// The SIN projection, as in the FITS files that the service's images are exported to.

/** [RA, Dec] in radians of pixel (x, y), counted from 0 with north up and east to the left. */
export function skyPosition({ geometry, pointing }, x, y) {
  const l = (geometry.size / 2 - x) * geometry.pixel;
  const m = (y - geometry.size / 2) * geometry.pixel;
  const n = Math.sqrt(1 - l * l - m * m);
  const [sin, cos] = [Math.sin(pointing.declination), Math.cos(pointing.declination)];
  const [outwards, north] = [n * cos - m * sin, m * cos + n * sin];
  const ra = pointing.right_ascension + Math.atan2(l, outwards);
  const turn = 2 * Math.PI;
  return [((ra % turn) + turn) % turn, Math.atan2(north, Math.hypot(l, outwards))];
}

/** The part of the stored square that the user's image is, and the square's pixel at its corner. */
export function imageWindow({ size, shape }) {
  const [height, width] = shape ?? [size, size];
  return { x: (size - width) / 2, y: (size - height) / 2, width, height };
}

/** A pixel of the square as the image's files number it, or null if it lies outside the image. */
export function inImage(geometry, pixel) {
  const { x, y, width, height } = imageWindow(geometry);
  const [column, row] = [pixel[0] - x, pixel[1] - y];
  return Math.min(column, row) >= 0 && column < width && row < height ? [column, row] : null;
}
