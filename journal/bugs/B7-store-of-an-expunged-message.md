# STORE of an expunged message returns no FETCH response (B7)

**Found by** `imaptest own_flags` (journal/design/imap-held-back-changes.md). **Not changed.**

**How it shows.** A STORE by sequence number of a message that another session has expunged gets `OK [EXPUNGEISSUED]`, and
no FETCH response for that message.

**What was examined.** Dovecot 2.3.19 answers a plain OK with a FETCH response that has the new flags, although it stored
nothing (checked with two sessions). Doing likewise would confirm a flag that no message has and, after a cutover, show the
old timeline. A tagged NO would claim that nothing was applied, when the other messages have changed and a retired UID was
forwarded. The present reply is true in every case and names the cause, so neither was built.
