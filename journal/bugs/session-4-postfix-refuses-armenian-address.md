# session-4: Postfix refuses all mail for an address with the Armenian letter U+0587 (open)

**Found by** an independent tester (a model). The front-end accepts the mailbox, whose local part is the name Arevik. Postfix, set up as the guide says, answers 550. The entry of client-3
admits that ligatures are not tried, but the manual and the known issues do not, and this one is an ordinary letter.

**Cause.** Postfix folds U+0587 to U+0565 U+0582. `SocketmapServer.listUnfoldedKeys` reverses only the folding of the sharp s and the final sigma.

Open. `tests/bug-tests/history/session_postfix_refuses_armenian_address.py` shows it.
