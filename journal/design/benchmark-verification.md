# Verifying every mailbox of a benchmark under live traffic

## Problem

The undo benchmark must say whether each of up to 2 million mailboxes is right, including what live traffic did while the
undo ran, without using the product's replay code. Three things make that hard: 500 million verbs do not fit in the load
machines' memory as a history; a client cannot see when its mailbox is cut over; and a timing needs several undos, while
loading the history takes minutes.

## Options

| Option | Verdict |
| --- | --- |
| Keep each mailbox's history and replay it in a naive model | Rejected without building: about 500 million records to keep, and the replay would repeat for each undo. |
| Ask the server for the history, or for the cutover's position | Rejected: a lost or reordered verb would then be missing from both sides of the comparison. |
| Keep live traffic away from messages whose verdict changes | Rejected: it avoids exactly the race that matters, "Empty Junk" against the cutover. |
| Apply each verb to both filters' timelines as it is acknowledged | **Chosen.** |

The standard incident ([realistic-benchmark.md](realistic-benchmark.md) has the other) has no copies or folder verbs, so each message's fate is independent of the others'. Its state on both
timelines packs into 19 bits, and an undo only switches the timeline that is live. Undos can then alternate between the
two filters on one loaded history, and each is verified.

While an undo is open, every verb on a message is applied both before and after the cutover, giving a small set of
candidate states. Each response and the final listing keep the candidates that agree; an empty set is a wrong mailbox. The
check is per message, so it would accept a mailbox whose messages were cut over at different instants. Atomicity of the
cutover is left to the fault tests.

## Consequences

- Listing a message over IMAP is a `Fetch` verb, so verification itself changes what the next undo must produce: dropped
  mail that was restored and listed goes to Junk when the faulty filter is put back. The model records this. Verification
  through the verb API shows nothing and logs nothing.
- A lock per mailbox would have limited a hot mailbox to one command per round trip, and charged the generator's queue to
  the server. Sessions claim single messages instead.
- Uncapped Zipf gives the first of 2 million mailboxes 7% of the verbs, 33 million, which no user produces in six hours
  and which could only be loaded serially. The weight is capped at 20 times the mean. Very large and very hot mailboxes
  are separate options, with their own latency figures.
- One known false alarm: if a listing is logged, its response is lost, and the cutover moves the listed mail before the
  retry, the model misses a `Fetch`. That can matter only to an undo back to the faulty filter.

## Departure from the initial design

The initial design lets the generator use only the public protocols and the CLI. `--verb-api` adds the shard client for
loading and verifying, because a history of this size cannot pass through a few front-ends in minutes. Live traffic, and
every measured latency, still use SMTP and IMAP.

## Generator cost

The loader runs the same blocking user code as the live traffic, on virtual threads. Against a stub shard server in
another process (real RPC, no storage), 8 million verbs took 20 µs of generator CPU per verb, with 1.06 requests per verb
and a flat profile. Limiting the scheduler to 3 carrier threads changed nothing. The goal was 15 µs; a callback-driven
copy of the user logic was not built, because adding load machines is cheaper than keeping two copies in agreement. At a
few thousand verbs/s the figure is about 200 µs, so it is meaningful only when the server keeps the generator busy.

The model also agrees with a second implementation for ordinary service: `bench re-execute` of 50,000 verbs against
Dovecot 2.3.19 with the exported filter left no wrong mailbox.
