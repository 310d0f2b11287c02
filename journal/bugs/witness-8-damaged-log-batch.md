# witness-8: a damaged log batch of the backup is not replaced (open)

**Found by** an independent tester (a model). After `backup verify` had named a damaged log batch, `backup create` succeeded without a warning for the 45 s tried, while every restore failed. Deleting the batch
repairs the backup. Damaged blocks are replaced, but damaged batches are not. No fix has been tried. Its script is listed in `tests/bug-tests/expected-failures.txt`.
