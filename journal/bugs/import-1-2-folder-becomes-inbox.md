# A folder was imported as INBOX (import-1, import-2)

**Found by** an independent tester (a model).

**Cause.** `MaildirTree` took any directory that contained all others for the root. That was the [fix of tools-6](tools-4-6-import-misnames-folders.md),
for `HOME/mail`. It also caught the only folder of a nested tree, `Projects/2020`. And the named directory was always a root, also `backup/.Invoices`.

**Fix.** A directory below the named one is a root only with evidence: a root's control file, or the name `mail` or `Maildir`. The named
directory is a folder if it has a Maildir++ name, or lies inside a tree with such control files. `--folder` renames the top folder.

| Option | Why not |
| --- | --- |
| Refuse a tree with one unmarked directory | A valid nested tree would stop importing. A wrong guess now gives a folder that can be renamed, not mixed mail. |
| An ancestor named `Maildir` marks a root | `/var/maildir/ann` would become the folder `ann`. |

**Tests.** `MaildirImportIT` has both cases, which fail with 0.3.0. `MaildirLayoutTest` has 13 layouts.

**Missed at first.** A second tester (a model) found nested folders that still became INBOX: one named `Mail`, and any in a tree with an `INBOX` directory
but no control files, as mbsync writes it. Ancestors now outrank the name `Mail`, and `INBOX/cur` marks a root if no control file does. A `cur` directory
alone does not: a stray one above the users' Maildirs would turn each INBOX into a folder. A byte order mark also hid a control file's first line.

**nested-1.** That left `cur` above and no control file as a guess for INBOX. It is ambiguous, so the import now refuses it and asks for `--folder`.
