# full-4: a write that is logged but unanswered after 2 s gets BYE (open)

**Found** by an independent tester (a model), at four times the peak traffic of the full size. P6 allows only a delay of 2 s or a retryable refusal.

**No tagged answer is right.** After 2 s the front-end has sent the command and received nothing, in both of these executions:

| Execution | Wrong answer |
| --- | --- |
| The shard has applied the command in time, and the answer is delayed. | `NO`: the client repeats an `APPEND`, and has two messages. |
| The leader stalls before a follower has stored the command, and is replaced. | `OK`: the write is lost. |

Overload can cause both without a fault. An expiry that the shard checks does not help in the first, and a longer wait breaks the 2 s. `BYE [UNAVAILABLE]` is the only answer that claims neither outcome.
Refusing writes earlier makes the case rarer, but cannot exclude a stall that begins after the admission.

**Test.** `history/logged_write_gets_bye_during_undo.py`, an expected failure.
