// Signing in, and choosing the view from the address: #/, #/runs/ID or #/runs/ID/PRODUCT.

import { Refusal, get, mayPass, poll, post, refresh, sleep } from "./api.js";
import { signIn, signOut, staySignedIn, token, tokenIn } from "./api.js";
import { h, rest, template, update } from "./dom.js";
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
  const given = tokenIn(location.hash.slice(1));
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
  trouble.hidden = true;
  enter();
}

function enter() {
  takeTokenFromLink();
  view.abort();
  view = new AbortController();
  const [, id, product] = location.hash.match(/^#\/runs\/([\w-]+)(?:\/([\w:-]+))?$/) ?? [];
  main.replaceChildren();
  leave.hidden = !token();
  showTrail(id, product);
  who.textContent = "";
  const { signal } = view;
  if (token()) show(signal, id, product).catch((error) => tryAgain(error, signal));
  else showSignIn();
}

/** A view that could not be opened while the node was away is opened once it is back. */
async function tryAgain(error, signal) {
  report(error);
  if (!mayPass(error)) return;
  await sleep(1);
  if (!signal.aborted) enter();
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
  report(null);
  if (product) await showViewer(frame, id, product);
  else if (id) showRun(frame, id);
  else showOverview(frame);
}

main.addEventListener("click", ({ target }) => {
  const { action, run, download: product } = target.dataset;
  if (product) download(run, product).catch(reportRefusal);
  if (!action || (action === "cancel" && !confirm(`Cancel run ${run}? Its work will be lost.`)))
    return;
  const answered = post(`runs/${run}/${action}`).then(refresh, reportRefusal);
  rest(target, answered);
});
leave.addEventListener("click", () => {
  signOut();
  route();
});
addEventListener("hashchange", route);
route();
