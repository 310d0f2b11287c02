# C7: what the undo's property test did not generate or check

**Found by** a model that read the project's records, and an independent tester (a model) who reviewed the checks.

| Gap | Now |
| --- | --- |
| No check for lost mail without the model | `LossChecker` sees every step. An email may lose its last message only if a request deleted each message that it had left, or a notice lists it. A retired UID may not mark an email's last message. An append has a message, and so has a delivery that its script cannot discard. |
| Stale sets, written differently over several connections | `StaleMovePropertyTest` sends them over IMAP, without a model: each message moves or is listed, and none is lost. 600 seeds passed, and CI runs 60. The shard's test now sends spanned and copied UIDs. |
| Repeats with other headers, scripts that read the mailbox, skipped mailboxes, mail during the commit, reverts of reverts | They were generated already, and the test now fails if one never occurs. A count of zero had satisfied that assertion. |
| Folder hierarchies, `UNCHANGEDSINCE`, time points | Generated. |
| Expiry | With a negative seed, the horizon advances between the undos and a sweep reclaims history, emails and deleted mailboxes, while the model keeps everything. 5,000 histories passed, with 47,407 expired verbs and 137 expired undos. CI runs 500. It failed when the sweep reclaimed emails before the horizon had passed them. |
| The model copied `mayLackOriginal` | It follows which delivery tracked each id, as the rules state it. |
| The fault tests' operator never saw a commit refused after an upgrade | It now requires that. |

The spanned UIDs found a bug at once: a skipped message that a later undo had put back in its folder was listed as `moved` from that folder to itself. It is now `restored`.

## Still not covered

- Commands over 500 messages, and the rows that expire by age, such as forwarded UIDs. The model replays whole histories of about 12 messages. `PagedWriteTest` and `RetentionTest` cover them by example.
- The model accepts either `compensation` value if the timelines differed in a message just before a repeat created it again. That was 7 of the 15 comparisons in 10,000 histories that used to accept either. One author wrote both the model and the product for this round's rules.
- `CutoverChecks` treats a redirect from before level 3 as marked `\Deleted`, as the product does. That row does not say under which UID its message got the flag, so no server
  could do better without reading the history on the apply thread. `LossChecker` still requires that the message had `\Deleted`, and that the expunge named one of its UIDs.
  This is no looser than in 0.2.0, whose test forwarded every expunge. The class's only other changed comparison requires more records for a restored mailbox.
