// Signing in, and choosing the view from the address: #/, #/runs/ID or #/runs/ID/PRODUCT.

import { Refusal, get, poll, post, signIn, signOut, staySignedIn, token } from "./api.js";
import { h, template, update } from "./dom.js";
import { download } from "./downloads.js";
import { showOverview } from "./overview.js";
import { showRun } from "./run.js";
import { showViewer } from "./viewer.js";

const REFUSAL_SHOWN = 6000; // ms
const main = document.querySelector("main");
const [trail, trouble, who, leave] = ["trail", "trouble", "user", "sign-out"].map((id) =>
  document.getElementById(id),
);

let view = new AbortController();
let shownUntil = 0;

/** Shows what went wrong, or with null that all is well again. */
function report(error) {
  if (error?.name === "AbortError" || (!error && Date.now() < shownUntil)) return;
  if (error && !(error instanceof Refusal)) console.error(error);
  if (error?.status === 401) {
    signOut();
    route();
    trouble.textContent = "That token is wrong, or has been revoked. After a restart, sign in again.";
  } else {
    trouble.textContent = error?.message ?? "";
  }
  trouble.hidden = !error;
}

/** What the user's own click has met with stays up for a while, although polling succeeds. */
function reportRefusal(error) {
  shownUntil = Date.now() + REFUSAL_SHOWN;
  report(error);
}

/** A fragment never leaves the browser. It is taken out of the address and the history at once. */
function takeTokenFromLink() {
  const given = new URLSearchParams(location.hash.slice(1)).get("token");
  if (!given) return;
  signIn(given);
  history.replaceState(null, "", "#/");
}

function showSignIn() {
  main.append(template("sign-in"));
  main.querySelector("form").addEventListener("submit", (event) => {
    event.preventDefault();
    signIn(event.target.elements.token.value);
    route();
  });
}

function showTrail(id, product) {
  update(trail, id && h("a", { href: `#/runs/${id}` }, id), product && h("span", product));
}

function route() {
  takeTokenFromLink();
  view.abort();
  view = new AbortController();
  const [, id, product] = location.hash.match(/^#\/runs\/([\w-]+)(?:\/([\w:-]+))?$/) ?? [];
  main.replaceChildren();
  trouble.hidden = true;
  leave.hidden = !token();
  showTrail(id, product);
  who.textContent = "";
  if (token()) show(view.signal, id, product).catch(report);
  else showSignIn();
}

async function show(signal, id, product) {
  await staySignedIn(signal);
  const user = await get("whoami", signal);
  const repeat = (seconds, step) => poll(step, seconds, signal, report);
  const nowShowing = (name) => {
    if (signal.aborted) return;
    history.replaceState(null, "", `#/runs/${id}/${name}`);
    showTrail(id, name);
  };
  const frame = { main, signal, report, repeat, user, nowShowing };
  who.textContent = user.name;
  if (product) await showViewer(frame, id, product);
  else if (id) showRun(frame, id);
  else showOverview(frame);
}

main.addEventListener("click", ({ target }) => {
  const { action, run, download: product } = target.dataset;
  if (product) download(run, product).catch(reportRefusal);
  if (!action || (action === "cancel" && !confirm(`Cancel run ${run}? Its work will be lost.`)))
    return;
  post(`runs/${run}/${action}`).catch(reportRefusal);
});
leave.addEventListener("click", () => {
  signOut();
  route();
});
addEventListener("hashchange", route);
route();
