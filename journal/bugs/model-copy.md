# model-copy: a move by COPY leaves an extra copy in the model (open)

**Found** by a run of 175,500 histories of `tests/undo-model/check_invariants.py`, after its exemption for revoked imports was narrowed.

`check_invariants.py --first-seed 12648 --seed-count 1`, and seed 13297, break invariant 9: a move by `COPY` leaves an extra copy in Trash or Junk. No mail is lost. CI's 500 seeds
do not reach it. It has not been shown on a cluster, and no fix has been tried.
