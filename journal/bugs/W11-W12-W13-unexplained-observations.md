# Three observations from development (W11, W12, W13)

**Found by** the developers, each during a measurement. Each experiment below ran once, on real processes.

## W11: replicas differed after a restart on another build (explained)

The guess was a change of the development format. Replicas flush at different entries, so after a kill each applies another part of the log again. A build
that gives those entries another effect at the same feature level then makes them differ.

To test that, a cluster of three opened an undo. One node stopped gracefully, two were killed, and all started on a build that stores one more field for an
undo at level 3.

| First build | Result within 100 s |
| --- | --- |
| A development build of level 3, without that field | `Checksum mismatch` in the first compared range, between the stopped node and the two killed ones |
| The same build as afterwards | 4 ranges compared, all equal |
| Release 0.2.0 | 4 ranges compared, all equal |

So that procedure suffices for the symptom, and does not cause it between releases, whose changes wait for the feature level. The original data is gone, so
this does not exclude a second cause.

## W12: wrong mailboxes in a benchmark (explained)

The guess was a second generator on the same mailboxes, whose writes the first one's record lacks. `bench undo` loaded 24 mailboxes and ran its undo phase.
Alone, it verified 0 wrong mailboxes. With a second process on a copy of the record, which ran for the first 6 s, it reported 6. The original run had 5, after an
overlap of 7 s. The verifier was right about its record, and the product was not at fault in this experiment.

## W13: `imaptest qresync` once found differing MODSEQs (not reproduced)

Eight QRESYNC sessions appended, stored flags (also silently, and on UIDs not yet announced), fetched bodies and expunged in one folder for a minute, on a
loaded machine. After every 200 actions, each session's cached MODSEQs were compared with a full `FETCH`. There was no difference in 126 checkpoints on 0.2.0, or in
116 on this release. An independent tester (a model) had found none in 191. On e4f329e9, another ran `imaptest` with `qresync` and the one-line patch: no error in 156,750 commands.
Other stress runs aborted on `imaptest`'s own assertions: without that patch, at a shutdown during a checkpoint, and at start-up. Only the last also occurred against Dovecot;
the tester traced the first two in `imaptest`'s source.

imap-3 and imap-4 could each leave a stale MODSEQ, and both are fixed. Whether one of them was the cause is unknown. There is no script, because nothing fails.
