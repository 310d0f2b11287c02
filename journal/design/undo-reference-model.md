# Checking undo against an independent model

## Problem

`ReplayPropertyTest` compares streaming replay with a full replay, but both use the product's applier, and neither goes
through the store. A rule that was coded wrongly, or a fault in resolving UIDs, staging or forwarding, would pass it.

## Design

`systemtests.reference` was written from `docs/design/undo-rules.md` without reading the `model` or `replay` source. It keeps the
whole history and replays it from the empty mailbox for every undo. `UndoPropertyTest` sends requests to a real shard
(RocksDB, state machine, undo engine; one replica, no log) and compares after every request.

| Question | Options | Choice |
| --- | --- | --- |
| Who assigns positions and UIDs? | Predict them, or read them from the store. | Read them. The rules leave their values open, so predicting them would copy the product. The model still predicts which verbs are logged, and `UidChecker` checks what IMAP requires of UIDs. |
| A shard per history? | One per history, one for all, or one per 25. | 25 mailboxes share a shard and its sequence of undos. That exercises batches and scopes, and opening the shard takes 2% of the CPU time. |
| How do writes meet a cutover? | Real threads, or a stepped engine. | The test runs the engine's tasks itself, and each proposal is a task. A write can then fall exactly between preparing and logging a cutover, or between two staging commands, and a seed repeats. |
| Where are rules disabled? | In the product, or in the model. | In the model, so that the product needs no switches that break it. The comparison is symmetric. All 19 variants fail it. |

The model accepts either answer in one case: whether a message that a repeat created again is still *seen*. The rules
make that depend on the timeline that was live at the time. It affects the `compensation` field, not the mailbox.

Not generated: folder hierarchies, commands over more than one page (500 messages), `UNCHANGEDSINCE`, points in time,
and expiry. The module tests and system tests cover those by example only.

`UndoCyclesIT` uses the same model on real processes. A client cannot know where a cutover fell among its commands, so
the test takes that from the mailbox's history, and requires the rest of the history to be the client's acknowledged
writes in order.

## Findings

| Finding | Cause | Outcome |
| --- | --- | --- |
| A `MOVE` failed with an internal error (1 of the first 240 seeds). | It named a forwarded UID, which rule 6 skipped, and the follow-up notice, which that skip replaced. The response then looked for the old notice. `STORE` had the same fault. | Product bug. Fixed, with a case in `ForwardingTest`. |
| The store forwarded more UIDs than the model. | It forwards every *seen* message, since `APPENDUID` and `COPYUID` also reveal UIDs. It does so from a removed folder, and across a mailbox's deletion. | The store is right. The page was incomplete, and now says so. |
| A compressed range named a message that had arrived after the client's view. | The model counted only the forwarded UIDs of such a range. | Model bug: the client wrote that UID. |
| Reasons differed after reverting an undo whose scope had left the mailbox out. | The model ignored that undo's rewind point. | Model bug. |
| Seed 4,933 reported that a commit did not finish. | The test polled without waiting, and used up its 20,000 polls in seconds while a stage waited for the 200 ms maintenance timer on a loaded machine. | Test bug. It now waits, and the seed passes. |

No history ended with different contents because of a replay rule.

Trying the runbook showed that a password change does not end a hijacker's open IMAP session. Checking the password on
every request would add a row read to each, so sessions now check it once a minute ([review](review.md)).

When an unrelated change broke the comparison, all 19 tests with a disabled rule still passed, because any violation
satisfied them. Each now also requires its failing seed to pass with every rule enabled.

## Runs

On a 32-core machine that other work kept at a load of 35 to 220, so the times are upper bounds.

| Run | Result |
| --- | --- |
| `UndoPropertyTest`, seeds 1 to 400, 8 threads | 10,000 histories, 317,692 verbs, 26,744 cutovers, 6,575 forwarded UIDs, 648 follow-up notices. No violation; 83 s. |
| The same scenarios, seeds 1 to 26,000, on the store shortly before `3b795c4` | 650,000 histories. No violation; seed 4,933 stopped as described above. |
| Seeds 26,001 to 40,000, on `0ce7080`, 24 threads | The other 350,000 of the million: 11,143,544 verbs, 924,441 cutovers, 232,014 forwarded UIDs. No violation; 841 s. |
| `UndoCyclesIT` | 20 undos over 12 mailboxes, with 2,680 changes and 302 writes to forwarded UIDs. Every mailbox equalled the model after each; 92 s. |

## The port for release 0.4.0

The rules were replaced, so `systemtests.reference` was written again, from `tests/undo-model` and the specification, before the product's code existed.

| Question | Options | Choice |
| --- | --- | --- |
| Which families does the port replay? | The affected ones, as the Python model and the product do; or all, from the empty mailbox. | All. Invariant 8 says that both agree, so the comparison checks rules 2 and 3 instead of repeating them. |
| Is the port right? | | It passes the Python model's examples, from the same files. On 20,000 random histories it first differed in 145. In 134 the Python model gave INBOX ordinal 0 live, unlike the server, and was corrected. In the other 11 the two test drivers stop forwarding a retired UID at different steps. |
| How is a mismatch minimized? | Shrink a `Scenario`, whose 25 mailboxes share their undos; or add histories of steps. | Steps. Any subsequence of them is a valid history, so removing one at a time works, and the result can be pasted into an examples file. `Scenario` stays for UIDs, notices, staging and interference. |
| How is a disabled rule detected? | Search up to 150,000 histories per rule, as before; or pin a seed. | Pinned seeds. If the generator changes, the failure message has the new seed. |

The Java invariants run on 1,000,000 histories of the port found two losses in the rules themselves:
[returned mail](../bugs/returned-mail-is-not-shown-again.md) and [stale uploads](../bugs/stale-upload-ends-guard.md). Both come from
what the Python driver simplifies: it logs every `Fetch`, and its uploads name their true source.

The fault checker had 400 lines of "may" and "must" predicates over the cutovers' intervals. It now enumerates the orders of one email's writes and cutovers
(`GuardedDeletion`), which also checks that opened and deleted mail stays deleted. For an undo of release 0.3.0 in the upgrade suite it accepts
either release's treatment of `\Seen` and of a return's revert; it no longer models 0.1.0 and 0.2.0.

The first comparison with the product found one wrong result, in about a tenth of the `Scenario` seeds. If one repair gave an email a new verdict and also cancelled a verb on it,
the email could be visited twice, and the second replay started at the cancelled verb. The steps missed it because each of their undos had one part; `repair-cancel` has both.

One difference remains, in 1 of 2,100 further histories of steps (`-Doracle.seed=115`). A live forwarded deletion finds an unguarded family by its bytes alone, so it misses an
edition with other bytes, and returns a message that the port lets go. That keeps a copy too many, and is among the limits in the specification.
