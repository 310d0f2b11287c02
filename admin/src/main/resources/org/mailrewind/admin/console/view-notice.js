// The sender and text of the email that tells a user what an undo changed.

/** @import { NoticePreview, NoticeSettings, ViewContext } from "./types.js" */
import { getJson, postJson } from "./api.js";
import {
  createLoader,
  createTextInput,
  renderActionButton,
  renderCard,
  renderField,
  renderForm,
  renderLinkButton,
  renderNotice,
  renderPageHeader,
} from "./components.js";
import { button, details, div, p, pre, setContents, summary, textarea } from "./dom.js";

/** @type {Map<string | null, string[]>} by scope, the values of a form with unsaved edits */
const unsavedValuesByScope = new Map();

/** @param {Record<string, string>} query */
export async function renderNoticePreview(query) {
  /** @type {NoticePreview} */
  const { from, to, subject, text } = await getJson("/notice/preview", query);
  return pre({ class: "email-preview", tabindex: 0 }, `From: ${from}\nTo: ${to}\nSubject: ${subject}\n\n${text}`);
}

/** @param {NoticeSettings} settings */
function renderScopeChoice({ wordings }) {
  const domain = createTextInput({
    name: "domain",
    required: true,
    "aria-label": "Domain",
    placeholder: "example.org",
  });
  const openDomain = () =>
    (location.hash = `notice?${new URLSearchParams({ domain: domain.value.trim().replace(/\.$/, "") })}`);
  return div(
    "row",
    wordings.map(({ scope, name }) =>
      name === null
        ? renderLinkButton("#notice", "Cluster", "small")
        : renderLinkButton(`#notice?${new URLSearchParams({ [scope]: name })}`, name, "small"),
    ),
    renderForm("row", openDomain, domain, button("button small", "Add domain")),
  );
}

/**
 * @param {NoticeSettings} settings
 * @param {{domain: string, undo: string}} scope
 * @param {boolean} readOnly
 * @param {() => Promise<void>} onSaved
 */
function renderWordingForm(settings, scope, readOnly, onSaved) {
  // The URL parser gives a domain in the lower-case ASCII form that the API lists.
  const name = scope.undo || (scope.domain ? new URL(`http://${scope.domain}`).hostname : null);
  const wording = settings.wordings.find((candidate) => candidate.name === name);
  const sender = createTextInput({ name: "sender", value: wording?.sender ?? "" });
  const subject = createTextInput({ name: "subject", value: wording?.subject ?? "" });
  const text = textarea({ name: "text", rows: 8 }, wording?.text);
  const phrases = Object.entries(settings.default_phrases).map(([phrase, placeholder]) =>
    textarea({ name: phrase, rows: 1, placeholder }, wording?.phrases[phrase]),
  );
  const options = { readOnly, variant: "primary", errorOutput: div("stack") };
  const controls = [sender, subject, text, ...phrases];
  const unsavedValues = unsavedValuesByScope.get(name);
  controls.forEach((control, index) => {
    control.value = unsavedValues?.[index] ?? control.value;
    control.addEventListener("input", () =>
      unsavedValuesByScope.set(
        name,
        controls.map(({ value }) => value),
      ),
    );
  });

  async function saveWording() {
    const query = Object.entries({ ...scope, replace: "true" }).filter(([, value]) => value !== "");
    await postJson(`/notice?${new URLSearchParams(query)}`, {
      sender: sender.value.trim() || null,
      subject: subject.value.trim() || null,
      text: text.value.trim() || null,
      phrases: Object.fromEntries(phrases.map((phrase) => [phrase.name, phrase.value.trim() || null])),
    });
    unsavedValuesByScope.delete(name);
    await onSaved();
  }
  return renderCard(
    `Wording for ${name ?? "the cluster"}`,
    renderActionButton("Save", options, saveWording),
    options.errorOutput,
    unsavedValues && renderNotice("warning", "The form has your earlier edits, which are not saved."),
    renderField("Sender", sender, "Such as Help desk <help@example.org>"),
    renderField("Subject", subject),
    renderField("Text", text),
    details(
      {},
      summary({}, "Translate the fixed phrases"),
      div(
        "stack",
        phrases.map((phrase) => renderField(phrase.name, phrase)),
      ),
    ),
    p("muted small", "An undo's wording takes precedence over a domain's, and that over the cluster's."),
  );
}

/** @param {ViewContext} context */
export function renderNoticeView({ parameters, readOnly }) {
  const scope = { domain: parameters.get("domain") ?? "", undo: parameters.get("undo") ?? "" };
  const loader = createLoader();
  const confirmation = div("stack");
  loader.element.addEventListener("input", () => setContents(confirmation));

  async function showSaved() {
    await reload();
    setContents(confirmation, renderNotice("success", "The wording is saved."));
  }

  /** @returns {Promise<void>} */
  function reload() {
    return loader.load(async () => {
      /** @type {NoticeSettings} */
      const settings = await getJson("/notice");
      const preview = await renderNoticePreview({ domain: scope.domain });
      const undo = settings.wordings.find((wording) => wording.scope === "undo" && wording.name !== scope.undo);
      const title = undo ? `As saved, with the wording of undo ${undo.name} on top` : "As saved";
      return [
        renderScopeChoice(settings),
        div("columns", renderWordingForm(settings, scope, readOnly, showSaved), renderCard(title, null, preview)),
      ];
    });
  }
  void reload();
  return [
    renderPageHeader("Notice", "The email that tells each user what an undo changed."),
    confirmation,
    loader.element,
  ];
}
