# stale-password: a lossy recovery silently reopens accounts

**Found** by a design review (a model), as a documented limit.

**How it would show.** An operator replaces a stolen password or deletes a mailbox, and a lossy recovery drops that write. The old password works
again, and nothing says so.

**Fix.** The survivor reports the time of its last applied entry. `cluster force-recover` lists the audited password changes and deletions of its shard
from an hour before that time on. Repeating a password change by itself is impossible, since the coordinator stores no hash.

**Cost.** The list can name changes that were not lost.

**What remains.** Changes that the audit log has dropped or lost, and a `cluster resume` from a restored disk, which nobody knows to be lossy.

**Tests.** `LostAccountChangesTest`.
