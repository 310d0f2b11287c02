/** @import { Attributes, Content } from "./dom.js" */
import {
  a,
  button,
  dialog,
  div,
  form,
  h1,
  h2,
  header,
  input,
  label,
  p,
  progress,
  section,
  setContents,
  setContentsKeepingFocus,
  span,
  strong,
  table,
  tbody,
  td,
  th,
  thead,
  tr,
} from "./dom.js";

/** @typedef {"neutral" | "info" | "success" | "warning" | "danger"} Tone */

/**
 * @param {string} title
 * @param {string} description
 * @param {Content[]} actions
 */
export function renderPageHeader(title, description, ...actions) {
  return header("page-header", div({}, h1({ tabindex: -1 }, title), p("muted", description)), div("row", ...actions));
}

/**
 * @param {string} title
 * @param {Content} accessory shown opposite the title
 * @param {Content[]} contents
 */
export function renderCard(title, accessory, ...contents) {
  return section(
    { class: "card", "aria-label": title },
    header({}, h2({}, title), div("row", accessory)),
    div("stack", ...contents),
  );
}

/**
 * @param {Tone} tone
 * @param {string} text
 */
export function renderBadge(tone, text) {
  return span(`badge ${tone}`, text);
}

/**
 * @param {Tone} tone
 * @param {Content[]} contents
 */
export function renderNotice(tone, ...contents) {
  return div({ class: `notice ${tone}`, role: tone === "danger" ? "alert" : "status" }, ...contents);
}

/** @param {unknown} error */
export function formatError(error) {
  return error instanceof Error ? error.message : String(error);
}

/**
 * @param {string} title
 * @param {string} description
 * @param {Content} action
 */
export function renderEmptyState(title, description, action = null) {
  return div("empty", strong({}, title), p("muted", description), action);
}

export function renderLoading() {
  return div({ class: "empty muted", role: "status" }, "Loading…");
}

/**
 * @param {string} href
 * @param {string} text
 * @param {string} variant
 */
export function renderLinkButton(href, text, variant = "") {
  return a({ class: `button ${variant}`, href }, text);
}

/** @param {[label: string, value: string, detail?: string][]} statistics */
export function renderStatistics(statistics) {
  return div(
    "statistics",
    statistics.map(([name, value, detail]) =>
      div("statistic", span("muted", name), strong({}, value), span("muted small", detail)),
    ),
  );
}

/**
 * @param {number} done
 * @param {number} total
 * @param {string} name
 */
export function renderProgressBar(done, total, name) {
  return progress({ value: done, max: Math.max(1, total), "aria-label": name });
}

/**
 * A folder name has a border and an absent folder has none, so no name can imitate `absentText`.
 *
 * @param {string | null} folder
 * @param {string} absentText
 */
export function renderFolder(folder, absentText = "discarded") {
  return folder === null ? span("absent", absentText) : span({ class: "folder", title: folder }, folder);
}

/**
 * @param {string[]} folders
 * @param {string} absentText
 */
export function renderFolders(folders, absentText) {
  return span(
    "row",
    (folders.length > 0 ? folders : [null]).map((folder) => renderFolder(folder, absentText)),
  );
}

/** @param {string} subject */
export function renderSubject(subject) {
  return subject === "" ? span("absent", "no subject") : span("user-text", subject);
}

/**
 * @template T
 * @param {T[]} rows
 * @param {[title: string, renderCell: (row: T) => Content, className?: string][]} columns
 */
export function renderTable(rows, columns) {
  return div(
    "table-viewport",
    table(
      {},
      thead(
        {},
        tr(
          {},
          columns.map(([title, , className]) => th({ scope: "col", class: className }, title)),
        ),
      ),
      tbody(
        {},
        rows.map((row) =>
          tr(
            {},
            columns.map(([, renderCell, className]) => td({ class: className }, renderCell(row))),
          ),
        ),
      ),
    ),
  );
}

