# Which retired UIDs a write names

## Problem

Release 0.1.0 forwarded a retired UID inside a range unless the session had listed the whole folder since the cutover.
Real clients write `1:3` for the UIDs 1 and 3 as soon as they know that 2 is gone, from an `EXPUNGE` response or from an
earlier connection. `UID STORE 1:3 +FLAGS \Deleted` and `UID EXPUNGE 1:3` then destroyed the message that an undo had
moved to Archive. The server cannot tell that command from the one of a client that queued it offline and means all three.

## Options

These were compared by their counterexamples. Nothing was timed.

| Option | Counterexample |
| --- | --- |
| Also count a reported expunge as a listing | A new session of the same client still destroys the message. |
| Never forward inside a range | A session that has not been told yet moves `1:3`, gets OK, and one message stays behind. |
| Forward what the view holds | The reply to `UID COPY 1:3` reports the expunge, so the STORE that follows misses UID 2 and the mail is duplicated. |
| The same, and forward every UID that the session has copied | `UID COPY 2`, and much later a deletion of 1 and 3 as `1:3`, deletes 2. |
| The same, and remember the named UIDs per UID set (chosen) | A client that copies `1:3` and `4:6`, and then deletes `1:6`, keeps the original of a retired UID beside its copy. No mail is lost. |

A wrong `\Seen` or keyword costs little and a lost offline queue is common, so those flags still follow a range if the
session cannot know better. What it may know is kept as one range that covers all its reads. An exact set would grow with
every FETCH, and a bitmap of a range takes megabytes in a folder with imported UIDs near 2^32.

All of this is decided in the front-end, so it needs no feature level and holds as soon as a front-end is upgraded.

## Related decisions

**Every moved message gets a redirect row.** 0.1.0 wrote one only for messages that a client had fetched, but `EXISTS`
gives every message a sequence number. `SELECT` is not logged, so the shard cannot know which folders are open. The cost
is one more row per moved message that was never fetched.

**COPY by sequence number holds back expunges.** Otherwise its reply renumbers the folder, and the following STORE cannot
name the message that was copied.

**A FETCH sends each message on which it stored `\Seen`.** The first idea was not to forward that write. It leaves a gap:
the flag can apply just before the cutover, while the changes that come with the reply are read just after it. Storing
`\Seen` only after sending has no gap, but gives every opened message a second FETCH response, so it is used only where
sending can still fail.

**`$UndoNotice` is ignored in flag lists, not refused.** Synchronization tools append a message with the flags of its
source, and would stop at a refusal. A replacing STORE logs a separate verb for real notices, which lists the keyword, so
replay needs no rule for it.
