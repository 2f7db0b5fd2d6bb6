// What both the queue and a run's own page say about a run.

import { badge, bar, h } from "./dom.js";
import { count, duration, percent, si } from "./format.js";

const TONES = { good: "complete", doubtful: "doubt", poor: "failed" };
const WAITS = { paused: ["paused"], pausing: ["pausing", "paused"] };

export const isActive = (run) => run.state === "queued" || run.state === "running";
export const streamed = (run) => Math.max(run.live?.streamed ?? 0, run.progress ?? 0);
export const progress = (run) => bar(run.progress ?? 0, streamed(run));

export const saved = (run) => (run.progress === null ? "redoing" : percent(run.progress));

export function rate(run) {
  const perSecond = run.live?.rate ?? run.visibilities_per_second;
  return perSecond ? si(perSecond, "vis/s") : "–";
}

export const timeLeft = (run) => (run.seconds_left === null ? "–" : duration(run.seconds_left));

/** Why a run waits, or else what limits its pass. */
export const holdUp = (run) => run.waiting?.reason ?? run.live?.waiting_for;

/** Those with a measured residual. Cleaning alone is only a yardstick if the gains were kept. */
export function measuredCycles(run) {
  const isYardstick = ({ name }) => Boolean(run.chief_gains) && name === "uncalibrated";
  const place = (cycle) => (cycle.name === "dirty" ? 0 : isYardstick(cycle) ? 1 : 2);
  return run.cycles.filter((cycle) => cycle.rms).toSorted((a, b) => place(a) - place(b));
}

/** The rms of a complete run's last residual over the thermal noise, if that is known. */
export const endRatio = (run) =>
  run.state === "complete" && measuredCycles(run).at(-1)?.thermal_ratio;

export function state(run) {
  if (isActive(run) && run.waiting) return badge(...(WAITS[run.waiting.code] ?? ["waiting"]));
  if (run.quality) return badge(`complete, ${run.quality.verdict}`, TONES[run.quality.verdict]);
  if (run.state !== "complete" || !run.warnings.length) return badge(run.state);
  return badge(`complete, ${count(run.warnings.length, "warning")}`, "doubt");
}

/** Only those that the service would allow. */
export function actions(run, user) {
  const allowed = isActive(run) && (user.admin || user.name === run.owner);
  const button = (action) => h("button", { "data-action": action, "data-run": run.id }, action);
  const hasImage = run.products.includes("image") || run.planes?.products.length;
  const main = hasImage ? "image" : run.products.at(-1);
  return h(
    "div.actions",
    allowed && [run.paused ? "resume" : "pause", "cancel"].map(button),
    run.state === "complete" && main && h("a.button", { href: `#/runs/${run.id}/${main}` }, "view"),
  );
}
