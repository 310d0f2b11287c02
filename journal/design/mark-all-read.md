# Marking a large folder read

## Problem

`STORE 1:* +FLAGS \Seen` named every message, in verbs of 500, although most had `\Seen` already. That was deliberate: a
message may be read only because of a faulty filter or a cancelled client, and the acknowledged write must hold on the
repaired timeline too. But it cost 200 log rounds for 100,000 messages, 2 to 4.4 s on a loaded cluster, and every later undo
replayed those verbs.

## Options

| Option | Why not |
| --- | --- |
| Name only the messages that change | Loses the write on a timeline where another message is unread. |
| Larger pages, or a packed list of ids | Each replica still reads every row for its id, and replay still looks up each id. |
| Log the UID ranges | Replay knows messages by id. It would need the UID of every tracked message at every position. |
| **Log the folder and the exceptions** | Chosen. |

Only the last was built. Replay already tracks the live folder and flags of each message that differs between the timelines.
On any other covered message the write changes nothing. So `ConfirmSeen` costs one pass over the tracked messages.

The shard logs the verb and returns the unread UIDs in one step, and the front-end then stores those in ordinary pages. Logging
the verb beside pages that each look up the unread messages anew would be wrong. If another session read a message in between,
neither verb would reach it, and cancelling that session would lose the write.

Covering does not make a message *seen*, which would take a row write for each. It matters only for mail that a filter marked
read and no client ever fetched: its change is then not listed as a compensation.

`ReplayPropertyTest` compares replay with an oracle that converts each `ConfirmSeen` into the `SetFlags` of all covered
messages. Those histories have their own test, so that the seeds that once failed keep theirs.

## Result

Milliseconds for 102,400 messages, of which every hundredth was unread. A default cluster ran alone on an 8-core VM, another
one for each version.

| Command, three times | 0.1.0 | With `ConfirmSeen` |
| --- | --- | --- |
| `+FLAGS.SILENT` | 852; 626; 487 | 31; 22; 32 |
| `+FLAGS` | 1,106; 709; 673 | 1,029; 132; 266 |

`+FLAGS` still sends a response per message. Its first run had to log that each was shown, because this client had never
fetched them. Leaving out the unchanged messages would avoid that, but would change what clients receive.
