# Recording the input of the first scan

**Problem.** A rescan inferred the first scan's input from the stored header. Three reports had that cause:

| Id | How it showed |
| --- | --- |
| W17 | With an unchanged rspamd, a rescan moved mail whose Bcc recipient had settings, or whose upstream `X-Spam` was replaced. It also trained Bayes. |
| host-2 | Of 36 deliveries of Bcc spam, 26 stayed in INBOX, and no report named them. |
| host-3 | A rescan of one domain differed from the full one. The request listed the recipients that happened to be in the same shard and scope. |

## Decisions

| Question | Choice | Rejected |
| --- | --- | --- |
| Hiding Bcc recipients | Authenticated encryption | A signature and removal at delivery: a 0.3.0 front-end, a forward, a bounce or outbound mail would show the field |
| Who has the key | rspamd and the storage nodes | Front-ends: a wrong key there would lose the record for good, and each delivery would hash its body again. Only rspamd: Lua would have to rebuild the email before rspamd parses it |
| The original header | Four bytes for each field, the removed fields, and one digest | The whole header: an estimated 1.5 to 3 KB for each delivery. A fixed list of names: it misses custom fields and those of other milters |
| Encoding | Protobuf with only length-delimited fields, which takes 15 lines of Lua | JSON: header fields need not be UTF-8 |
| Retries | The fingerprints cover the field, which is cut from the spool afterwards | Dropping it from the stream: the stable fingerprint would differ from that of a 0.3.0 front-end |
| No learning | `task:learn` with a classifier that does not exist | `learn_condition`: it is a setting of each classifier, so a module cannot rely on it. Inserting both Bayes symbols: composites would see them |
| International addresses | `HttpURLConnection`, which writes headers in UTF-8 | `HttpClient` sends only ASCII, so such mail was never rescanned |
| Mail without a record | Each delivery is scanned with its own recipients | Collecting recipients from all shards: it still misses those hosted elsewhere, and deleted mailboxes |

The last choice costs one scan for each recipient instead of each shard, and no longer catches the Bcc spam that two recipients in one
shard happened to reveal. Those emails are listed instead.

rspamd has no getter for the requested header changes, no setter for the scan's time, and runs no callback after `want_spam`. The module wraps
five methods of the task for that. Only rspamd 3.4 was run.

On a busy host, three alternating runs scanned a 3.7 KB email with 30 fields in 1.47 to 1.93 ms without a record and in 1.74 to 1.91 ms
with one. For 9 MB the times were 729 to 923 ms and 790 to 851 ms. The record had 553 bytes in both cases.

## What failed

- The first module kept its state with `task:cache_set` in a connfilter, and wrote no record and no error. The cache works only once the
  email is parsed, so the recording starts in a prefilter.
- Mail with a `want_spam` recipient had no record. The guess was that Lua sets the flag `skip`, but C code does, after `set_settings`.
- A setting with only `remove_headers` lost the record: its empty `add_headers` became a JSON array.
- `rspamd_util.encode_base64` folded with CRLF although `lf` was requested.

**Tests.** `RelayGuideIT` logs each scan's input and symbols inside rspamd, and requires the same lines from the first scans and the rescans.
