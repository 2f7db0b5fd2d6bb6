// Numbers as people write them.

const PREFIXES = ["p", "n", "µ", "m", "", "k", "M", "G", "T", "P"];
const ONE = PREFIXES.indexOf("");

export const digits = (number, figures = 3) => `${Number(number.toPrecision(figures))}`;

export function si(number, unit, figures = 3) {
  const steps = number ? Math.floor(Math.log10(Math.abs(number)) / 3) : 0;
  const place = Math.min(Math.max(ONE + steps, 0), PREFIXES.length - 1);
  return `${digits(number / 1000 ** (place - ONE), figures)} ${PREFIXES[place]}${unit}`;
}

export const count = (number, thing) =>
  `${number.toLocaleString("en")} ${thing}${number === 1 ? "" : "s"}`;

/** Rounded down, so that it never overstates. */
export const percent = (share) => `${Math.floor(100 * share)}%`;

export function duration(seconds) {
  if (seconds < 10) return `${Math.max(seconds, 0).toFixed(1)} s`;
  if (seconds < 90) return `${Math.round(seconds)} s`;
  const minutes = Math.round(seconds / 60);
  return minutes < 90 ? `${minutes} min` : `${Math.floor(minutes / 60)} h ${minutes % 60} min`;
}

const MOMENT = { day: "numeric", month: "short", hour: "2-digit", minute: "2-digit" };
export const moment = (time) => new Date(1000 * time).toLocaleString("en-GB", MOMENT);

const MJD_OF_1970 = 40587;

/** From seconds since MJD 0. */
export function utc(seconds) {
  const date = new Date(Math.round(1000 * (seconds - 86400 * MJD_OF_1970)));
  return date.toISOString().replace("T", " ").replace(/(\.000)?Z/, " UTC");
}

export const degrees = (radians) => (radians * 180) / Math.PI;

export function angle(radians) {
  const whole = degrees(radians);
  if (whole >= 1) return `${digits(whole)}°`;
  return whole >= 1 / 60 ? `${digits(whole * 60)}′` : `${digits(whole * 3600)}″`;
}

/** Rounds first, so that 59.9999 seconds carry into the minutes. */
function sexagesimal(value, places, period = Infinity) {
  const scale = 10 ** places;
  const ticks = Math.round(value * 3600 * scale) % (period * 3600 * scale);
  const minutes = Math.floor(ticks / (60 * scale));
  const seconds = ((ticks % (60 * scale)) / scale).toFixed(places).padStart(places + 3, "0");
  const leading = [Math.floor(minutes / 60), minutes % 60];
  return [...leading.map((part) => `${part}`.padStart(2, "0")), seconds].join(":");
}

/** The decimals of an arcsecond that resolve a tenth of a pixel, whose size is in radians. */
const decimals = (pixel) => Math.max(2, Math.ceil(1 - Math.log10(3600 * degrees(pixel))));

export const rightAscension = (radians, pixel = 1) =>
  sexagesimal(degrees(radians < 0 ? radians + 2 * Math.PI : radians) / 15, decimals(pixel) + 1, 24);
export const declination = (radians, pixel = 1) =>
  (radians < 0 ? "-" : "+") + sexagesimal(Math.abs(degrees(radians)), decimals(pixel));
