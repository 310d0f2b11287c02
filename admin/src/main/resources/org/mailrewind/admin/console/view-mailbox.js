// One mailbox: its folders, the mail that it has lost with a restore button, and its history.

/** @import { Content } from "./dom.js" */
/** @import { DeletedMail, Operation, Verb, ViewContext } from "./types.js" */
import { ApiError, getJson, postJson } from "./api.js";
import {
  createLoader,
  createTextInput,
  renderActionButton,
  renderBadge,
  renderCard,
  renderEmptyState,
  renderField,
  renderFolder,
  renderForm,
  renderNotice,
  renderPageHeader,
  renderSubject,
  renderTable,
  requestConfirmation,
} from "./components.js";
import { button, div, p, setContents, span } from "./dom.js";
import { addTimeZone, formatCount, formatQuantity, formatTime } from "./format.js";
import { formatOrigin, renderVerbs } from "./verbs.js";

const MAX_VERB_COUNT = 500;
const POLL_WAIT_MS = 5_000;

const CRITERIA = [
  { name: "address", title: "Mailbox", placeholder: "user@example.org" },
  { name: "folder", title: "Deleted from folder", placeholder: "Any" },
  { name: "since", title: "Since", placeholder: "6h, or a time" },
];

/** @typedef {{folder: string, since: string}} MailSelection */
/** @typedef {{folder?: string, since?: string, into?: string}} RestoreRequest */

/**
 * Returns the mailbox that receives the mail of `address`, which may be an alias or have a +tag.
 *
 * @param {string} address
 * @returns {Promise<{address: string, deleted: boolean}>}
 */
async function resolveMailbox(address) {
  /** @type {{alias_of: string | null, deleted: boolean}} */
  let account;
  try {
    account = await getJson(`/mailboxes/${encodeURIComponent(address)}`);
  } catch (error) {
    const untagged = address.replace(/\+[^@]*@/, "@");
    if (untagged === address || !(error instanceof ApiError && error.status === 404)) {
      throw error;
    }
    return resolveMailbox(untagged);
  }
  return account.alias_of === null ? { address, deleted: account.deleted } : resolveMailbox(account.alias_of);
}

/** @param {string} name the whole name wraps, because deleted folders can differ only at its end */
function renderWholeFolder(name) {
  return span("folder whole", name);
}

/** @param {string} path */
async function loadFolders(path) {
  /** @type {{folders?: {name: string, message_count: number, unseen_count: number}[]}} */
  const mailbox = await getJson(path);
  return renderTable(mailbox.folders ?? [], [
    ["Folder", (folder) => renderFolder(folder.name)],
    ["Messages", (folder) => formatCount(folder.message_count), "number"],
    ["Unread", (folder) => formatCount(folder.unseen_count), "number"],
  ]);
}

/**
 * @param {string} path
 * @param {string} since
 */
async function loadHistory(path, since) {
  /** @type {Verb[]} */
  let verbs = [];
  let totalCount = 0;
  /** @type {string | null} */
  let page = "";
  while (page !== null) {
    /** @type {{verbs: Verb[], next_page: string | null}} */
    const response = await getJson(`${path}/history`, { since, page });
    verbs = verbs.concat(response.verbs).slice(-MAX_VERB_COUNT);
    totalCount += response.verbs.length;
    page = response.next_page;
  }
  if (totalCount === 0) {
    return renderEmptyState("No verbs", "Nothing happened in this range, within the retention window.");
  }
  return [
    renderVerbs(verbs.reverse()),
    totalCount > verbs.length &&
      p("muted small", `The latest ${verbs.length} of ${formatQuantity(totalCount, "verb")}.`),
  ];
}

/**
 * Returns the finished operation, or null if the operator does not confirm its dry run.
 *
 * @param {string} path
 * @param {RestoreRequest} request
 */
async function restoreMail(path, request) {
  /** @type {DeletedMail & {mailbox: string, since: string | null, until: string}} */
  const preview = await postJson(`${path}/restores`, { ...request, dry_run: true });
  if (preview.quota_error !== null) {
    throw new Error(preview.quota_error);
  }
  const deletedFolderCount = preview.folders.filter(({ deleted }) => deleted).length;
  const description = p(
    {},
    `This adds ${formatQuantity(preview.message_count, "message")}`,
    request.folder && [" from ", renderWholeFolder(request.folder)],
    " to ",
    request.into ? renderWholeFolder(request.into) : "the folders that they left",
    " in the mailbox ",
    span("user-text", preview.mailbox),
    ". It removes nothing.",
    deletedFolderCount > 0 &&
      (request.into
        ? ` It does not recreate the ${formatQuantity(deletedFolderCount, "deleted folder")}; leave “Restore into” empty for that.`
        : ` It recreates ${formatQuantity(deletedFolderCount, "deleted folder")}.`),
    preview.existing_count > 0 &&
      ` It omits ${formatQuantity(preview.existing_count, "removed email")} that the mailbox still has.`,
  );
  if (!(await requestConfirmation("Restore deleted mail?", description, "Restore", "primary"))) {
    return null;
  }
  /** @type {Operation & {running: boolean, error: string | null}} */
  let operation = await postJson(`${path}/restores`, { ...request, since: preview.since, until: preview.until });
  while (operation.running) {
    operation = await getJson(`/operations/${operation.operation_id}`, { wait_ms: String(POLL_WAIT_MS) });
  }
  if (operation.error !== null) {
    throw new Error(`The restore ${operation.operation_id} has stopped: ${operation.error}`);
  }
  return { ...operation, folderCount: request.into ? 0 : deletedFolderCount };
}

