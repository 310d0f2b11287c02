# session-4: Postfix refuses all mail for an address with the Armenian letter U+0587

**Found by** an independent tester (a model). The front-end accepts the mailbox, whose local part is the name Arevik. Postfix, set up as the guide says, answers 550. The entry of client-3
admits that ligatures are not tried, but the manual and the known issues do not, and this one is an ordinary letter.

**Cause.** Postfix folds U+0587 to U+0565 U+0582. `SocketmapServer.listUnfoldedKeys` reverses only the folding of the sharp s and the final sigma.

**Fix.** It reverses the folding of every lower-case letter whose result is not ASCII, from a table that the JDK's case mappings give.

**Limit.** `ſ` and the Latin ligatures are typographic forms that fold to ASCII. Trying them would multiply the lookups for nearly every unknown recipient, so the manual
tells the operator to add an alias.

**Cost.** An unknown Greek or Cyrillic recipient takes up to 16 lookups.

**Tests.** `SocketmapServerTest.caseFoldedKeyIsAlsoTriedWithOtherFoldedLetters` and `history/session_postfix_refuses_armenian_address`.
