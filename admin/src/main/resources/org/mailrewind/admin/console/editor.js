// A Sieve editor: a transparent textarea over a highlighted copy of its text. The cluster's compiler checks the script.

import { ApiError, postJson } from "./api.js";
import { formatError, renderNotice } from "./components.js";
import { button, div, pre, setContents, span, textarea } from "./dom.js";

const CHECK_DELAY_MS = 400;
const MAX_HIGHLIGHTED_LENGTH = 100_000;
const TOKEN_PATTERN =
  /(?<comment>#.*|\/\*[^]*?(?:\*\/|$))|(?<string>"(?:[^"\\]|\\[^])*"?)|(?<tag>:\w+)|(?<keyword>\b(?:require|if|elsif|else|stop|keep|discard|fileinto|addflag|setflag|removeflag)\b)|\w+|[^]/g;

/** @param {string} source */
function highlightSource(source) {
  if (source.length > MAX_HIGHLIGHTED_LENGTH) {
    return source;
  }
  return [...source.matchAll(TOKEN_PATTERN)].map((match) => {
    const kind = Object.entries(match.groups ?? {}).find(([, text]) => text !== undefined)?.[0];
    return kind ? span(`token-${kind}`, match[0]) : match[0];
  });
}

export class ScriptEditor {
  #input = textarea({
    name: "filter",
    "aria-label": "Repaired filter",
    wrap: "off",
    spellcheck: "false",
    autocapitalize: "off",
  });
  #highlight = pre({ "aria-hidden": "true" });
  #gutter = div({ class: "gutter", "aria-hidden": "true" });
  #status = div("editor-status");
  element = div("stack", div("editor", this.#gutter, div("editor-text", this.#highlight, this.#input)), this.#status);
  #onChange;
  #checkTimer = 0;

  /**
   * @param {string} initialSource
   * @param {(source: string) => void} onChange not called for `initialSource`
   */
  constructor(initialSource, onChange) {
    this.#input.value = initialSource;
    this.#showSource();
    this.#onChange = onChange;
    this.#input.addEventListener("input", () => this.#handleChange());
  }

  /** @param {string} source */
  setSource(source) {
    this.#input.value = source;
    this.#input.dispatchEvent(new Event("input", { bubbles: true }));
  }

  #handleChange() {
    this.#showSource();
    this.#onChange(this.#input.value);
  }

  #showSource() {
    const source = this.#input.value;
    setContents(this.#highlight, highlightSource(source), "\n");
    setContents(
      this.#gutter,
      source.split("\n").map((_, index) => div({}, String(index + 1))),
    );
    this.#status.ariaBusy = "true";
    clearTimeout(this.#checkTimer);
    this.#checkTimer = setTimeout(() => this.#checkSource(source), CHECK_DELAY_MS);
  }

  /** @param {string} source */
  async #checkSource(source) {
    const error = await postJson("/filters/check", { source }).then(
      () => null,
      (/** @type {unknown} */ failure) => failure,
    );
    if (source !== this.#input.value) {
      return;
    }
    this.#status.ariaBusy = null;
    this.#input.ariaInvalid = String(error !== null);
    if (error instanceof ApiError && error.line !== undefined) {
      const { line, column = 1 } = error;
      this.#gutter.children[line - 1]?.classList.add("invalid");
      const jumpButton = button(
        { type: "button", class: "button small", onclick: () => this.#moveCaret(line, column) },
        `Go to ${line}:${column}`,
      );
      setContents(this.#status, renderNotice("danger", span({}, error.message), jumpButton));
    } else {
      setContents(
        this.#status,
        error ? renderNotice("warning", formatError(error)) : renderNotice("success", "The script is valid."),
      );
    }
  }

  /**
   * @param {number} line counted from 1
   * @param {number} column counted from 1
   */
  #moveCaret(line, column) {
    const precedingLines = this.#input.value.split("\n").slice(0, line - 1);
    const offset = precedingLines.reduce((length, text) => length + text.length + 1, column - 1);
    this.#input.setSelectionRange(offset, offset + 1);
    this.#input.focus({ preventScroll: true });
    this.#gutter.children[line - 1]?.scrollIntoView({ block: "nearest" });
  }
}