/**
 * @param {DeletedMail} listing
 * @param {MailSelection} selection
 * @param {(text: string, variant: string, folder?: string) => Content} renderRestoreButton
 * @param {HTMLElement} destinationInput
 */
function renderDeletedMail(listing, selection, renderRestoreButton, destinationInput) {
  if (listing.folders.length === 0) {
    return renderEmptyState(
      "Nothing to restore",
      listing.existing_count > 0
        ? `The mailbox still has ${formatQuantity(listing.existing_count, "removed email")}, for example after a move.`
        : selection.folder || selection.since
          ? "No removal matches. A folder needs its whole name in the same letter case, and mail that went through Trash is listed under Trash."
          : "Only mail that was removed within the retention window can return.",
    );
  }
  return [
    renderTable(listing.folders, [
      [
        "Folder",
        (folder) => span("row", renderWholeFolder(folder.name), folder.deleted && renderBadge("warning", "deleted")),
      ],
      ["Messages", (folder) => formatCount(folder.message_count), "number"],
      ["Last removal", (folder) => formatTime(folder.time), "nowrap"],
      ["Client or operation", formatOrigin, "nowrap"],
      ["With subfolders", (folder) => renderRestoreButton("Restore folder", "small", folder.name)],
    ]),
    div("fields", renderField("Restore into", destinationInput), renderRestoreButton("Restore all", "primary")),
    listing.messages.length > 0 &&
      renderTable(listing.messages, [
        ["Removed", (message) => formatTime(message.time), "nowrap"],
        ["Subject", (message) => renderSubject(message.subject)],
        ["From", (message) => span("user-text", message.from)],
        ["Folder", (message) => renderFolder(message.folder)],
        ["Client or operation", formatOrigin, "nowrap"],
      ]),
    listing.truncated &&
      p("muted small", `The latest ${listing.messages.length} of ${formatQuantity(listing.message_count, "message")}.`),
  ];
}

/**
 * @param {string} address
 * @param {MailSelection} selection
 * @param {boolean} readOnly
 */
function renderMailbox(address, selection, readOnly) {
  const path = `/mailboxes/${encodeURIComponent(address)}`;
  const [deletedMail, folders, history] = [createLoader(), createLoader(), createLoader()];
  const output = div({});
  const destinationInput = createTextInput({ name: "into", placeholder: "The folders that they left" });

  /** @type {(text: string, variant: string, folder?: string) => Content} */
  const renderRestoreButton = (text, variant, folder = selection.folder) =>
    renderActionButton(text, { variant, readOnly, errorOutput: output }, async () => {
      const fields = Object.entries({ ...selection, folder, into: destinationInput.value.trim() });
      const operation = await restoreMail(path, Object.fromEntries(fields.filter(([, value]) => value)));
      if (operation) {
        setContents(
          output,
          renderNotice(
            "success",
            `Restored ${formatQuantity(operation.messages_restored, "message")}${operation.folderCount > 0 ? ` and ${formatQuantity(operation.folderCount, "folder")}` : ""} as operation ${operation.operation_id}.`,
          ),
        );
        loadCards();
      }
    });

  function loadCards() {
    void deletedMail.load(async () =>
      renderDeletedMail(await getJson(`${path}/deleted`, selection), selection, renderRestoreButton, destinationInput),
    );
    void folders.load(() => loadFolders(path));
    void history.load(() => loadHistory(path, selection.since));
  }
  loadCards();
  return [
    renderCard("Deleted mail", null, output, deletedMail.element),
    renderCard("Folders", null, folders.element),
    renderCard("History", null, history.element),
  ];
}

/** @param {ViewContext} context */
export function renderMailboxView({ parameters, readOnly, isHelpdesk }) {
  const inputs = CRITERIA.map(({ name, placeholder }) =>
    createTextInput({ name, placeholder, required: name === "address", value: parameters.get(name) ?? "" }),
  );
  const results = div("stack");
  // The buttons of the results act on the criteria that were shown, so those must not outlast an edit.
  inputs.forEach((input) => input.addEventListener("input", () => setContents(results)));
  function showMailbox() {
    const [address, folder, since] = inputs.map(({ value }) => value.trim());
    history.replaceState(null, "", `#mailbox?${new URLSearchParams({ address, folder, since })}`);
    const loader = createLoader();
    setContents(results, loader.element);
    void loader.load(async () => {
      const mailbox = await resolveMailbox(address);
      return [
        mailbox.address !== address && renderNotice("info", `The mail of ${address} goes to ${mailbox.address}.`),
        mailbox.deleted && renderNotice("warning", "This mailbox is deleted."),
        renderMailbox(mailbox.address, { folder, since: addTimeZone(since) }, readOnly && !isHelpdesk),
      ];
    });
  }
  if (parameters.get("address")) {
    showMailbox();
  }
  return [
    renderPageHeader("Mailbox", "See what happened to one user's mail, and bring back what was deleted."),
    renderForm(
      "card fields",
      showMailbox,
      CRITERIA.map(({ title }, index) => renderField(title, inputs[index])),
      button("button primary", "Show"),
    ),
    results,
  ];
}
