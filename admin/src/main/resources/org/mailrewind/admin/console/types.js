// The fields of openapi.yaml that the console reads. A null folder means that the email is discarded or absent.

/** @typedef {{name: string, role: "read" | "helpdesk" | "admin", read_only: boolean}} Identity */

/** @typedef {{requests: number, p50_ms: number, p99_ms: number, max_ms: number}} Latency */

/**
 * @typedef {{name: string, role: "storage" | "frontend", state: "up" | "down", membership?: string, zone?: string,
 *   host: string, admin_port: number, version: string | null,
 *   coordinator?: boolean, replicas?: number, leaders?: number, clock_offset_ms?: number,
 *   imap_port?: number, smtp_port?: number, client_latency?: Latency}} ClusterNode
 */

/**
 * @typedef {{healthy: boolean, serving: boolean, coordinator_leader: string | null, shard_count: number,
 *   moving_shards: number, leaderless_shards: number[], degraded_shards: number[], problems: string[],
 *   warnings: string[], feature_level: number, time: string, nodes: ClusterNode[]}} Cluster
 */

/** @typedef {{folder: string | null, count: number}} VerdictCount */

/** @typedef {{bucket_seconds: number, counts: (VerdictCount & {time: string})[]}} Deliveries */

/**
 * @typedef {{time: string, signal: string, symbol?: string, domain: string | null, before: number,
 *   after: number}} IncidentChange
 * @typedef {{start: string, end: string | null, cause: string, to: string, until?: string, rescan_if?: string,
 *   command: string, changes: IncidentChange[]}} Incident
 */

/**
 * @typedef {{version: number, time: string | null, actor: string | null, undo_id: string | null, active: boolean,
 *   verdicts: VerdictCount[]}} Filter
 */

/**
 * @typedef {{operation_id: string, kind: "purge" | "delete-mailbox" | "restore" | "import" | "unknown", time: string, actor: string,
 *   mailbox: string | null, folder: string | null, messages_removed: number, messages_restored: number, rewind_point: string,
 *   cancelled_by: string[], incomplete_cancellations?: string[]}} Operation
 */

/** @typedef {{name: string, time: string, actor: string, complete: boolean}} Snapshot */

/**
 * @typedef {{filter: string | null, since: string | null, until: string | null, cancel_operations: string[],
 *   cancel_clients: string[], revert_undos: string[], override_later_filters: boolean, rescan: boolean,
 *   superseding_filter_version: number | null, user_filter: string | null,
 *   rescore: boolean, rescan_if: string | null}} Repair
 */

/**
 * @typedef {{state: "counting" | "estimated" | "scanning" | "paused" | "done", selected: number,
 *   unknown_client: number, scans_done: number, scans_total: number, seconds_left: number | null,
 *   rescored: number, error: string | null}} Rescan
 */

/** @typedef {"rewound" | "replaying" | "replayed" | "committing" | "staged" | "committed" | "aborted"} UndoState */

/**
 * @typedef {{name: string, shards_done: number, shards_total: number, mailboxes_done: number,
 *   mailboxes_total: number}} NodeProgress
 */

/**
 * @typedef {{state: "running" | "passed" | "failed", mailboxes_done: number, mailboxes_total: number,
 *   mailboxes_different: number, differences: {address: string}[]}} Verification
 */

/**
 * @typedef {{id: string, state: UndoState, running: boolean, paused: boolean, error: string | null, actor: string,
 *   to: string, mailboxes: string[], domains: string[], repair: Repair, repair_revision: number,
 *   repair_actor: string, repair_set_at: string, activated_filter_version: number | null,
 *   filter_after_commit: {changes: boolean, active_version: number, summary: string} | null,
 *   started_at: string, finished_at: string | null, verbs_replayed: number, verbs_per_second: number,
 *   seconds_left: number | null, mailboxes_done: number, mailboxes_total: number, mailboxes_changed: number,
 *   changes: number, compensations: number, shards_done: number, shards_total: number, blocked_shards: number[],
 *   failed_mailboxes: {address: string, error: string}[], skipped_mailboxes: string[], nodes: NodeProgress[],
 *   oversized_mailboxes: {address: string, error: string}[], notice: object | null,
 *   shortened_mailboxes: {address: string, error: string}[],
 *   verification: Verification | null, rescan: Rescan | null, open_undos?: string[],
 *   allow_unavailable: boolean, unavailable_shards: number[], awaits_rest: boolean, preview_warning: string | null,
 *   stages: {mailboxes: string[], domains: string[], percent: number}[]}} Undo
 */