/**
 * @param {string} title
 * @param {HTMLElement} control
 * @param {string} [hint]
 */
export function renderField(title, control, hint) {
  return label("field", span({}, title), control, hint && span("muted small", hint));
}

/** @param {Attributes} attributes */
export function createTextInput(attributes) {
  return input({ type: "text", autocomplete: "off", spellcheck: "false", ...attributes });
}

/**
 * @param {Content} title
 * @param {boolean} checked
 * @param {(checked: boolean) => void} onChange
 */
export function renderCheckbox(title, checked, onChange) {
  const checkbox = input({ type: "checkbox", checked });
  checkbox.addEventListener("input", () => onChange(checkbox.checked));
  return label("checkbox", checkbox, span({}, title));
}

/**
 * @param {string} className
 * @param {() => unknown} onSubmit
 * @param {Content[]} contents
 */
export function renderForm(className, onSubmit, ...contents) {
  const element = form(className, ...contents);
  element.addEventListener("submit", (event) => {
    event.preventDefault();
    onSubmit();
  });
  return element;
}

/**
 * Returns a button that ignores clicks while `action` runs, and reports a failure in `errorOutput`.
 *
 * @param {string} text
 * @param {{variant?: string, readOnly?: boolean, errorOutput: HTMLElement}} options
 * @param {() => Promise<unknown>} action
 */
export function renderActionButton(text, { variant = "", readOnly = false, errorOutput }, action) {
  const element = button(
    { type: "button", class: `button ${variant}`, disabled: readOnly, title: readOnly && "This token is read-only" },
    text,
  );
  element.addEventListener("click", async () => {
    if (element.ariaDisabled === "true") {
      return;
    }
    // Unlike `disabled`, this keeps the keyboard focus on the button.
    element.ariaDisabled = "true";
    setContents(errorOutput);
    try {
      await action();
    } catch (error) {
      setContents(errorOutput, renderNotice("danger", formatError(error)));
      errorOutput.scrollIntoView({ block: "nearest" });
    } finally {
      element.ariaDisabled = null;
    }
  });
  return element;
}

/**
 * Returns a container for the result of a request. `load` shows the result, or the error with a retry button. It
 * ignores a response that a later `load` has superseded.
 *
 * @param {Content} initialContent
 * @returns {{element: HTMLElement, load: (produce: () => Promise<Content>) => Promise<void>}}
 */
export function createLoader(initialContent = renderLoading()) {
  const element = div("stack", initialContent);
  let loadCount = 0;

  /** @param {() => Promise<Content>} produce */
  async function load(produce) {
    const loadIndex = ++loadCount;
    element.ariaBusy = "true";
    const content = await produce().catch((error) =>
      renderNotice(
        "danger",
        span({}, formatError(error)),
        button({ type: "button", class: "button small", onclick: () => load(produce) }, "Retry"),
      ),
    );
    if (loadIndex === loadCount) {
      element.ariaBusy = null;
      setContentsKeepingFocus(element, content);
    }
  }
  return { element, load };
}

/**
 * Shows a modal dialog whose initial focus is on Cancel.
 *
 * @param {string} title
 * @param {Content} description
 * @param {string} confirmText
 * @param {string} variant
 * @returns {Promise<boolean>}
 */
export function requestConfirmation(title, description, confirmText, variant) {
  const element = dialog(
    { "aria-label": title },
    div(
      "stack",
      h2({}, title),
      description,
      div(
        "row end",
        button({ class: "button", autofocus: true, onclick: () => element.close() }, "Cancel"),
        button({ class: `button ${variant}`, onclick: () => element.close("confirmed") }, confirmText),
      ),
    ),
  );
  document.body.append(element);
  element.showModal();
  return new Promise((resolve) =>
    element.addEventListener("close", () => {
      element.remove();
      resolve(element.returnValue === "confirmed");
    }),
  );
}
