# delivery-14: 550 for equivalent spellings of a mailbox

**Found by** an independent tester (a model), area delivery.

**How it showed.** RCPT got 550 for the Unicode spelling of a Persian domain with U+200C, and for the upper case of a Greek
local part with a final sigma before a dot.

**Cause.** `Address` refused format characters before the domain was converted. Lower-casing chooses a sigma by its context,
and not as the account's creator did.

**Fix.** A domain with a joiner becomes its ASCII spelling first; such an address used to be refused, so no stored one
changes. A lookup also tries the local part with a final sigma at the end of each word, of the last, and of none. Folding
the sigmas in the stored address would change existing mailboxes' ids. Logins and the admin API use the same lookup.

**Test.** `DomainNamesTest.domainWithAJoinerAndCapitalSigmasFindTheirAccounts`; it failed with the sigma spellings disabled. The script
was run again and passes.
