# What an import treats as the same message, folder state and address

Release 0.1.0 exited with 0 after several wrong imports. These decisions were reasoned and checked against Dovecot 2.3.19;
none was timed.

## Existing messages

0.1.0 kept one record per source file for 7 days. It knew nothing of mail that had arrived by SMTP, so a mailbox's own
export was duplicated, and it outlived its message, so nothing was restored.

| Option | Outcome |
| --- | --- |
| Trust UIDVALIDITY and UID | Mailboxes created in the same second share a UIDVALIDITY, and new mail can take a UID. A false match loses mail. |
| Index every email by digest | One more row per delivery for a rare command, and 0.1.0's mail has none |
| Match bytes anywhere in the mailbox | Importing one mbox file into a second folder would store nothing |
| Match bytes per folder, on demand (chosen) | Costs nothing for an empty destination. Otherwise the source is read twice, and the cluster hashes the messages whose size occurs in it. |

The record remains, but counts only while its email is in some folder. That makes an upload safe to retry and recognizes
moved messages. An export's file names carry email ids, which do the same without a time limit.

Combining the two has a trap. Of two identical messages, the survivor is paired with the first, and the record of the
second then suppresses the restoration. The importer therefore tries the paired copies too.

## MODSEQ

Dovecot keeps MODSEQs only in its binary index, which backups often omit. A new UIDVALIDITY would make clients download
everything. A constant floor fails on the second migration between two Mailrewind clusters. The floor is therefore the
time in microseconds, which also stays below 2^53 for clients that parse numbers as doubles. It makes a message's MODSEQ
an 8-byte varint.

## Dots in exported folder names

0.1.0 wrote a dot as `&AC4-`. That is not canonical modified UTF-7, so Dovecot lists the folder and cannot open it.
Nested directories would need `LAYOUT=fs` for every export. The `listescape` form, `\2e`, opens in a default Dovecot and
has its exact name with the plugin.

## Gmail's labels

Folders were rejected: a message has several labels, and Takeout translates the system ones, so a German "Geöffnet" would
become a folder. Keywords lose nothing and keep the documented destination.

## Internationalized domains

A mailbox's id and shard are a hash of its address, so normalizing addresses would strand the mailboxes that 0.1.0 created
under the other spelling. Lookups try the given spelling and then the other, which costs ASCII domains nothing.
`java.net.IDN` maps `straße.example` to the different domain `strasse.example`, so the conversion uses ICU.
