// The whole cluster: its queue, what has ended, its observations and its nodes.

import { get, refresh } from "./api.js";
import { badge, bar, card, figure, h, table, update } from "./dom.js";
import { count, digits, duration, moment, si } from "./format.js";
import { declination, rightAscension } from "./format.js";
import { actions, holdUp, progress, rate, saved, state, timeLeft } from "./status.js";

const ROWS = 30;
const NEARLY_FULL = 0.9;

const sum = (items, part) => items.reduce((total, item) => total + part(item), 0);

/** A list that the service gives a page at a time, and the reader's place in it. */
class Pages {
  #cursors = []; // that led to this page
  #next = null;
  #back = h("button", "Previous");
  #on = h("button", "Next");
  buttons = h("p.products", this.#back, this.#on);

  constructor(path, query = {}) {
    Object.assign(this, { path, query: { ...query, limit: ROWS } });
    this.#back.addEventListener("click", () => this.#turn(this.#cursors.slice(0, -1)));
    this.#on.addEventListener("click", () => this.#turn([...this.#cursors, this.#next]));
  }

  #turn(cursors) {
    this.#cursors = cursors;
    this.#back.disabled = this.#on.disabled = true;
    refresh();
  }

  rewind() {
    this.#turn([]);
  }

  async read(filter, signal) {
    const cursors = this.#cursors;
    const after = cursors.length ? { after: cursors.at(-1) } : {};
    const query = new URLSearchParams({ ...this.query, ...filter, ...after });
    const page = await get(`pages/${this.path}?${query}`, signal);
    if (cursors !== this.#cursors) return this.read(filter, signal);
    this.#next = page.next;
    [this.#back.disabled, this.#on.disabled] = [!cursors.length, !page.next];
    this.buttons.hidden = !cursors.length && !page.next;
    return page;
  }
}

export function showOverview({ main, signal, repeat, user }) {
  const lists = [
    new Pages("runs", { state: "active" }),
    new Pages("runs", { state: "ended" }),
    new Pages("observations"),
  ];
  const [top, machines, ...tables] = Array.from({ length: 5 }, () => h("div"));
  const cards = ["Queue", "Ended", "Observations"].map((title, place) =>
    card(title, tables[place], lists[place].buttons),
  );
  const mine = h("input", { type: "checkbox" });
  mine.addEventListener("change", () => lists.forEach((list) => list.rewind()));
  const parts = [top, h("label.quiet", mine, " Only mine"), cards, card("Nodes", machines)];
  repeat(2, async () => {
    const filter = mine.checked ? { owner: user.name } : {};
    const [nodes, atWork, active, ended, { observations }] = await Promise.all([
      get("nodes?silent=true", signal),
      get("pages/runs?state=running&limit=200", signal),
      ...lists.map((list) => list.read(filter, signal)),
    ]);
    const idle = h("p.quiet", "Nothing is waiting or running.");
    update(top, summary(atWork, nodes));
    update(tables[0], active.runs.length ? queue(active.runs, user) : idle);
    update(tables[1], history(ended.runs, user));
    update(tables[2], stored(observations));
    update(machines, h("div.nodes", nodes.map(node)));
    [cards[1].hidden, cards[2].hidden] = [!ended.runs.length, !observations.length];
    update(main, parts);
  });
}

function summary({ runs, totals }, nodes) {
  const alive = nodes.filter((each) => each.alive);
  const running = runs.filter((run) => !run.waiting);
  const waiting = totals.running + totals.queued + totals.paused - running.length;
  const perSecond = sum(running, (run) => run.live?.rate ?? 0);
  const held = sum(alive, (each) => each.facet_resident);
  return h(
    "div.figures",
    figure("Streaming", si(perSecond, "vis/s"), si(8 * perSecond, "B/s")),
    figure("Runs", `${running.length} running`, `${waiting} waiting`),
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
      timeLeft(run),
      h("span.quiet.sentence", holdUp(run)),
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
  const row = ({ name, owner, state, streamed, pointing, accepted, created }) => [
    [h("b", name), h("small", [pointing.field, pointing.telescope].filter(Boolean).join(" · "))],
    owner,
    state === "open" ? badge("arriving", "running") : badge(streamed ? "generated" : "stored"),
    state === "open" ? "–" : si(accepted.visibilities, "vis"),
    `${si(pointing.frequency, "Hz")}, ${si(pointing.bandwidth, "Hz")} wide`,
    `${rightAscension(pointing.right_ascension)} ${declination(pointing.declination)}`,
    h("span.quiet", created && moment(created)),
  ];
  const headings = ["Name", "Owner", "State", "Data", "Band", "Centre", "Added"];
  return table(headings, observations.map(row));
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
