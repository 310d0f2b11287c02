# B4: a user who outran a staged cutover had writes refused until it ended

**Found by** a model that read the project's records.

**Symptom.** Once a user's writes had used up a cutover's budget for rework, all writes and deliveries of that mailbox were refused for
the rest of the stage and for the folding of its overlay. Both grow with the mailbox.

**Cause.** The refusal was what guaranteed that the cutover ends, and nothing lifted it.

**Fix.** `WriteThrottle` admits writes again whenever the stage has made up for the previous ones and gained 16 parts. The remaining work
falls with each round, so the cutover still ends. A refusal lasts for the rework that the user's own last writes caused, plus those parts.
The folding refuses nothing, because no write conflicts with it.

**Cost.** The cutover of such a mailbox takes more parts.

**Test.** `CutoverProgressTest.refusalOfWritesDoesNotLastForTheRestOfALargeCutover` allows 40 consecutive parts. Without the admission
it measured 110. The other cases of that class keep their limits, and now look for a refusal at every part instead of the last.
