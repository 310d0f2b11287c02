# An import lost the subscription of a folder named " "

**Found by** an independent tester (a model), area operator's tools.

**How it showed.** It was a lead from the code, which the test below reproduced.

**Cause.** Blank lines of the subscription file were dropped.

**Fix.** A line of spaces counts if that folder exists.

**Test.** `SourceReadersTest.readsTheSubscriptionOfABlankFolderName` failed without the fix.
