// Requests to the service. The token stays in this browser, and goes only in a header.

const TOKEN = "skyfacet-token";
const BEING_MADE = 202;

let given = null; // what the user gave, which is never stored

export const token = () => given ?? localStorage.getItem(TOKEN);

/** Takes a token or the link that has one, with any quotes or spaces that copying has added. */
export function signIn(text) {
  const bare = text.replace(/^[\s\p{Quotation_Mark}`<]+|[\s\p{Quotation_Mark}`>]+$/gu, "");
  given = tokenIn(bare.split("#")[1]) ?? bare;
}

export const tokenIn = (fragment) => new URLSearchParams(fragment).get("token");

export function signOut() {
  given = null;
  localStorage.removeItem(TOKEN);
}

/** Exchanges the token for one that is worthless to whoever has this port after the cluster. */
export async function staySignedIn(signal) {
  const kept = token().startsWith("page:") ? token() : (await get("page-token", signal)).token;
  localStorage.setItem(TOKEN, kept);
  given = null;
}

export class Refusal extends Error {
  constructor(message, status) {
    super(message);
    this.status = status;
  }
}

export const mayPass = (error) => error.status === 429 || error.status === 503;

export const sleep = (seconds) => new Promise((resolve) => setTimeout(resolve, 1000 * seconds));

async function request(path, options, moreHeaders = {}) {
  if (/[^ -~]/.test(token())) throw new Refusal("No token has such characters.", 401);
  const headers = { Authorization: `Bearer ${token()}`, ...moreHeaders };
  // With its cache in use, a browser makes like requests wait for one another.
  const answer = await fetch(path, { headers, cache: "no-store", ...options }).catch((error) => {
    throw error instanceof TypeError ? new Refusal("This node does not answer.", 503) : error;
  });
  if (answer.ok) return answer;
  const problem = await answer.json().catch(() => ({ message: answer.statusText }));
  throw new Refusal(problem.message, answer.status);
}

export const get = async (path, signal) => (await request(path, { signal })).json();

/** Sends a command with a fence, so that it cannot take effect after a later one. */
export async function post(path) {
  const fence = await request(`fences?path=${encodeURIComponent(`/${path}`)}`, { method: "POST" });
  return request(path, { method: "POST" }, { "Skyfacet-Fence": await fence.text() });
}

/** A tile's bytes. Waits while the service makes it, or is busy or away. */
export async function getBytes(path, signal, onShare = () => {}) {
  for (;;) {
    try {
      const answer = await request(path, { signal });
      if (answer.status !== BEING_MADE) return await answer.arrayBuffer();
      onShare((await answer.json()).share);
    } catch (error) {
      if (!mayPass(error)) throw error;
      await sleep(1);
    }
  }
}

let wake = () => {};
const alarm = () => new Promise((resolve) => (wake = resolve));

/** Has the view that is polling ask again at once. */
export const refresh = () => wake();

/** Calls `step` again and again until `signal` aborts, resting while the tab is hidden. */
export async function poll(step, seconds, signal, onOutcome) {
  while (!signal.aborted) {
    const woken = alarm();
    if (!document.hidden) await step().then(() => onOutcome(null), onOutcome);
    await Promise.race([sleep(seconds), woken]);
  }
}
