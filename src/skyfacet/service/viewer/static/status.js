// What both the queue and a run's own page say about a run.

import { badge, bar, h } from "./dom.js";
import { duration, percent, si } from "./format.js";

const WINDOW = 60; // seconds of history from which the time left is judged
const SHORTEST = 15; // with less, it is judged from the whole run so far

const histories = new Map();

export const isActive = (run) => run.state === "queued" || run.state === "running";
export const streamed = (run) => Math.max(run.live?.streamed ?? 0, run.progress ?? 0);
export const state = (run) => badge(run.paused && isActive(run) ? "paused" : run.state);
export const progress = (run) => bar(run.progress ?? 0, streamed(run));

export const saved = (run) => (run.progress === null ? "redoing" : percent(run.progress));

export function rate(run) {
  const perSecond = run.live?.rate ?? run.visibilities_per_second;
  return perSecond ? si(perSecond, "vis/s") : "–";
}

/** From how fast the streamed share has lately grown. Units differ too much to count them. */
export function timeLeft({ id, live, started, state }) {
  if (state !== "running" || !live?.streamed) return null;
  const isUseful = (old) => old.updated > live.updated - WINDOW && old.streamed <= live.streamed;
  const history = [...(histories.get(id) ?? []).filter(isUseful), live];
  histories.set(id, history);
  const [first] = history;
  const since = live.updated - first.updated < SHORTEST ? { streamed: 0, updated: started } : first;
  const pace = (live.streamed - since.streamed) / (live.updated - since.updated);
  return pace > 0 ? duration((1 - live.streamed) / pace) : null;
}

export function holdUp(run) {
  if (run.paused) return "its owner";
  return run.live?.waiting_for || (run.place ? `its turn, number ${run.place}` : "its turn");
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
