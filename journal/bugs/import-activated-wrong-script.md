# An import activated a script that Dovecot did not run (sieve-2)

A tester found two cases by reading `SettingFiles` and `ScriptImporter`, and reproduced both. Each could discard mail.

- Dovecot marks the active script with a link whose name is configurable, so every `*.sieve` link counted as that mark. A link
  from the script directory to a shared template is only a stored script. Accepting only `.dovecot.sieve` would lose the active
  script of hosts that changed the name, so the link's location decides.
- `include :optional` of a script that the import refused was skipped at run time, and the remaining rules saw mail that the
  missing ones would have stopped. An active script with includes is now refused if any script of the import was.
