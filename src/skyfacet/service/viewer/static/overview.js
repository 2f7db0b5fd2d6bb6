// The whole cluster: its queue, what has ended, its observations and its nodes.

import { get } from "./api.js";
import { badge, bar, card, figure, h, table, update } from "./dom.js";
import { count, digits, duration, moment, si } from "./format.js";
import { declination, rightAscension } from "./format.js";
import { actions, holdUp, isActive, progress, rate, saved, state, timeLeft } from "./status.js";

const MAX_ENDED = 30;
const MAX_OBSERVATIONS = 30;
const OBSERVATIONS_EVERY = 5; // refreshes, since the list may be long
const NEARLY_FULL = 0.9;

const sum = (items, part) => items.reduce((total, item) => total + part(item), 0);

export function showOverview({ main, signal, repeat, user }) {
  let [observations, refreshes] = [[], 0];
  repeat(2, async () => {
    if (refreshes++ % OBSERVATIONS_EVERY === 0) observations = await get("observations", signal);
    const [runs, nodes] = await Promise.all([
      get("runs?recent=true", signal),
      get("nodes?silent=true", signal),
    ]);
    const active = await Promise.all(
      runs
        .filter(isActive)
        .map((run) => (run.state === "running" ? get(`runs/${run.id}`, signal) : run)),
    );
    active.sort((a, b) => a.paused - b.paused || (a.place ?? 0) - (b.place ?? 0));
    const ended = runs.filter((run) => !isActive(run)).sort((a, b) => b.finished - a.finished);
    update(
      main,
      summary(active, nodes),
      card(
        "Queue",
        active.length ? queue(active, user) : h("p.quiet", "Nothing is waiting or running."),
      ),
      ended.length && card("Ended", history(ended.slice(0, MAX_ENDED), user)),
      observations.length && card("Observations", stored(observations)),
      card("Nodes", h("div.nodes", nodes.map(node))),
    );
  });
}

function summary(active, nodes) {
  const alive = nodes.filter((each) => each.alive);
  const running = active.filter((run) => run.state === "running");
  const perSecond = sum(running, (run) => run.live?.rate ?? 0);
  const held = sum(alive, (each) => each.facet_resident);
  return h(
    "div.figures",
    figure("Streaming", si(perSecond, "vis/s"), si(8 * perSecond, "B/s")),
    figure("Runs", `${running.length} running`, `${active.length - running.length} waiting`),
    figure(
      "Nodes",
      `${alive.length} of ${nodes.length}`,
      count(
        sum(alive, (each) => each.cores),
        "core",
      ),
    ),
    figure(
      "Facet memory",
      si(held, "B"),
      `of ${si(
        sum(alive, (each) => each.facet_memory),
        "B",
      )}`,
    ),
  );
}

const name = (run) => [
  h("a", { href: `#/runs/${run.id}` }, run.observation),
  h("small", `${run.kind} · ${run.id}`),
];

const queue = (runs, user) =>
  table(
    ["Run", "Owner", "Priority", "State", "Saved", "Rate", "Left", "Waiting for", ""],
    runs.map((run) => [
      name(run),
      run.owner,
      h(run.priority === "normal" ? "span.quiet" : "span", run.priority),
      state(run),
      h("div.measured", progress(run), h("span", saved(run))),
      rate(run),
      timeLeft(run) ?? "–",
      h("span.quiet", holdUp(run)),
      actions(run, user),
    ]),
  );

const history = (runs, user) =>
  table(
    ["Run", "Owner", "State", "Data", "Rate", "Took", "Ended", ""],
    runs.map((run) => [
      name(run),
      run.owner,
      state(run),
      si(run.visibilities, "vis"),
      rate(run),
      duration(run.finished - run.submitted),
      h("span.quiet", moment(run.finished)),
      actions(run, user),
    ]),
  );

function stored(observations) {
  const newest = observations.toSorted((a, b) => b.created - a.created).slice(0, MAX_OBSERVATIONS);
  const others = observations.length - newest.length;
  const row = ({ name, owner, state, streamed, pointing, accepted, created }) => [
    [h("b", name), h("small", [pointing.field, pointing.telescope].filter(Boolean).join(" · "))],
    owner,
    state === "open" ? badge("arriving", "running") : badge(streamed ? "generated" : "stored"),
    state === "open" ? "–" : si(accepted.visibilities, "vis"),
    `${si(pointing.frequency, "Hz")}, ${si(pointing.bandwidth, "Hz")} wide`,
    `${rightAscension(pointing.right_ascension)} ${declination(pointing.declination)}`,
    h("span.quiet", created && moment(created)),
  ];
  return [
    table(["Name", "Owner", "State", "Data", "Band", "Centre", "Added"], newest.map(row)),
    others && h("p.quiet", `And ${count(others, "older one")}: see skyfacet observations.`),
  ];
}

function node(each) {
  const conditions = [
    [!each.alive, "silent", "failed"],
    [!each.reaches_store, "no store", "failed"],
    [each.set_aside, "set aside", "failed"],
    [each.state !== "active", each.state, "paused"],
    [each.cores && each.workers <= each.cores, "workers missing", "paused"],
    [true, "healthy", "complete"],
  ];
  const [, ...condition] = conditions.find(([holds]) => holds);
  const gauge = (label, used, cap) =>
    h(
      used > NEARLY_FULL * cap ? "div.gauge.full" : "div.gauge",
      h("span", label),
      h("span.quiet", `${si(used, "B", 2)} of ${si(cap, "B", 2)}`),
      bar(cap ? Math.min(used / cap, 1) : 0),
    );
  return h(
    each.alive ? "div.node" : "div.node.silent",
    h("h3", each.name, each.leader && h("small", "leader")),
    badge(...condition),
    h("small", `${each.host} · ${count(each.cores, "core")} · load ${digits(each.load, 2)}`),
    gauge("Facets", each.facet_resident, each.facet_memory),
    gauge("Largest gridder", each.gridder_resident, each.gridder_memory),
    gauge("Machine", each.memory - each.memory_available, each.memory),
    each.memory_kills && h("small.warning", `Workers killed for memory: ${each.memory_kills}`),
  );
}
