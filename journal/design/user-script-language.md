# The language of users' scripts, and ManageSieve

**Two types.** `UserScript` shares the compiler with `SieveScript`, but is its own type. The shortcuts of an undo assume that the site filter's verdict
depends on the email alone, and `currentdate`, `include` and outgoing mail all break that. With one class and a flag, each shortcut would have to remember the flag.

**The limit on run time counts steps.** A timeout would give a replay on a busy machine another verdict than the delivery had.
For the same reason the default zone is UTC and not the node's.

**Includes are resolved at run time,** because RFC 6609 lets a client upload scripts in any order. Each script keeps its own `ScanPlan`, and they share the
parsed body and the actions. A thread has one header index, so the parent scans the header again after an include.

**Dovecot agrees** on the 30 scripts of `UserScriptTest`. Version 2.3.19 has no `ereject`, and did not match `date :index 2` or `:index 1 :last` on a second
`Received` field. The cause was not investigated; Mailrewind follows RFC 5260 there.

**Blocking sessions.** ManageSieve and socketmap use a virtual thread each through `BlockingConnection`. IMAP's input queue has pacing and spooling that they do not need.

**Ports of `cluster up`.** Its 200 ports were all assigned at 16 front-ends, and a larger stride would have moved the existing ones. The two new listeners take
the unused end of the front-ends' half, so with over 12 front-ends only the first ones get them.

**An import into `--folder` copies no script.** That is how a departed colleague's mail is archived, and their forward would have become the new owner's.
