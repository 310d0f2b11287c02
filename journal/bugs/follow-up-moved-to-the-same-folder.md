# A follow-up notice said "moved from Bin to Bin"

**Found by** `UndoPropertyTest`, once rules version 3 counted a mail program's own trash folder as a disposal folder.

**How it showed.** A repair had filed a message into `Bin`, and a stale client moved it there. The follow-up record had the
kind `moved`, with the same folder on both sides.

**Cause.** A skipped `Move` was described as a move from its destination. Before version 3 no message was protected inside
a folder that a deletion could name.

**Fix.** That record is `restored`, like the other skipped deletions. It is not left out, because the skip can take `\Seen`
away and holds in every later replay.

**Test.** `UndoPropertyTest.storeMatchesModel`, which failed without the fix and passes its 10,000 histories with it. The
model expects the new kind.
