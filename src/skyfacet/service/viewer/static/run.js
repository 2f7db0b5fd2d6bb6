// One run: how far it is, what holds it back, and what it has made.

import { get } from "./api.js";
import { cycles } from "./cycles.js";
import { bar, card, facts, figure, folded, h, update } from "./dom.js";
import { downloads } from "./downloads.js";
import { angle, count, digits, duration, moment, percent, si } from "./format.js";
import { drawCoverage, facetMap, uvLegend } from "./maps.js";
import { CyclePictures } from "./pictures.js";
import { planeLinks } from "./planes.js";
import { actions, isActive, progress, rate } from "./status.js";
import { endRatio, saved, state, streamed, timeLeft } from "./status.js";

export function showRun({ main, signal, repeat, user }, id) {
  const [top, facets, bottom] = [h("div.stack"), h("div"), h("div.stack")];
  const [results, legend, pictures] = [h("div.stack"), h("p.legend"), new CyclePictures()];
  const coverage = h("canvas.coverage", { width: 880, height: 880 });
  const maps = h(
    "div.maps",
    { hidden: "" },
    card("Facets", facets),
    card("uv coverage", coverage, legend),
  );
  const planes = h("div.stack", { hidden: "" });
  main.append(top, planes, results, pictures.element, maps, bottom);
  let [outline, outlined, samples, ended] = [null, null, null, false];
  repeat(1, async () => {
    if (ended) return;
    const [run, activity] = await Promise.all([
      get(`runs/${id}`, signal),
      get(`runs/${id}/activity`, signal),
    ]);
    update(
      top,
      heading(run, user),
      notices(run),
      figures(run),
      isActive(run) && progress(run),
      run.cycles.length ? cycles(run) : steps(run),
    );
    update(bottom, quality(run), settings(run), statistics(run));
    const hasBegunPlanes = run.steps.some(({ kind, progress }) => kind === "planes" && progress);
    if (planes.hidden && hasBegunPlanes && run.planes?.products.length) {
      const links = await planeLinks(id, signal);
      update(planes, card("Planes", h("p.products", links)));
      planes.hidden = !links.length;
    }
    if (outlined !== activity.step) outline = await get(`runs/${id}/outline`, signal);
    outlined = outline.step;
    if (outlined !== activity.step) return; // the run has just moved on
    const complete = run.state === "complete";
    const done = new Set(activity.footprints_streamed);
    update(facets, facetMap(outline, activity, complete ? 1 : 0));
    update(results, await downloads(run, signal));
    results.hidden = !results.firstChild;
    await pictures.show(run, outline.image.size, signal);
    samples ??= await get(`runs/${id}/coverage`, signal);
    drawCoverage(coverage, samples, outline, (place) => complete || done.has(place), complete);
    update(legend, uvLegend(samples));
    maps.hidden = false;
    ended = !isActive(run);
  });
}

const heading = (run, user) =>
  h(
    "div.heading",
    h("h1", run.observation),
    state(run),
    h(
      "span.quiet",
      `${run.kind} · ${run.owner} · ${run.priority} priority · submitted ${moment(run.submitted)}`,
    ),
    actions(run, user),
  );

const notices = (run) => [
  run.waiting && h("p.notice.waiting", run.waiting.reason),
  run.error && h("p.notice.error", run.error),
  run.quality?.faults.map(({ text, verdict }) =>
    h(verdict === "poor" ? "p.notice.error" : "p.notice", text),
  ),
  run.warnings.map((warning) => h("p.notice", warning)),
  run.lost_progress &&
    h("p.notice", `${percent(run.lost_progress)} was damaged, and is being redone.`),
];

function figures(run) {
  const data = `${si(run.visibilities, "vis")} in ${count(run.chunks, "chunk")}`;
  const timing = isActive(run)
    ? [
        figure("Time left", timeLeft(run), run.started && `started ${moment(run.started)}`),
        !run.waiting && figure("Limited by", run.live?.waiting_for || "–"),
      ]
    : figure("Took", duration(run.finished - run.submitted), `ended ${moment(run.finished)}`);
  return h(
    "div.figures",
    figure("Durably saved", saved(run), `${percent(streamed(run))} streamed`),
    figure("Rate", rate(run), data),
    timing,
    endRatio(run) && figure("Residual", `${endRatio(run).toFixed(2)} × thermal noise`),
  );
}

function steps(run) {
  const step = ({ name, progress }) =>
    h(
      "div.step",
      run.products.includes(name)
        ? h("a.button", { href: `#/runs/${run.id}/${name}` }, `View ${name}`)
        : h("span", name),
      h("span.quiet", percent(progress)),
      bar(progress),
    );
  return run.steps.length > 1 && card("Steps and products", h("div.steps", run.steps.map(step)));
}

const columns = (title, pairs) =>
  pairs.length &&
  folded(
    title,
    h(
      "div.columns",
      pairs.map((pair) => h("dl", facts([pair]))),
    ),
  );

function quality({ quality: found }) {
  const ratio = (value) => value.toFixed(2);
  const formats = {
    noise_over_thermal: ratio,
    peak_over_total: ratio,
    sources: String,
    negative_peaks: String,
    flagged: percent,
    outliers: percent,
    gains_flagged: percent,
  };
  const known = Object.entries(formats).filter(([name]) => (found?.[name] ?? null) !== null);
  const shown = ([name, format]) => [name.replaceAll("_", " "), format(found[name])];
  return columns("The figures behind the verdict", known.map(shown));
}

function settings({ provenance: { settings, version } }) {
  const leaves = (value, path) =>
    value?.constructor === Object
      ? Object.entries(value).flatMap(([key, inner]) => leaves(inner, [...path, key]))
      : [[path.slice(-2).join(" ").replaceAll("_", " "), value]];
  const shown = ([name, value]) => [
    name.replace(/^options /, ""),
    name === "image pixel" ? angle(value) : value,
  ];
  const given = leaves({ ...settings, cycles: settings.cycles?.length, version }, []).filter(
    ([, value]) => `${value ?? ""}`,
  );
  return columns("Settings", given.map(shown));
}

function statistics(run) {
  const shown = ([key, value]) => {
    const [, name, unit] = key.match(/^(.*?)(?:_(seconds|bytes|fraction))?$/);
    const formats = { seconds: duration, bytes: (size) => si(size, "B"), fraction: percent };
    const plain = Number.isInteger(value) ? value.toLocaleString("en") : digits(value);
    return [name.replaceAll("_", " "), formats[unit]?.(value) ?? plain];
  };
  return columns("The service's counters for the last pass", Object.entries(run.statistics).map(shown));
}
