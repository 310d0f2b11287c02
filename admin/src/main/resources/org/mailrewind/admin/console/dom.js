// Element factories. A string child always becomes a text node: nothing in the console parses markup, and the
// Content-Security-Policy (Trusted Types) makes the browser refuse any attempt.

/** @typedef {Node | string | false | null | undefined} Leaf */
/** @typedef {Leaf | Leaf[] | (Leaf | Leaf[])[]} Content */
/** @typedef {Record<string, string | number | boolean | undefined | (() => unknown)>} Attributes */

/**
 * @param {Content[]} contents
 * @returns {(Node | string)[]}
 */
function flattenContents(contents) {
  return contents.flat(2).filter((leaf) => typeof leaf === "string" || leaf instanceof Node);
}

/**
 * A function under the name `onEVENT` becomes a listener. `false` and `undefined` omit the attribute.
 *
 * @template {Element} T
 * @param {T} element
 * @param {Attributes} attributes
 * @param {Content[]} contents
 * @returns {T}
 */
function populateElement(element, attributes, contents) {
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === "function") {
      element.addEventListener(name.slice("on".length), () => value());
    } else if (value !== false && value !== undefined) {
      element.setAttribute(name, value === true ? "" : String(value));
    }
  }
  for (const child of flattenContents(contents)) {
    element.append(child);
  }
  return element;
}

/**
 * Returns a factory whose first argument is either the attributes or the class names.
 *
 * @template {keyof HTMLElementTagNameMap} K
 * @param {K} name
 * @returns {(attributes?: Attributes | string, ...contents: Content[]) => HTMLElementTagNameMap[K]}
 */
function defineTag(name) {
  return (attributes = {}, ...contents) =>
    populateElement(
      document.createElement(name),
      typeof attributes === "string" ? { class: attributes } : attributes,
      contents,
    );
}

/**
 * @template {keyof SVGElementTagNameMap} K
 * @param {K} name
 * @param {Attributes} attributes
 * @param {Content[]} contents
 * @returns {SVGElementTagNameMap[K]}
 */
export function createSvg(name, attributes, ...contents) {
  return populateElement(document.createElementNS("http://www.w3.org/2000/svg", name), attributes, contents);
}

/**
 * @param {Element} element
 * @param {Content[]} contents
 */
export function setContents(element, ...contents) {
  element.replaceChildren();
  populateElement(element, {}, contents);
}

/** @param {Element} control */
function getControlName(control) {
  return control.getAttribute("name") ?? control.ariaLabel ?? (control.closest("label") ?? control).textContent;
}

/**
 * Like {@link setContents}. A keyboard focus in `element` moves to the new control of the same name or, without one, to
 * the page's heading.
 *
 * @param {Element} element
 * @param {Content} content
 */
export function setContentsKeepingFocus(element, content) {
  const focused = element.contains(document.activeElement) ? document.activeElement : null;
  setContents(element, content);
  if (focused) {
    /** @type {NodeListOf<HTMLElement>} */
    const controls = element.querySelectorAll("a, summary, :enabled");
    const successor = [...controls].find(
      (control) => control.tagName === focused.tagName && getControlName(control) === getControlName(focused),
    );
    (successor ?? document.querySelector("h1"))?.focus({ preventScroll: true });
  }
}

/**
 * Returns a container that `update` renders again only when `key` differs, so that polling keeps the keyboard focus,
 * the text selection and the scroll position.
 *
 * @param {Attributes | string} attributes
 * @returns {{element: HTMLElement, update: (key: unknown, render: () => Content) => void}}
 */
export function createRegion(attributes = "stack") {
  const element = div(attributes);
  /** @type {string | null} */
  let renderedKey = null;
  return {
    element,
    update(key, render) {
      const serializedKey = JSON.stringify([key]);
      if (serializedKey !== renderedKey) {
        renderedKey = serializedKey;
        setContentsKeepingFocus(element, render());
      }
    },
  };
}

export const a = defineTag("a");
export const button = defineTag("button");
export const code = defineTag("code");
export const dd = defineTag("dd");
export const details = defineTag("details");
export const dialog = defineTag("dialog");
export const div = defineTag("div");
export const dl = defineTag("dl");
export const dt = defineTag("dt");
export const fieldset = defineTag("fieldset");
export const form = defineTag("form");
export const h1 = defineTag("h1");
export const h2 = defineTag("h2");
export const h3 = defineTag("h3");
export const header = defineTag("header");
export const img = defineTag("img");
export const input = defineTag("input");
export const label = defineTag("label");
export const legend = defineTag("legend");
export const li = defineTag("li");
export const main = defineTag("main");
export const nav = defineTag("nav");
export const option = defineTag("option");
export const p = defineTag("p");
export const pre = defineTag("pre");
export const progress = defineTag("progress");
export const section = defineTag("section");
export const select = defineTag("select");
export const span = defineTag("span");
export const strong = defineTag("strong");
export const summary = defineTag("summary");
export const table = defineTag("table");
export const tbody = defineTag("tbody");
export const td = defineTag("td");
export const textarea = defineTag("textarea");
export const th = defineTag("th");
export const thead = defineTag("thead");
export const tr = defineTag("tr");
export const ul = defineTag("ul");
