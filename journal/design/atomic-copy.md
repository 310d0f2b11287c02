# An atomic COPY (B3, cycle-1, cycle-4)

**Problem.** Each page of 500 messages was visible at once. A killed front-end left 1,000 of 16,384 copies, which the
client's retry duplicated. Four patches kept a begun COPY going: a 50 s retry, a quota reservation, an exemption from
password changes, and replacements for removed messages. The last caused cycle-1 and cycle-4.

**Decision.** The pages go to the mailbox's overlay, and one command publishes them. Only this design was built; the
others were rejected on paper.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Who computes the rows | Every replica, from the front-end's pages. The stage is in the rows, so it survives a failover. | The leader, as for a cutover: a job's life cycle, and a restart at each failover. Committing first and rolling forward: the mailbox is locked meanwhile. |
| A live write to a source | Stages that source again. | A restart: one STORE every few seconds starves a large COPY. |
| UIDs | No gap at first, and a growing one after each restart. A busy destination pays one restart. | A cutover's fixed gap of 2^18, which uses up a folder's UIDs in about 16,000 commands. |
| Ids | Listed in the record, since a withdrawn copy leaves a hole in the ordinals. | Jumping to a reserved future position: positions also count verbs. |
| History | One row per source, read in slices. | One whole record: by the memory meter, over 1 GB for a million messages. |
| Quota | Checked at each page and at the publication. | A reservation, which is needless once a COPY can fail late. |
| During an upgrade | The pages of 0.3.0, from the `legacy` packages. | Refusing every large COPY until the level rises. |

**Cost.** Milliseconds over IMAP in three alternating runs, on a local cluster with one shard and a heavily loaded machine.
The folder had 102,400 messages of 800 emails. Folding the overlay afterwards writes each row again, and was not timed.

| Messages | 0.3.0 | Staged |
| --- | --- | --- |
| 10 | 9, 8, 7 | 12, 7, 8 |
| 1,000 | 36, 31, 34 | 51, 42, 34 |
| 100,000 | 2,942, 2,682, 2,682 | 2,994, 2,903, 2,726 |
