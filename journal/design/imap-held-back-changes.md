# IMAP: changes that a session cannot report yet

## Problem

During FETCH, STORE and SEARCH a server must not send EXPUNGE, so the client still has sequence numbers for messages
that are gone. After a cutover those belong to the old timeline, which no client may see again.

## Options

| Option (RFC 2180) | Objection |
| --- | --- |
| Keep serving the expunged message | Shows the old timeline |
| Tagged NO | A STORE or body fetch has applied to the other messages, and NO promises that nothing was |
| OK without the message (chosen) | `imaptest own_flags` reports the missing FETCH response, so it runs only without expunges |

## What imaptest found

The scripted tests found a 16 KiB limit before login (the largest legal ID command is twice that) and quoted-printable
decoding that kept trailing spaces. Stress mode found SEARCH without `[EXPUNGEISSUED]`, a RECENT count that was not
lowered after an expunge, and keywords missing from FLAGS after a STORE that removed them.

Its `qresync` mode failed twice, only on a loaded cluster: once with differing MODSEQs at a checkpoint, and once with
"Message count dropped" on SELECT. The first guess was that it ignores an untagged HIGHESTMODSEQ. Its source shows that
it does not, and a clean run on an in-process shard had proved nothing, as the race hardly occurs there. SELECT with
QRESYNC takes several requests, and reported the changes that arrived between them before its completion. That is
legal, but the client merges those responses into its cache as one state. SELECT now leaves them for the next command.
This explains the second failure; the first was never traced, and has not recurred.

## Traps in imaptest itself

- It keys static data on Message-ID, so the mbox must not repeat one.
- It aborts when `secs` expires during a checkpoint, and with `idle`, which stress mode therefore did not exercise.
- Against Dovecot 2.3.19's library, `qresync` aborts on a FETCH for a message newer than its cache. The `qresync` runs
  used a build with `array_idx_get_space` at that line.
- Debian's security update deb12u7 of that library gives `imap_parser_create` a fourth parameter. Pass `NULL` in its three calls,
  and run with `LD_LIBRARY_PATH=/usr/lib/dovecot`.
- With `own_flags` on an empty mailbox, it assigns a keyword's owner only on first sight, and once reported a change
  from before that. The run is clean on a mailbox that already has the keywords.
