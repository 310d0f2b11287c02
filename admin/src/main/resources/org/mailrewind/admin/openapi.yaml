openapi: 3.1.0
info:
  title: Mailrewind admin API
  version: "1"
  description: |
    Every storage node serves this API and gives the same answers. Times are RFC 3339 in UTC. A read-only token may
    call every GET except those marked "admin token", POST /api/v1/filters/check and POST /api/v1/filters/test. A
    metrics-only token may call only GET /metrics. A helpdesk token may call only GET /identity, /trace, a mailbox, its
    history and its deleted mail, POST its restores, and GET a restore's operation, each within the token's domains.

    Send a random `Idempotency-Key` with each mutating request. After a 503 or a lost connection, repeat the request
    with the same key on any node: it takes effect once.
security: [{bearer: []}]
paths:
  /healthz:
    get: {summary: The process is running, security: [], responses: {"200": {description: OK}}}
  /readyz:
    get:
      summary: The node is ready for traffic
      security: []
      responses: {"200": {description: Ready}, "503": {description: Not ready}}
  /metrics:
    get: {summary: This node's metrics in the Prometheus text format, responses: {"200": {description: OK}}}
  /api/v1/openapi.yaml:
    get: {summary: This file, security: [], responses: {"200": {description: OK}}}
  /api/v1/identity:
    get:
      summary: The caller's token
      responses:
        "200": {description: OK, content: {application/json: {schema: {properties: {name: {type: string}, role: {enum: [read, helpdesk, admin]}, read_only: {type: boolean}, feature_level: {type: integer}}}}}}

  /api/v1/cluster:
    get:
      summary: Cluster status. It asks every node directly, so it works without the coordinator.
      parameters:
        - {name: survey, in: query, schema: {type: boolean, default: true}, description: "`false` asks no other node, and returns only `feature_level`"}
      responses: {"200": {$ref: "#/components/responses/ClusterStatus"}}
  /api/v1/cluster/nodes:
    post:
      summary: Add a storage node. Replicas move to it in the background.
      requestBody:
        content:
          application/json:
            schema:
              required: [name, rpc_address]
              properties: {name: {type: string}, rpc_address: {type: string}, zone: {type: string}}
      responses: {"200": {$ref: "#/components/responses/ClusterStatus"}, default: {$ref: "#/components/responses/Error"}}
  /api/v1/cluster/nodes/{name}/drain:
    post:
      summary: Move every replica off a node. Its `membership` becomes `drained` when none is left.
      responses: {"200": {$ref: "#/components/responses/ClusterStatus"}, default: {$ref: "#/components/responses/Error"}}
  /api/v1/cluster/nodes/{name}:
    delete:
      summary: Forget a drained storage node or a stopped front-end
      responses: {"200": {$ref: "#/components/responses/ClusterStatus"}, default: {$ref: "#/components/responses/Error"}}
  /api/v1/cluster/init:
    post:
      summary: Create the cluster from the nodes of `cluster.storage_nodes`
      description: >-
        May be repeated: a member of a cluster changes nothing, and answers with `created` false. The status is 503 while a
        listed node does not answer, and 409 if one is configured differently or belongs to a cluster without this node.
      responses:
        "200": {description: OK, content: {application/json: {schema: {properties: {created: {type: boolean}, storage_node_count: {type: integer}, shard_count: {type: integer}}}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/cluster/resume:
    post:
      summary: Restart every leaderless group that has an intact majority. Nothing is lost unless a disk was restored from a copy, or a missing node was the survivor of a forced recovery.
      description: Waits up to 10 seconds for the elections. It erases nothing, and may be repeated.
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema:
                properties:
                  resumed: {type: array, items: {properties: {group: {type: string}, leader: {type: string}}}}
                  refused: {type: array, items: {properties: {group: {type: string}, reason: {type: string}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/cluster/force-recover:
    post:
      summary: Restart every leaderless group from its most complete reachable replica. Acknowledged writes can be lost.
      description: Without `accept_data_loss` nothing changes, and the response shows what would be done.
      requestBody:
        content:
          application/json:
            schema:
              properties:
                groups: {type: array, items: {type: string}, description: "Shard numbers or `coordinator`; default: all leaderless groups"}
                from: {type: string, description: "The node whose replicas to use; default: for each group, the most current one"}
                accept_data_loss: {type: boolean}
                accept_single_copy: {type: boolean, description: "Let recovered shards, also those of an earlier request, acknowledge writes before they have a second replica"}
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema:
                properties:
                  applied: {type: boolean}
                  risk: {type: string}
                  groups:
                    type: array
                    items: {properties: {group: {type: string}, survivor: {type: string}, damaged: {type: boolean}, lossy: {type: boolean}, unreachable: {type: array, items: {type: string}}, discarded: {type: array, items: {type: string}}}}
                  account_changes:
                    description: After a lossy recovery, the audited password changes and deletions that it may have taken back. Absent if the coordinator has no leader.
                    type: array
                    items: {properties: {address: {type: string}, change: {enum: [password, deletion]}, time: {type: string}}}
        default: {$ref: "#/components/responses/Error"}

  /api/v1/mailboxes:
    get:
      summary: List mailboxes and aliases, one page at a time
      parameters: [{name: domain, in: query, schema: {type: string}}, {$ref: "#/components/parameters/Page"}]
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema:
                properties:
                  mailboxes: {type: array, items: {$ref: "#/components/schemas/Mailbox"}}
                  next_page: {type: [string, "null"]}
    post:
      summary: Create up to 10,000 mailboxes. Existing ones stay as they are.
      requestBody:
        content:
          application/json:
            schema:
              properties:
                mailboxes:
                  type: array
                  items:
                    required: [address, password]
                    properties:
                      address: {type: string}
                      password: {type: string, description: "`{SCHEME}value`; `{PLAIN}` and weak hashes are hashed before they are stored"}
                      quota_bytes: {type: integer}
      responses:
        "200": {description: OK, content: {application/json: {schema: {properties: {created: {type: integer}, existing: {type: integer}}}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/mailboxes/{address}:
    get:
      summary: One mailbox, with its folders
      responses: {"200": {$ref: "#/components/responses/Mailbox"}, default: {$ref: "#/components/responses/Error"}}
    patch:
      summary: Set the password or the quota (0 removes it)
      requestBody: {content: {application/json: {schema: {properties: {password: {type: string}, quota_bytes: {type: integer}}}}}}
      responses: {"200": {$ref: "#/components/responses/Mailbox"}, default: {$ref: "#/components/responses/Error"}}
    delete:
      summary: Delete a mailbox. Undoable.
      responses: {"200": {$ref: "#/components/responses/Operation"}, default: {$ref: "#/components/responses/Error"}}
  /api/v1/mailboxes/{address}/history:
    get:
      summary: The mailbox's verbs, oldest first, one page at a time
      parameters: [{name: since, in: query, schema: {type: string}, description: A time or a duration ago}, {$ref: "#/components/parameters/Page"}]
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema: {properties: {verbs: {type: array, items: {$ref: "#/components/schemas/Verb"}}, next_page: {type: [string, "null"]}}}
  /api/v1/mailboxes/{address}/deleted:
    get:
      summary: The removed mail and folders that a restore would bring back
      parameters:
        - {name: folder, in: query, schema: {type: string}, description: Includes its subfolders}
        - {name: since, in: query, schema: {type: string}, description: "The first removal: an RFC 3339 time or a duration ago"}
        - {name: until, in: query, schema: {type: string}, description: The last removal}
        - {name: limit, in: query, schema: {type: integer, default: 100, maximum: 10000}, description: Bounds `messages`}
      responses: {"200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/DeletedMail"}}}}}
  /api/v1/mailboxes/{address}/restores:
    post:
      summary: Bring back what `GET .../deleted` lists. It is refused if that exceeds the quota.
      requestBody:
        content:
          application/json:
            schema:
              properties:
                folder: {type: string}
                since: {type: string}
                until: {type: string}
                into: {type: string, description: "Default: the folder that each message left"}
                dry_run: {type: boolean, description: "Changes nothing, and answers with a DeletedMail without `messages`, and with the `since` and `until` that repeat its selection"}
      responses: {"200": {$ref: "#/components/responses/Operation"}}
  /api/v1/mailboxes/{address}/imports:
    post:
      summary: "Import: get an operation id for the following writes. An undo that names it refuses further ones."
      responses: {"200": {$ref: "#/components/responses/Operation"}}
  /api/v1/mailboxes/{address}/folders:
    post:
      summary: "Import: create a folder unless it exists, with the source's UIDVALIDITY and UIDNEXT"
      parameters: [{$ref: "#/components/parameters/ImportId"}]
      requestBody:
        content:
          application/json:
            schema:
              required: [name]
              properties: {name: {type: string}, uid_validity: {type: integer}, uid_next: {type: integer, maximum: 4000000000}, reserved_uid_next: {type: integer, maximum: 4000000000, description: "If the folder takes `uid_validity`, only imported messages get lower UIDs. A request with `uid_next` skips the rest."}, subscribed: {type: boolean, description: "`false` unsubscribes only a folder that has never held mail"}}
      responses: {"200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Folder"}}}}}
  /api/v1/mailboxes/{address}/subscriptions:
    post:
      summary: "Import: subscribe to a name, which need not be a folder"
      parameters: [{$ref: "#/components/parameters/ImportId"}]
      requestBody: {content: {application/json: {schema: {required: [name], properties: {name: {type: string}}}}}}
      responses: {"200": {description: OK, content: {application/json: {schema: {properties: {name: {type: string}}}}}}}
  /api/v1/mailboxes/{address}/matches:
    post:
      summary: "Import: confirm that the source has these stored messages too, so that they stay if the import that stored them is cancelled"
      parameters:
        - {$ref: "#/components/parameters/ImportId"}
        - {name: folder, in: query, required: true, schema: {type: string}}
        - {name: uids, in: query, required: true, schema: {type: string}, description: "Up to 256 UIDs, separated by commas"}
      responses: {"200": {description: OK, content: {application/json: {schema: {properties: {missing_uids: {type: array, items: {type: integer}, description: Those that no longer exist}}}}}}}
  /api/v1/mailboxes/{address}/inventory:
    get:
      summary: "Import (admin token): a folder's messages, as `GET .../messages` lists them. With `uids`, only those, each with the SHA-256 of its email."
      parameters:
        - {name: folder, in: query, required: true, schema: {type: string}}
        - {name: uids, in: query, schema: {type: string}, description: "Up to 256 UIDs, separated by commas"}
        - {$ref: "#/components/parameters/Page"}
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema:
                properties:
                  messages: {type: array, items: {properties: {uid: {type: integer}, email_id: {type: string}, size_bytes: {type: integer}, sha256: {type: string}}}}
                  next_page: {type: [string, "null"]}
  /api/v1/mailboxes/{address}/messages:
    get:
      summary: "Export (admin token): a folder's messages in UID order, one page at a time"
      parameters:
        - {name: folder, in: query, required: true, schema: {type: string}}
        - {name: uid_validity, in: query, schema: {type: integer}, description: "If the folder has another, the answer is 404"}
        - {$ref: "#/components/parameters/Page"}
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema:
                properties:
                  messages:
                    type: array
                    items:
                      properties:
                        uid: {type: integer}
                        email_id: {type: string}
                        flags: {type: array, items: {type: string}}
                        internal_date: {type: string}
                        zone_minutes: {type: integer, description: The offset from UTC with which IMAP shows the date}
                        modseq: {type: integer}
                        size_bytes: {type: integer}
                  next_page: {type: [string, "null"]}
    post:
      summary: "Import: store one email, unfiltered. A repeated `source_id` is acknowledged but not stored while its message exists."
      parameters:
        - {name: folder, in: query, required: true, schema: {type: string}}
        - {$ref: "#/components/parameters/ImportId"}
        - {name: source_id, in: query, required: true, schema: {type: string}, description: Identifies the message in its source}
        - {name: previous_source_id, in: query, schema: {type: string}, description: The `source_id` of an earlier release. It marks a repeat only if the email that was stored under it has the same bytes.}
        - {name: confirm_only, in: query, schema: {type: integer, minimum: 0, maximum: 1}, description: "1 stores nothing, so the body can be empty. The email of `source_id` then outlasts the cancellation of the import that stored it."}
        - {name: flags, in: query, schema: {type: string}, description: "IMAP flags, separated by spaces"}
        - {name: flags_size_bytes, in: query, schema: {type: integer, maximum: 131072}, description: "Instead of `flags`, if those are too long for the request line: the body starts with this many bytes of flags"}
        - {name: internal_date, in: query, schema: {type: string}}
        - {name: zone_minutes, in: query, schema: {type: integer, minimum: -1080, maximum: 1080}, description: The offset from UTC with which IMAP shows the date}
        - {name: uid, in: query, schema: {type: integer, maximum: 4000000000}}
      requestBody: {content: {message/rfc822: {}}}
      responses: {"200": {description: OK, content: {application/json: {schema: {properties: {uid: {type: [integer, "null"]}}}}}}}
  /api/v1/mailboxes/{address}/emails:
    get:
      summary: "Export (admin token): the emails of several messages. It leaves out any over 512 KiB, and stops at 1 MiB."
      parameters:
        - {name: folder, in: query, required: true, schema: {type: string}}
        - {name: uids, in: query, required: true, schema: {type: string}, description: "Up to 256 UIDs, separated by commas"}
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema:
                properties:
                  emails: {type: array, items: {properties: {email_id: {type: string}, content: {type: string, contentEncoding: base64}}}}
  /api/v1/mailboxes/{address}/emails/{email_id}:
    get:
      summary: "Export (admin token): an email's bytes"
      responses: {"200": {description: OK, content: {message/rfc822: {}}}}
  /api/v1/mailboxes/{address}/scripts:
    get:
      summary: The mailbox's Sieve scripts, by name
      responses: {"200": {description: "The mailbox's scripts", content: {application/json: {schema: {$ref: "#/components/schemas/Scripts"}}}}}
  /api/v1/mailboxes/{address}/scripts/{name}:
    get:
      summary: One script. It needs an admin token.
      responses: {"200": {description: OK, content: {application/json: {schema: {properties: {name: {type: string}, source: {type: string}}}}}}}
    put:
      summary: Store or replace a script. An invalid one gets 400 with its line and column.
      requestBody: {content: {application/json: {schema: {required: [source], properties: {source: {type: string}, activate: {type: boolean, default: false}, exported: {type: boolean, default: false, description: "The source comes from an export, so `{,N}` in a `:regex` key is accepted"}}}}}}
      responses: {"200": {description: "The mailbox's scripts", content: {application/json: {schema: {$ref: "#/components/schemas/Scripts"}}}}}
    delete:
      summary: Delete a script. The active one gets 409.
      responses: {"200": {description: "The mailbox's scripts", content: {application/json: {schema: {$ref: "#/components/schemas/Scripts"}}}}}
  /api/v1/mailboxes/{address}/active-script:
    put:
      summary: Choose the one active script
      requestBody: {content: {application/json: {schema: {required: [name], properties: {name: {type: string, description: Empty for none}, import: {type: boolean, default: false, description: "The choice is another server's. It gets 409 if `has_local_choice` is true."}}}}}}
      responses: {"200": {description: "The mailbox's scripts", content: {application/json: {schema: {$ref: "#/components/schemas/Scripts"}}}}}
  /api/v1/aliases:
    get:
      summary: List all aliases
      responses: {"200": {description: OK, content: {application/json: {schema: {properties: {aliases: {type: array, items: {properties: {alias: {type: string}, mailbox: {type: string}}}}}}}}}}
  /api/v1/aliases/{alias}:
    put:
      summary: Deliver an address to a mailbox. An address with * gets 400.
      parameters:
        - {name: replace, in: query, schema: {type: boolean, default: true}, description: "If false, an alias that has another mailbox gets 409"}
      requestBody: {content: {application/json: {schema: {required: [mailbox], properties: {mailbox: {type: string}}}}}}
      responses: {"200": {description: OK, content: {application/json: {schema: {properties: {alias: {type: string}, mailbox: {type: string}, previous_mailbox: {type: [string, "null"]}}}}}}}
    delete:
      summary: Remove an alias. An unknown alias gets 404.
      responses: {"200": {description: OK, content: {application/json: {schema: {properties: {alias: {type: string}}}}}}}

  /api/v1/purges:
    post:
      summary: Remove old messages from a folder. Undoable.
      requestBody:
        content:
          application/json:
            schema:
              required: [folder, older_than]
              properties:
                folder: {type: string}
                older_than: {type: string, examples: [30d, 0s], description: The time since a message arrived in the folder}
                mailbox: {type: string}
                dry_run: {type: boolean, default: false, description: Count the matching messages and remove none}
      responses:
        "200":
          description: The operation or, for a dry run, the count
          content:
            application/json:
              schema:
                anyOf:
                  - {$ref: "#/components/schemas/Operation"}
                  - properties:
                      dry_run: {const: true}
                      mailbox: {type: [string, "null"]}
                      folder: {type: string}
                      received_before: {type: [string, "null"]}
                      folder_exists: {type: boolean, description: False if none of the selected mailboxes has the folder}
                      messages_matched: {type: integer}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/operations:
    get:
      summary: Purges and mailbox deletions, oldest first
      responses:
        "200": {description: OK, content: {application/json: {schema: {properties: {operations: {type: array, items: {$ref: "#/components/schemas/Operation"}}}}}}}
  /api/v1/operations/{operation_id}:
    get:
      summary: One operation
      parameters: [{$ref: "#/components/parameters/Wait"}]
      responses: {"200": {$ref: "#/components/responses/Operation"}, default: {$ref: "#/components/responses/Error"}}

  /api/v1/notice:
    get:
      summary: The notice wordings of the cluster, the domains and the undo that awaits its commit
      responses: {"200": {$ref: "#/components/responses/NoticeSettings"}, default: {$ref: "#/components/responses/Error"}}
    post:
      summary: Change the given parts of the wording of a domain, of an undo, or else of the cluster
      parameters:
        - {name: domain, in: query, schema: {type: string}}
        - {name: undo, in: query, schema: {type: string}}
        - {name: replace, in: query, schema: {type: boolean}, description: Removes the parts that are not given}
      requestBody: {content: {application/json: {schema: {$ref: "#/components/schemas/NoticeWording"}}}}
      responses: {"200": {$ref: "#/components/responses/NoticeSettings"}, default: {$ref: "#/components/responses/Error"}}
    delete:
      summary: Remove the wording of a domain, of an undo, or else of the cluster
      parameters:
        - {name: domain, in: query, schema: {type: string}}
        - {name: undo, in: query, schema: {type: string}}
      responses: {"200": {$ref: "#/components/responses/NoticeSettings"}, default: {$ref: "#/components/responses/Error"}}
  /api/v1/notice/preview:
    get:
      summary: The notice that a commit would send now, with a mailbox's changes or with an example
      parameters:
        - {name: mailbox, in: query, schema: {type: string}}
        - {name: domain, in: query, schema: {type: string}}
        - {name: id, in: query, schema: {type: string}, description: "The undo. Default: the only one that awaits its commit."}
        - {name: follow_up, in: query, schema: {type: boolean}}
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema: {properties: {from: {type: string}, to: {type: string}, subject: {type: string}, text: {type: string}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/filters:
    get:
      summary: Every filter version, oldest first, with its verdict counts
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema: {properties: {active_version: {type: integer}, filters: {type: array, items: {$ref: "#/components/schemas/Filter"}}}}
    post:
      summary: Validate a Sieve script and activate it. 200 means active on every shard.
      requestBody: {content: {application/json: {schema: {required: [source], properties: {source: {type: string}}}}}}
      responses: {"200": {$ref: "#/components/responses/Filter"}, default: {$ref: "#/components/responses/Error"}}
  /api/v1/filters/{version}:
    get:
      summary: One filter version, with its `source`
      responses: {"200": {$ref: "#/components/responses/Filter"}, default: {$ref: "#/components/responses/Error"}}
  /api/v1/filters/check:
    post:
      summary: Compile a Sieve script on the answering node. A syntax error is a 400 with `line` and `column`.
      requestBody: {content: {application/json: {schema: {required: [source], properties: {source: {type: string}}}}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {properties: {valid: {const: true}}}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/filters/test:
    post:
      summary: What a script would have done to the deliveries after a point (admin token if it tests bodies)
      requestBody:
        content:
          application/json:
            schema:
              required: [source, since]
              properties:
                source: {type: string}
                since: {$ref: "#/components/schemas/Point"}
                until: {$ref: "#/components/schemas/Point"}
                to: {$ref: "#/components/schemas/Point", description: "A rewind point. The test begins here if this is later than `since`."}
                check_range: {type: boolean, description: Refuse points that an undo would refuse.}
                mailboxes: {type: array, items: {type: string}, description: Limits the scope}
                domains: {type: array, items: {type: string}, description: Limits the scope}
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema:
                properties:
                  deliveries: {type: integer}
                  changed: {type: integer}
                  verdict_changes: {type: array, items: {$ref: "#/components/schemas/VerdictChange"}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/backup:
    get:
      summary: The instants that the backup can restore
      parameters:
        - {name: from, in: query, schema: {type: string}, description: The id of another cluster's backup}
        - {name: job, in: query, schema: {type: string}, description: "A random id. Once the backup has an instant later than `after`, its log batches are read. Repeat the request with the id while `log_verification` is `running`, and with a new one if it is `damaged`, or `timed_out` after a minute without a request."}
        - {name: after, in: query, schema: {type: string}, description: An RFC 3339 time. `job` needs it.}
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema:
                properties:
                  id: {type: string}
                  time: {type: string, description: The cluster's time}
                  log_verification: {properties: {state: {enum: [running, intact, timed_out, damaged]}, time: {type: string, description: The instant whose log was read}}}
                  start: {type: [string, "null"]}
                  end: {type: [string, "null"]}
                  lag_seconds: {type: [number, "null"]}
                  gaps: {type: array, items: {properties: {start: {type: string}, end: {type: string}}}}
  /api/v1/backup/init:
    post:
      summary: Continue the backup in the store that this node has at backup.url
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema: {properties: {id: {type: string}}}
  /api/v1/backup/verify:
    post:
      summary: Read the whole backup
      requestBody:
        content:
          application/json:
            schema: {properties: {job: {type: string, description: A random id. Repeat the request with it while the response has `running`.}, from: {type: string}}, required: [job]}
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema: {properties: {running: {type: boolean}, done_bytes: {type: integer}, total_bytes: {type: integer}, id: {type: string}, objects: {type: integer}, size_bytes: {type: integer}, problems: {type: array, items: {type: string}}}}
  /api/v1/backup/restore:
    post:
      summary: Create a cluster from the backup, on the first of cluster.storage_nodes
      requestBody:
        content:
          application/json:
            schema: {properties: {job: {type: string, description: A random id. Repeat the request with it while the response has `running`.}, from: {type: string}, at: {type: string}}, required: [job]}
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema: {properties: {running: {type: boolean}, done_bytes: {type: integer}, total_bytes: {type: integer}, from: {type: string}, time: {type: string}, storage_node_count: {type: integer}, shard_count: {type: integer}}}
  /api/v1/backup/copies:
    post:
      summary: Download a mailbox's shard to this node, whose GET requests for that mailbox then read it if they have backup_copy=ID
      requestBody:
        content:
          application/json:
            schema: {properties: {job: {type: string, description: A random id. Repeat the request with it while the response has `running`.}, from: {type: string}, at: {type: string}, mailbox: {type: string}}, required: [job, mailbox]}
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema: {properties: {running: {type: boolean}, done_bytes: {type: integer}, total_bytes: {type: integer}, id: {type: string}, from: {type: string}, time: {type: string}, log_index: {type: integer, description: The last applied entry of the shard}}}
  /api/v1/backup/copies/{id}:
    delete:
      summary: Delete a copy, which otherwise goes after 10 minutes without a read
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
      responses:
        "200": {description: OK}
  /api/v1/deliveries:
    get:
      summary: Delivery counts by time, filter version and verdict
      parameters:
        - {name: since, in: query, schema: {type: string, default: 24h}, description: A time or a duration ago}
        - {name: until, in: query, schema: {type: string}}
        - {name: bucket, in: query, schema: {type: string, default: 1m}}
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema:
                properties:
                  bucket_seconds: {type: integer}
                  counts:
                    type: array
                    items: {properties: {time: {type: string}, filter_version: {type: integer}, folder: {type: [string, "null"]}, count: {type: integer}}}
  /api/v1/incidents:
    get:
      summary: Suspected faults of the filter and the scanner, newest first
      parameters:
        - {name: since, in: query, schema: {type: string, default: 24h}, description: "A time or a duration ago, at most 7 days"}
        - {name: domain, in: query, schema: {type: string}, description: "Without it, the 100 busiest domains and the sum of all are examined"}
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema:
                properties:
                  incidents:
                    type: array
                    items:
                      properties:
                        start: {type: string}
                        end: {type: [string, "null"], description: When the fault stopped affecting new mail}
                        cause: {type: string}
                        to: {type: string, description: The rewind point}
                        until: {type: string, description: "The filter version that ended the fault, as `filter:N`"}
                        rescan_if: {type: string}
                        command: {type: string}
                        changes:
                          type: array
                          items:
                            properties:
                              time: {type: string}
                              signal: {enum: [junk, other_folder, discarded, moved_out_of_junk, moved_into_junk, symbol_weight]}
                              symbol: {type: string}
                              domain: {type: [string, "null"], description: Null for all domains}
                              before: {type: number, description: "A share from 0 to 1, or a weight"}
                              after: {type: number}
  /api/v1/trace:
    get:
      summary: Find deliveries and what happened to them, newest first
      parameters:
        - {name: message_id, in: query, schema: {type: string}}
        - {name: sender, in: query, schema: {type: string}, description: "The envelope sender or the From address, or part of a name or domain"}
        - {name: subject, in: query, schema: {type: string}, description: "A part of the subject, in any letter case"}
        - {name: recipient, in: query, schema: {type: string}, description: "Selects the mailbox that receives this address, which may be an alias or have a +tag"}
        - {name: since, in: query, schema: {type: string}, description: A time or a duration ago}
        - {name: until, in: query, schema: {type: string}}
        - {name: limit, in: query, schema: {type: integer, default: 100, maximum: 10000}}
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema: {properties: {messages: {type: array, items: {$ref: "#/components/schemas/Trace"}}, truncated: {type: boolean}}}
  /api/v1/snapshots:
    get:
      summary: Every snapshot, oldest first
      responses:
        "200": {description: OK, content: {application/json: {schema: {properties: {snapshots: {type: array, items: {$ref: "#/components/schemas/Snapshot"}}}}}}}
    post:
      summary: Name the present state. 200 means recorded on every shard.
      requestBody: {content: {application/json: {schema: {required: [name], properties: {name: {type: string}}}}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Snapshot"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/audit:
    get:
      summary: Operator actions, newest first
      parameters:
        - {name: limit, in: query, schema: {type: integer, default: 100, maximum: 10000}}
        - {name: search, in: query, schema: {type: string}, description: "Words that an entry must all contain, in any letter case"}
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema:
                properties:
                  entries:
                    type: array
                    items: {properties: {time: {type: string}, actor: {type: string}, client_address: {type: string}, action: {type: string}, detail: {type: string}}}

  /api/v1/undos:
    get:
      summary: Every undo, oldest first. It leaves out `nodes`, and gives an empty string for a repair's `filter`.
      responses:
        "200": {description: OK, content: {application/json: {schema: {properties: {undos: {type: array, items: {$ref: "#/components/schemas/Undo"}}}}}}}
  /api/v1/undo:
    get:
      summary: The latest undo. Before any undo, `id` and `state` are null.
      parameters: [{$ref: "#/components/parameters/UndoId"}, {$ref: "#/components/parameters/Wait"}]
      responses: {"200": {$ref: "#/components/responses/Undo"}}
  /api/v1/undo/rewind:
    post:
      summary: Open an undo. It returns once the shards have fixed their positions.
      requestBody: {content: {application/json: {schema: {$ref: "#/components/schemas/Rewind"}}}}
      responses: {"200": {$ref: "#/components/responses/Undo"}, default: {$ref: "#/components/responses/Error"}}
  /api/v1/undo/run:
    post:
      summary: Rewind, repair, replay and, unless `commit` is false, commit. The cluster drives it; poll GET /api/v1/undo.
      requestBody:
        content:
          application/json:
            schema:
              allOf: [{$ref: "#/components/schemas/Rewind"}, {$ref: "#/components/schemas/Repair"}]
              properties: {commit: {type: boolean, default: true}}
      responses: {"200": {$ref: "#/components/responses/Undo"}, default: {$ref: "#/components/responses/Error"}}
  /api/v1/undo/repair:
    post:
      summary: Set or replace the whole repair. The state returns to `rewound`.
      parameters: [{$ref: "#/components/parameters/UndoId"}]
      requestBody: {content: {application/json: {schema: {$ref: "#/components/schemas/Repair"}}}}
      responses: {"200": {$ref: "#/components/responses/Undo"}, default: {$ref: "#/components/responses/Error"}}
  /api/v1/undo/replay:
    post:
      summary: Start the replay, or retry the mailboxes that failed in it
      parameters: [{$ref: "#/components/parameters/UndoId"}]
      requestBody: {content: {application/json: {schema: {properties: {skip: {type: array, items: {type: string}}, allow_unavailable: {$ref: "#/components/schemas/AllowUnavailable"}}}}}}
      responses: {"200": {$ref: "#/components/responses/Undo"}, default: {$ref: "#/components/responses/Error"}}
  /api/v1/undo/commit:
    post:
      summary: Start the cutover, or retry the mailboxes that failed in it. Mailboxes in `skip` keep their old timeline.
      parameters: [{$ref: "#/components/parameters/UndoId"}]
      requestBody:
        content:
          application/json:
            schema:
              properties:
                skip: {type: array, items: {type: string}}
                allow_unavailable: {$ref: "#/components/schemas/AllowUnavailable"}
                stage: {$ref: "#/components/schemas/Stage", description: "Cut only these mailboxes over, and end in the state `staged`. Absent: all the rest."}
                repair_revision: {type: integer, description: "From the reviewed report. Required unless the same token set the repair from the same address, and it has replaced no other."}
                active_filter_version: {type: integer, description: "If given, nothing is committed once another filter is active."}
      responses: {"200": {$ref: "#/components/responses/Undo"}, default: {$ref: "#/components/responses/Error"}}
  /api/v1/undo/abort:
    post:
      summary: Discard an undo whose commit has not started. After a stage, end it as `committed` and leave the rest unchanged.
      parameters: [{$ref: "#/components/parameters/UndoId"}]
      responses: {"200": {$ref: "#/components/responses/Undo"}, default: {$ref: "#/components/responses/Error"}}
  /api/v1/undo/pause:
    post:
      summary: Stop the replay or cutover workers between mailboxes
      parameters: [{$ref: "#/components/parameters/UndoId"}]
      responses: {"200": {$ref: "#/components/responses/Undo"}, default: {$ref: "#/components/responses/Error"}}
  /api/v1/undo/resume:
    post:
      summary: Continue a paused undo
      parameters: [{$ref: "#/components/parameters/UndoId"}]
      responses: {"200": {$ref: "#/components/responses/Undo"}, default: {$ref: "#/components/responses/Error"}}
  /api/v1/undo/verify:
    post:
      summary: Start replaying a committed undo again. The result is in `verification`.
      parameters: [{$ref: "#/components/parameters/UndoId"}]
      responses: {"200": {$ref: "#/components/responses/Undo"}, default: {$ref: "#/components/responses/Error"}}
  /api/v1/undo/release:
    post:
      summary: Let the history of a mailbox expire, although an undo has skipped it
      requestBody: {required: true, content: {application/json: {schema: {required: [mailbox], properties: {mailbox: {type: string}}}}}}
      responses:
        "200":
          description: OK
          content: {application/json: {schema: {properties: {mailbox: {type: string}, released_undos: {type: integer, description: The number of undos that held its history}}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/undo/report:
    get:
      summary: What the cutover will change, or changed. With `mailbox`, the response is that mailbox's `changes.json` and its `unchanged` emails.
      parameters: [{$ref: "#/components/parameters/UndoId"}, {name: mailbox, in: query, schema: {type: string}}]
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Report"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/undo/unchanged:
    get:
      summary: The emails whose changed verdict causes no change, and those that were not rescanned, one page at a time. Any page may be empty. Later pages stay with the first one's undo, and get 409 if its repair is revised.
      parameters: [{$ref: "#/components/parameters/UndoId"}, {name: reason, in: query, schema: {$ref: "#/components/schemas/NoChangeReason"}}, {$ref: "#/components/parameters/Page"}]
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema: {properties: {unchanged: {$ref: "#/components/schemas/UnchangedEmails"}, next_page: {type: [string, "null"]}, progress: {type: number, description: From 0 to 1}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/undo/inspect:
    get:
      summary: One mailbox at the rewind point, live, and on the new timeline, with the fields of its `changes.json`
      parameters: [{$ref: "#/components/parameters/UndoId"}, {name: mailbox, in: query, required: true, schema: {type: string}}]
      responses:
        "200":
          description: OK
          content:
            application/json:
              schema:
                properties:
                  mailbox: {type: string}
                  undo_id: {type: string}
                  changes: {type: array}
                  folders: {type: array}
                  scripts: {type: array, description: "The changes to the user's scripts. Can be absent if there are none."}
                  outgoing: {type: array, description: "The forwards, replies and rejections that are `already-sent`, `withdrawn` or `sent-late`. Can be absent likewise."}
                  unchanged: {$ref: "#/components/schemas/UnchangedEmails"}
                  skipped: {const: true, description: Present if the undo skips this mailbox}
                  snapshot: {$ref: "#/components/schemas/Timeline"}
                  live: {$ref: "#/components/schemas/Timeline"}
                  repaired: {$ref: "#/components/schemas/Timeline"}
        default: {$ref: "#/components/responses/Error"}

components:
  securitySchemes:
    bearer: {type: http, scheme: bearer}
  parameters:
    Page: {name: page, in: query, schema: {type: string}, description: The previous response's `next_page`}
    ImportId: {name: operation_id, in: query, schema: {type: string, examples: [op3]}, description: "The import that the write belongs to, from `POST .../imports`. Without it, no undo can cancel the write."}
    UndoId: {name: id, in: query, schema: {type: string, examples: [u7]}, description: "Default: the only open undo. With several open, `GET /undo` returns the oldest, and other requests get 409. With none open, the latest; report, inspect and verify pass over aborted ones."}
    Wait: {name: wait_ms, in: query, schema: {type: integer, maximum: 30000}, description: Delays the response while `running` is true}
  responses:
    Error:
      description: |
        400 `invalid_argument`, 401 `unauthenticated`, 403 `forbidden`, 404 `not_found`, 409 `conflict`, 413 `too_large`,
        500 `internal`, 503 `unavailable` (retry with the same Idempotency-Key).
      content:
        application/json:
          schema:
            properties:
              error: {type: string, description: The cause and the next step}
              code: {type: string}
              line: {type: integer, description: Of a Sieve error}
              column: {type: integer}
    NoticeSettings:
      description: OK
      content:
        application/json:
          schema:
            properties:
              default_phrases: {type: object, additionalProperties: {type: string}}
              wordings:
                type: array
                items:
                  allOf:
                    - {$ref: "#/components/schemas/NoticeWording"}
                    - {properties: {scope: {enum: [cluster, domain, undo]}, name: {type: [string, "null"]}}}
    ClusterStatus: {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/ClusterStatus"}}}}
    Mailbox: {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Mailbox"}}}}
    Filter: {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Filter"}}}}
    Operation: {description: "OK. While `running`, the cluster continues by itself.", content: {application/json: {schema: {$ref: "#/components/schemas/Operation"}}}}
    Undo: {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Undo"}}}}
  schemas:
    Scripts:
      properties:
        scripts: {type: array, items: {properties: {name: {type: string}, size_bytes: {type: integer}, active: {type: boolean}}}}
        has_local_choice: {type: boolean, description: "A request other than an import has activated, deactivated or changed the active script"}
    Stage:
      properties:
        mailboxes: {type: array, items: {type: string}}
        domains: {type: array, items: {type: string}}
        percent: {type: integer, minimum: 1, maximum: 100, default: 100, description: "The share of `mailboxes` and `domains`, or without them, of the undo's scope"}
    AllowUnavailable:
      type: boolean
      description: From now on the undo's rewind and replay end without the shards that do not answer. Its state stays `committing` until those return and are repaired.
    Point:
      type: string
      description: An RFC 3339 time, a duration ago (`6h`, `1h30m`), `snapshot:NAME` or `filter:VERSION`
    ClusterStatus:
      properties:
        healthy: {type: boolean, description: "Every shard has a leader, all replicas are caught up, and not every front-end is down"}
        serving: {type: boolean, description: Every shard and the coordinator have a leader}
        cluster_id: {type: string}
        installation_id: {type: [string, "null"], description: Differs between clusters created from the same files. Null below feature level 3.}
        time: {type: string, format: date-time, description: The time that a majority of the storage nodes supports}
        feature_level: {type: integer, description: Rises by itself once every node runs a release that supports the next}
        supported_feature_level: {type: integer, description: The highest level of the node that answered}
        coordinator_leader: {type: [string, "null"]}
        shard_count: {type: integer}
        moving_shards: {type: integer}
        outbox_entries: {type: integer, description: The outgoing mail that waits for the relay}
        outbox_age_seconds: {type: integer, description: For how long the oldest outgoing mail has been due}
        leaderless_shards: {type: array, items: {type: integer}}
        degraded_shards: {type: array, items: {type: integer}}
        problems: {type: array, items: {type: string}, description: Each names its cause and the next step}
        warnings: {type: array, items: {type: string}, description: "Risks that leave `healthy` true, such as mixed versions"}
        nodes:
          type: array
          items:
            properties:
              name: {type: string}
              role: {enum: [storage, frontend]}
              state: {enum: [up, down]}
              version: {type: [string, "null"]}
              membership: {enum: [active, draining, drained, dead]}
              zone: {type: string}
              host: {type: string}
              rpc_address: {type: string}
              rpc_port: {type: integer}
              cores: {type: integer}
              pid: {type: [integer, "null"]}
              data_directory: {type: [string, "null"]}
              admin_port: {type: integer}
              imap_port: {type: integer, description: Zero without this listener}
              imaps_port: {type: integer, description: Zero without this listener}
              smtp_port: {type: integer, description: Zero without this listener}
              lmtp_port: {type: integer, description: Zero without this listener}
              sieve_port: {type: integer, description: Zero without this listener}
              socketmap_port: {type: integer, description: Zero without this listener}
              coordinator: {type: boolean, description: Holds a coordinator replica}
              replicas: {type: integer}
              leaders: {type: integer}
              leader_shards: {type: array, items: {type: integer}}
              scrub_age_seconds: {type: [integer, "null"], description: The longest time since a replica's last complete scrub. Null if a replica has had none.}
              clock_offset_ms: {type: integer, description: Relative to the cluster's time}
              client_latency: {properties: {requests: {type: integer}, p50_ms: {type: number}, p99_ms: {type: number}, max_ms: {type: number}}}
    Mailbox:
      properties:
        address: {type: string}
        alias_of: {type: [string, "null"]}
        deleted: {type: boolean}
        quota_bytes: {type: integer}
        used_bytes: {type: integer}
        message_count: {type: integer}
        shard: {type: integer}
        folders: {type: array, items: {$ref: "#/components/schemas/Folder"}}
        subscriptions: {type: array, items: {type: string}}
    Folder:
      properties:
        id: {type: integer, description: "Survives a rename. A mailbox that replaces a deleted one has other ids."}
        name: {type: string}
        uid_validity: {type: integer}
        uid_next: {type: integer}
        message_count: {type: integer}
        highest_modseq: {type: integer}
        unseen_count: {type: integer}
        size_bytes: {type: integer}
    Verb:
      properties:
        position: {type: integer}
        time: {type: string}
        verb: {type: string}
        client_address: {type: [string, "null"]}
        operation_id: {type: [string, "null"]}
        email_ids: {type: array, items: {type: string}}
        description: {type: string}
    Trace:
      properties:
        mailbox: {type: string}
        email_id: {type: string}
        time: {type: string}
        sender: {type: string}
        recipient: {type: string}
        message_id: {type: string}
        subject: {type: string}
        verdict: {type: array, description: Empty for discard, items: {properties: {folder: {type: string}, flags: {type: array, items: {type: string}}}}}
        filter_version: {type: integer}
        site_verdict: {type: [array, "null"], description: "If the user's script ran: the verdict before it", items: {properties: {folder: {type: string}, flags: {type: array, items: {type: string}}}}}
        user_filter: {type: [string, "null"], description: "If the user's script ran: its error, forwards and replies"}
        duplicate: {type: boolean}
        from: {type: string, description: The From header}
        events_omitted: {type: integer, description: "Events beyond 200 are left out, the oldest fetches and flag changes first"}
        folders: {type: array, items: {type: string}, description: The folders that hold the email now}
        events: {type: array, items: {$ref: "#/components/schemas/Verb"}}
    Removal:
      properties:
        time: {type: string}
        verb: {enum: [Expunge, DeleteFolder, Purge]}
        client_address: {type: [string, "null"]}
        operation_id: {type: [string, "null"]}
    DeletedMail:
      properties:
        mailbox: {type: string}
        message_count: {type: integer}
        size_bytes: {type: integer}
        existing_count: {type: integer, description: The removed emails that are omitted because the mailbox still has them}
        quota_error: {type: [string, "null"], description: Why a restore would be refused}
        truncated: {type: boolean}
        folders:
          type: array
          items:
            allOf: [{$ref: "#/components/schemas/Removal"}]
            properties: {name: {type: string}, deleted: {type: boolean}, message_count: {type: integer}, size_bytes: {type: integer}}
        messages:
          type: array
          description: Newest removal first
          items:
            allOf: [{$ref: "#/components/schemas/Removal"}]
            properties: {email_id: {type: string}, folder: {type: string}, subject: {type: string}, from: {type: string}, size_bytes: {type: integer}}
    Operation:
      properties:
        operation_id: {type: string, examples: [op3]}
        kind: {enum: [purge, delete-mailbox, restore, import, unknown]}
        time: {type: string}
        actor: {type: string}
        mailbox: {type: [string, "null"]}
        folder: {type: [string, "null"]}
        received_before: {type: [string, "null"]}
        running: {type: boolean}
        messages_removed: {type: integer}
        messages_restored: {type: integer}
        error: {type: [string, "null"]}
        rewind_point: {type: string, description: A rewind point from which this operation can be cancelled}
        cancelled_by: {type: array, items: {type: string}, description: "The undos whose cancellation is in force, each within its scope, except those in incomplete_cancellations"}
        incomplete_cancellations: {type: array, items: {type: string}, description: "For a purge of every mailbox, the cancelling undos that skipped a mailbox for which no other undo cancels it"}
    Filter:
      properties:
        version: {type: integer}
        time: {type: [string, "null"], description: "Null for version 0, the built-in filter"}
        actor: {type: [string, "null"]}
        undo_id: {type: [string, "null"], description: The undo whose repair this is}
        active: {type: boolean}
        verdicts_complete: {type: boolean, description: False if some shard did not answer}
        source: {type: string}
        verdicts: {type: array, items: {properties: {folder: {type: [string, "null"], description: Null for discard}, count: {type: integer}}}}
    Snapshot:
      properties: {name: {type: string}, time: {type: string}, actor: {type: string}, complete: {type: boolean}}
    VerdictChange:
      properties:
        old_folder: {type: [string, "null"]}
        new_folder: {type: [string, "null"]}
        count: {type: integer}
        partly_changed: {type: integer, description: Those of count that keep their first folder but get other flags or further folders. Absent if zero}
    Rewind:
      required: [to]
      properties:
        allow_unavailable: {$ref: "#/components/schemas/AllowUnavailable"}
        to: {$ref: "#/components/schemas/Point"}
        mailboxes: {type: array, items: {type: string}, description: Limits the scope}
        domains: {type: array, items: {type: string}, description: Limits the scope}
    Repair:
      properties:
        filter: {type: string, description: Sieve source}
        since: {$ref: "#/components/schemas/Point"}
        until: {$ref: "#/components/schemas/Point"}
        cancel_operations: {type: array, items: {type: string}}
        cancel_clients: {type: array, items: {type: string}}
        revert_undos: {type: array, items: {type: string}}
        notice: {$ref: "#/components/schemas/NoticeWording", description: Only in requests}
        rescan: {type: boolean, description: Asks the spam scanner again. Needs the node setting `scanner.url`.}
        user_filter: {type: [string, "null"], description: The user's own Sieve script that should have run. The scope must be one mailbox.}
        rescore: {type: boolean, description: Scores the recorded symbols instead of scanning where that is possible. Implies `rescan`.}
        rescan_if: {type: string, maxLength: 8192, description: A Sieve test that selects the deliveries. Implies `rescan`.}
        superseding_filter_version: {type: [integer, "null"], readOnly: true, description: A filter that was set after the repair and ends the range of its filter}
        override_later_filters:
          type: boolean
          description: Required, unless `until` is set, if `filter` was set after the rewind point and has since been replaced
    NoticeWording:
      properties:
        sender: {type: [string, "null"], examples: ["Help desk <help@example.com>"]}
        subject: {type: [string, "null"]}
        text: {type: [string, "null"]}
        phrases: {type: object, additionalProperties: {type: string}, description: By the names in `default_phrases`}
    Rescan:
      type: [object, "null"]
      properties:
        state: {enum: [counting, estimated, scanning, paused, done]}
        selected: {type: integer, description: The deliveries that get new header fields}
        reused: {type: boolean, description: "The answers are those of an earlier revision of the repair. Only release 0.4.0 kept them, and setting a repair now always scans anew."}
        unknown_client: {type: integer, description: The deliveries that keep their fields because the client or another input of their first scan is unknown. It can grow until the rescan is done}
        rescored: {type: integer, description: Those of `scans_done` that used recorded symbols. It omits those from before a change of leader.}
        scans_done: {type: integer}
        scans_total: {type: integer, description: One for each email and shard}
        seconds_left: {type: [number, "null"], description: Null until a scan has been timed}
        error: {type: [string, "null"], description: Why it is paused. It retries by itself.}
    FilterAfterCommit:
      type: [object, "null"]
      description: What the commit will do to the active filter. Null in lists, and once the commit has started.
      properties:
        changes: {type: boolean}
        active_version: {type: integer, description: The version that is active now}
        same_as_version: {type: [integer, "null"], description: The latest version with the script that will become active}
        summary: {type: string}
    Undo:
      properties:
        id: {type: [string, "null"]}
        state: {enum: [rewound, replaying, replayed, committing, staged, committed, aborted, null]}
        running: {type: boolean, description: "A phase is in progress. False while paused, or when only failed mailboxes remain."}
        paused: {type: boolean}
        in_force: {type: boolean, description: "Only in GET /api/v1/undos: it is committed, and not reverted for every mailbox"}
        reverted_by: {type: array, items: {type: string}, description: "Only in GET /api/v1/undos: the undos in force that revert it, wholly or in part"}
        notice:
          description: The undo's own wording. Null if it has none, and in lists.
          anyOf: [{$ref: "#/components/schemas/NoticeWording"}, {type: "null"}]
        repair_actor: {type: string}
        repair_set_at: {type: [string, "null"]}
        error: {type: [string, "null"], description: Why the undo aborted or cannot continue}
        actor: {type: string}
        to: {type: string}
        mailboxes: {type: array, items: {type: string}}
        domains: {type: array, items: {type: string}}
        repair: {$ref: "#/components/schemas/Repair"}
        repair_revision: {type: integer, description: Increases with every undo and every revision of a repair}
        activated_filter_version: {type: [integer, "null"]}
        filter_after_commit: {$ref: "#/components/schemas/FilterAfterCommit"}
        rescan: {$ref: "#/components/schemas/Rescan"}
        started_at: {type: string}
        finished_at: {type: [string, "null"]}
        elapsed_seconds: {type: number}
        verbs_replayed: {type: integer}
        verbs_total: {type: integer}
        verbs_per_second: {type: number}
        seconds_left: {type: [number, "null"], description: Of the current phase}
        mailboxes_done: {type: integer}
        mailboxes_total: {type: integer}
        mailboxes_changed: {type: integer}
        changes: {type: integer}
        compensations: {type: integer}
        shards_done: {type: integer}
        shards_total: {type: integer}
        blocked_shards: {type: array, items: {type: integer}, description: "Unreachable, or with only failed mailboxes left"}
        allow_unavailable: {type: boolean}
        unavailable_shards: {type: array, items: {type: integer}, description: "With `allow_unavailable`: the shards that do not answer, and that the figures omit"}
        stages: {type: array, items: {$ref: "#/components/schemas/Stage"}, description: "Empty once the commit covers the whole scope. A committed undo has stages if it was aborted after them."}
        awaits_rest: {type: boolean, description: Another stage or the rest can follow}
        stage_filter_version: {type: [integer, "null"], description: The filter version that was added for the stages' mailboxes}
        waiting_for_undo: {type: [string, "null"], description: The undo whose commit of an overlapping scope must finish first on some shard}
        open_undos: {type: array, items: {type: string}, description: "The ids of all open undos, oldest first. Absent from `GET /undos`."}
        failed_mailboxes: {type: array, items: {properties: {address: {type: string}, error: {type: string}}}}
        skipped_mailboxes: {type: array, items: {type: string}}
        omission: {type: [string, "null"], description: "The shards or the later mail that the commit has left out"}
        preview_warning: {type: [string, "null"], description: "Names the overlapping commits and the omitted shards by which the commit can differ from the preview"}
        shortened_mailboxes:
          type: array
          description: Repaired only from a later point, because their own removals made the retention budget reclaim their earlier history
          items: {properties: {address: {type: string}, error: {type: string}}}
        oversized_mailboxes:
          type: array
          description: Skipped without a request, because their replay exceeds a limit of size or memory
          items: {properties: {address: {type: string}, error: {type: string}}}
        nodes:
          type: array
          items:
            properties:
              name: {type: string}
              shards_done: {type: integer}
              shards_total: {type: integer}
              mailboxes_done: {type: integer}
              mailboxes_total: {type: integer}
              verbs_replayed: {type: integer}
        verification:
          type: [object, "null"]
          properties:
            state: {enum: [running, passed, failed]}
            mailboxes_done: {type: integer}
            mailboxes_total: {type: integer}
            mailboxes_different: {type: integer}
            shortened_mailboxes: {type: array, description: Verified only from a later point, items: {properties: {address: {type: string}, error: {type: string}}}}
            differences: {type: array, items: {properties: {address: {type: string}, changes: {type: integer}}}}
    Report:
      properties:
        unavailable_shards: {type: array, items: {type: integer}, description: The shards that the report omits}
        stages: {type: array, items: {$ref: "#/components/schemas/Stage"}, description: "While a stage or the rest can follow, the totals are still the preview of the whole scope."}
        undo_id: {type: string}
        repair_revision: {type: integer}
        state: {type: string}
        complete: {type: boolean, description: False while the phase that computes the totals is unfinished}
        verbs_replayed: {type: integer}
        mailboxes_changed: {type: integer}
        changes_total: {type: integer}
        compensations: {type: integer}
        folder_changes: {type: integer}
        script_changes: {type: integer, description: The changes to users' Sieve scripts}
        late_forwards: {type: integer, description: The forwards that the fault prevented and that the commit queues}
        withdrawn_mail: {type: integer, description: The unsent mail that the commit takes out of the outbox}
        already_sent_mail: {type: integer, description: The sent mail that the repaired timeline would not have sent}
        skipped_mailboxes: {type: array, items: {type: string}}
        omission: {type: [string, "null"], description: "The shards or the later mail that the commit has left out"}
        preview_warning: {type: [string, "null"], description: "Names the overlapping commits and the omitted shards by which the commit can differ from the preview"}
        shortened_mailboxes:
          type: array
          description: Repaired only from a later point, because their own removals made the retention budget reclaim their earlier history
          items: {properties: {address: {type: string}, error: {type: string}}}
        oversized_mailboxes:
          type: array
          description: Skipped without a request, because their replay exceeds a limit of size or memory
          items: {properties: {address: {type: string}, error: {type: string}}}
        totals:
          type: array
          items:
            properties:
              change: {enum: [restored, removed, moved, flags]}
              from_folder: {type: [string, "null"]}
              to_folder: {type: [string, "null"]}
              reason: {type: string}
              count: {type: integer}
              compensations: {type: integer}
        verdict_changes: {type: array, items: {$ref: "#/components/schemas/VerdictChange"}}
        filter_after_commit: {$ref: "#/components/schemas/FilterAfterCommit"}
        rescan: {$ref: "#/components/schemas/Rescan"}
        unchanged_totals:
          type: array
          items: {allOf: [{$ref: "#/components/schemas/VerdictChange"}, {properties: {reason: {$ref: "#/components/schemas/NoChangeReason"}}}]}
        most_changed: {type: array, items: {properties: {address: {type: string}, changes: {type: integer}, compensations: {type: integer}}}}
    NoChangeReason: {enum: [mailbox-deleted, header-too-large, damaged, flagged, moved-by-user, kept-seen, earlier-undo, deleted-after-reading, deleted, same-result, not-rescanned]}
    UnchangedEmails:
      type: array
      items:
        properties:
          mailbox: {type: string}
          email_id: {type: string}
          subject: {type: string}
          old_folder: {type: [string, "null"], description: Null for discard}
          new_folder: {type: [string, "null"]}
          reason: {$ref: "#/components/schemas/NoChangeReason"}
          detail: {type: [string, "null"], description: Why a rescan excluded the email}
          folders: {type: array, items: {type: string}, description: "Where the email is now or, after the commit, was at the cutover. For not-rescanned, where its delivered messages are now."}
    Timeline:
      type: array
      items:
        properties:
          name: {type: string}
          message_count: {type: integer}
          messages: {type: array, items: {properties: {email_id: {type: string}, subject: {type: string}, flags: {type: array, items: {type: string}}}}}
