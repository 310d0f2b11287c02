# Two differences that did not recur (full-6, trash-diff)

Both were seen once, on 0.4.0, and their clusters no longer exist.

## full-6

After the cancellation of a purge, Junk held 1,095 messages fewer than the 4,070,145 reported changes. The note does not say how Junk was counted.

| Attempt | Result |
| --- | --- |
| The model: 40,000 histories with repairs, reverts, copies and forwarded writes, then a purge and its cancellation | Junk always gets at least the removed count back. |
| 0.4.0, 300 mailboxes, five undos under 600 commands/s | All 1,145 messages return to Junk. |
| 0.4.0, 6,000 mailboxes, five undos of 7 to 18 s under 3,000 commands/s, then a cancellation at 10% and whole | All 16,714 return to Junk. The full-size rate would give 4.5 others. |
| The same again, with 24 one-mailbox cancellations first | All 16,714 return to Junk. |

Each run counted the folders, and read every change record. The replay of such a cancellation starts at the purge, and the benchmark's emails have one message each,
so no rule can choose another folder.

One way to count does give too few. At that size only `mailbox purge --dry-run` can count Junk, and a restored message counts as having arrived at its cutover. Right after the last
commit, `--older-than 2s` matched 1,601 of the 16,714, and `0s` all. That is the likeliest explanation, but it is not proven.

A model then read the count's code, in 0.4.0 and now, and found no fault:

| Suspect | Finding |
| --- | --- |
| The pages of mailboxes and of UIDs | Each resumes exactly after its last item, also when a page ends on its budget or within a mailbox. |
| The sum over shards | It follows every page of every shard, and fails if one call fails. |
| Mail that a purge would return to its home | The dry run omits it, as documented, but so did the purge's own count. So it explains no count below that one, unless the cancellation added guards, which the runs above did not show. |
| Arrival times | `0s` ignores them. Any other age omits the last cutovers, and 1,095 is 0.03% of that commit. |

**At full size again** (3d2dfec82, after six undos under traffic), a purge removed 8,574,163 messages from Junk, and was cancelled at 10% and then whole. `--dry-run --older-than 0s` counted exactly 8,574,163.
Just before it, `--older-than 10s` counted 858,533, the first stage. That run had no one-mailbox undos. full-6 has left the known issues: it did not recur at its own size, and a count with an age gives its symptom.

## trash-diff

After an upgrade from 0.1.0 or 0.2.0, a repair put an email into INBOX, and a control that ran 0.4.0 throughout put it into Trash. The history was not kept.

One documented rule gives that difference: no verb of 0.1.0 is an opening, because its log does not say whether the session had just fetched the body. In the model,
`deliver Junk; open Junk; move Junk Trash; repair INBOX` ends in Trash, and in INBOX with `add Junk \Seen` in place of the opening. Taking every single `\Seen` for an opening
[lost unread mail](H1-L2-unread-mail-counts-as-opened.md). Whether this was the case that was seen is not known.

`history/repair_returns_mail_opened_before_upgrade` shows that history on a real upgrade from 0.1.0. **No fix exists.** Let one session download the body, and then the same or another
session at that address add `\Seen` and move the message. Only the first is an opening, but 0.1.0 logs no session, so both give the same `Fetch`, `SetFlags` and `Move`.
The second must return the email (invariant 1), so the first does too.
