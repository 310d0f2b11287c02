# client-3, relay-2 and client-4: the socketmap's answer differed from that of RCPT

**Found by** an independent tester (a model), on 0.4.0 with Postfix and the guide's settings.

## client-3: Postfix refused all mail for an address with ß

**Cause.** Postfix applies Unicode's full case folding to a table's key, so it asks for `weiss@` instead of `weiß@`.

**Fix.** If a key is unknown, the socketmap tries it with ß in place of `ss`, in at most 15 ways, those with the fewest replacements first.
Storing a folded key for each account was rejected: existing accounts lack it, and `weiss@` and `weiß@` can both exist.

**Cost.** The key no longer tells which of the two the sender wrote. If only one exists, Postfix accepts mail for the other and then bounces it.
Other letters are tried since session-4.

## relay-2: the same for a domain with a final sigma

The tester of that fix (a model) found that Postfix folds ς to σ too. The socketmap also tries a domain with ς at the end of each word.

## client-4: Postfix accepted a recipient with a 1,000-byte tag, and bounced the email

**Cause.** The socketmap skipped the checks of `PathArgument`, and the lookup drops the tag.

**Fix.** Both use `PathArgument.isValidAddress`. A sender that `MAIL` refuses for the same reasons still causes a bounce.

**Tests.** `SocketmapServerTest`, `history/client_postfix_refuses_address_with_sharp_s.py`, `history/client_postfix_bounces_accepted_recipient.py`.
