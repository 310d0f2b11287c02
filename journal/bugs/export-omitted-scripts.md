# An export omitted the user's scripts

User filters were added after `mailbox export`, and only the import learned of them. A mailbox restored from its backup had no
rules, forwards or vacation reply, and neither command said so.

The export now writes Dovecot's layout, which the import already read.

| Choice | Rejected | Why |
| --- | --- | --- |
| Directory `mailrewind-sieve`, with the link inside | `sieve` and `.dovecot.sieve` in the root | Maildir++ takes a dot entry in the root for a folder. An existing `sieve` directory may be the user's, and a repeated export deletes files. |
| A deleted script leaves the backup | Keeping it, like deleted mail | `include :optional` would run it again, and the import could exceed the script limit. |
| An unusual name is in a second file | Percent-encoding | A legal name can exceed 255 bytes even before encoding. |
