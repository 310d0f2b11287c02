# An import activated a script that Dovecot did not run (sieve-2)

A tester found two cases by reading `SettingFiles` and `ScriptImporter`, and reproduced both. Each could discard mail.

- Dovecot marks the active script with a link whose name is configurable, so every `*.sieve` link counted as that mark. A link
  from the script directory to a shared template is only a stored script. Accepting only `.dovecot.sieve` would lose the active
  script of hosts that changed the name, so the link's location decides.
- `include :optional` of a script that the import refused was skipped at run time, and the remaining rules saw mail that the
  missing ones would have stopped. An active script with includes is now refused if any script of the import was.
- A repeated import skipped scripts that the mailbox had, so it missed a change of Dovecot's link. Always following the link would
  reverse a choice made here, and only reporting a difference would leave the wrong script running. The import cannot tell which
  side changed, so the script set records whether its choice is local, and the shard then refuses an import's activation.

`fileinto "Lists.dev"` also missed the imported folder `Lists/dev`, as did `INBOX.Lists.dev` from hosts with Courier's prefix.

| Option | Result |
| --- | --- |
| Try the other spelling at run time if a folder is missing | It changes every script's meaning, and `:create` still creates `Lists.new`. |
| An option of the import | The default stays wrong for one kind of host. |
| Rewrite constant names (chosen) | Rule editors show the right folder. It cannot reach a variable's value, so those names get the tag `:namespace`. |
