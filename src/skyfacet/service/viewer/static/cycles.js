// A run that cleans: what each cycle has cost and reached, in place of its dozens of steps.

import { bar, card, h, table } from "./dom.js";
import { percent, si } from "./format.js";

const whole = (value) => Math.round(value).toLocaleString("en");
const share = (value) => `${(100 * value).toFixed(1)}%`;

const FIGURES = {
  Noise: ["noise", (value) => si(value, "Jy/beam")],
  "Rms / thermal": ["thermal_ratio", (value) => value.toFixed(2)],
  Model: ["model_flux", (value) => si(value, "Jy")],
  Intervals: ["times", whole],
  "Phase rms": ["phase_rms", (value) => `${value.toFixed(1)}°`],
  "Amplitude rms": ["amplitude_rms", share],
  Flagged: ["flagged_fraction", share],
};

export function cycles(run) {
  const view = (product, label) =>
    h("a.button", { href: `#/runs/${run.id}/${product}` }, label ?? `View ${product}`);
  const best = Math.log(Math.max(10, ...run.cycles.map((cycle) => cycle.dynamic_range)));
  const current = run.state === "running" && run.steps.find((step) => step.progress < 1);
  const row = (cycle) => [
    cycle.name,
    `${cycle.passes}`,
    cycle.data_read.toFixed(2),
    cycle.dynamic_range
      ? h("div.measured", bar(Math.log(cycle.dynamic_range) / best), whole(cycle.dynamic_range))
      : "–",
    ...Object.values(FIGURES).map(([key, text]) => (cycle[key] === null ? "–" : text(cycle[key]))),
    cycle.residual && view(cycle.residual, cycle.name === "dirty" ? "Dirty" : "Residual"),
    cycle.diverged && h("span.state.failed", "left out"),
  ];
  const model = run.steps.findLast(
    ({ kind, name, discarded }) => kind === "model" && !discarded && run.products.includes(name),
  );
  const headings = ["Cycle", "Passes", "Data read", "Dynamic range", ...Object.keys(FIGURES), "", ""];
  return card(
    "Cycles",
    table(headings, run.cycles.map(row)),
    h(
      "p.products",
      run.products.includes("image") && view("image"),
      run.products.includes(run.description.psf) && view(run.description.psf, "View psf"),
      model && view(model.name, "View model"),
      current && h("span.quiet", `Now ${current.name}: ${percent(current.progress)} saved`),
    ),
  );
}