/** @typedef {Undo & {in_force: boolean, reverted_by: string[]}} ListedUndo */

/** @typedef {{old_folder: string | null, new_folder: string | null, count: number,
 *   partly_changed?: number}} VerdictChange */

/** @typedef {{reason: string, old_folder: string | null, new_folder: string | null}} UnchangedVerdict */

/**
 * @typedef {UnchangedVerdict & {mailbox: string, subject: string, folders: string[],
 *   detail: string | null}} UnchangedEmail
 */

/** @typedef {{deliveries: number, changed: number, verdict_changes: VerdictChange[]}} FilterTest */

/** @typedef {{change: string, from_folder: string | null, to_folder: string | null, reason: string}} Change */

/**
 * @typedef {{verbs_replayed: number, mailboxes_changed: number, changes_total: number, compensations: number,
 *   script_changes: number, late_forwards: number, withdrawn_mail: number, already_sent_mail: number,
 *   folder_changes: number, totals: (Change & {count: number, compensations: number})[],
 *   verdict_changes: VerdictChange[], unchanged_totals: (UnchangedVerdict & {count: number})[],
 *   most_changed: {address: string, changes: number, compensations: number}[]}} Report
 */

/**
 * @typedef {{name: string, message_count: number,
 *   messages: {email_id: string, subject: string, flags: string[]}[]}} TimelineFolder
 */

/**
 * @typedef {{mailbox: string, changes: (Change & {email_id: string, subject: string, compensation: boolean})[],
 *   folders: {name: string, change: string}[], live: TimelineFolder[], repaired: TimelineFolder[],
 *   scripts?: {name: string, change: string}[],
 *   outgoing?: {subject: string, kind: string, recipient: string, outcome: string}[],
 *   unchanged: UnchangedEmail[], skipped?: true}} Inspection
 */

/**
 * @typedef {{time: string, verb: string, client_address: string | null, operation_id: string | null,
 *   description: string}} Verb
 */

/**
 * @typedef {{mailbox: string, email_id: string, time: string, sender: string, message_id: string, subject: string,
 *   verdict: {folder: string}[], filter_version: number, duplicate: boolean, folders: string[],
 *   from: string, recipient: string, events_omitted: number, events: Verb[], user_filter: string | null}} Trace
 */

/**
 * @typedef {{time: string, client_address: string | null, operation_id: string | null}} Removal
 * @typedef {{message_count: number, existing_count: number, quota_error: string | null, truncated: boolean,
 *   folders: (Removal & {name: string, deleted: boolean, message_count: number})[],
 *   messages: (Removal & {folder: string, subject: string, from: string})[]}} DeletedMail
 */

/** @typedef {{time: string, actor: string, client_address: string, action: string, detail: string}} AuditEntry */

/**
 * @typedef {{default_phrases: Record<string, string>, wordings: {scope: string, name: string | null,
 *   sender: string | null, subject: string | null, text: string | null,
 *   phrases: Record<string, string>}[]}} NoticeSettings
 */

/** @typedef {{from: string, to: string, subject: string, text: string}} NoticePreview */

/**
 * What the router passes to a view. `signal` aborts when the operator leaves the view.
 *
 * @typedef {{signal: AbortSignal, parameters: URLSearchParams, readOnly: boolean, isHelpdesk: boolean}} ViewContext
 */

export {};
