// Building elements. Text is never parsed as HTML, so no name that a user chose can become markup.

const REACTION = 700; // ms: a click that comes sooner was meant for what was there before

/** h("a.run", { href }, "text"): the attributes are optional, and empty children are dropped. */
export function h(selector, ...rest) {
  const [tag, ...classes] = selector.split(".");
  const element = document.createElement(tag);
  const { style = {}, ...attributes } = rest[0]?.constructor === Object ? rest.shift() : {};
  element.classList.add(...classes);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  for (const [name, value] of Object.entries(style)) element.style.setProperty(name, value);
  element.append(...rest.flat(Infinity).filter(Boolean));
  return element;
}

/** Changes only what differs, so that a refresh keeps focus, clicks and transitions. */
export function update(parent, ...children) {
  const wanted = children.flat(Infinity).filter(Boolean);
  wanted.forEach((child, place) => {
    const old = parent.childNodes[place];
    if (!old) parent.append(child);
    else if (old === child) return;
    else if (old.nodeName === child.nodeName && child instanceof Element) imitate(old, child);
    else if (!old.isEqualNode(child)) old.replaceWith(child);
  });
  while (parent.childNodes.length > wanted.length) parent.lastChild.remove();
}

const rests = new WeakMap(); // each button's latest

/** Disables a button until `over` has settled, and for a moment more. */
export async function rest(button, over = null) {
  const own = Symbol();
  rests.set(button, own);
  button.disabled = true;
  await over;
  setTimeout(() => (button.disabled &&= rests.get(button) !== own), REACTION);
}

const meaning = ({ dataset }) => `${dataset.action} ${dataset.run}`;

function imitate(old, model) {
  if (old.dataset.action && meaning(old) !== meaning(model)) rest(old);
  for (const name of old.getAttributeNames()) {
    const isOwnState = name === "open" || name === "disabled";
    if (!model.hasAttribute(name) && !isOwnState) old.removeAttribute(name);
  }
  for (const { name, value } of model.attributes) {
    if (name === "style")
      old.style.cssText = value; // the security policy forbids the attribute
    else if (old.getAttribute(name) !== value) old.setAttribute(name, value);
  }
  update(old, [...model.childNodes]);
}

export const template = (id) => document.getElementById(id).content.cloneNode(true);

export const card = (title, ...content) => h("section.card", h("h2", title), content);

/** A card that stays shut until the reader opens it. */
export const folded = (title, ...content) => h("details.card", h("summary", title), content);

export const badge = (text, tone = text) => h(`span.state.${tone}`, text);

export const figure = (label, value, note) =>
  h("div.figure", h("small", label), h("strong", value), h("span.quiet", note));

export const facts = (pairs) => pairs.map(([name, value]) => [h("dt", name), h("dd", `${value}`)]);

/** A solid share, and behind it a fainter one. */
export const bar = (solid, faint = 0) =>
  h(
    "div.bar",
    { role: "progressbar", "aria-valuenow": Math.floor(100 * solid) },
    h("i.faint", { style: { width: `${100 * faint}%` } }),
    h("i", { style: { width: `${100 * solid}%` } }),
  );

export const table = (headings, rows) =>
  h(
    "table",
    h(
      "thead",
      h(
        "tr",
        headings.map((heading) => h("th", heading)),
      ),
    ),
    h(
      "tbody",
      rows.map((cells) =>
        h(
          "tr",
          cells.map((cell) => h("td", cell)),
        ),
      ),
    ),
  );
