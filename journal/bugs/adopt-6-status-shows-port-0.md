# Status showed port 0 for an absent listener (adopt-6)

**Found by** an independent tester (a model), area manual.

**Cause.** The command line and the console printed the API's 0.

**Fix.** Both print a dash. The API keeps its integer, which existing clients read.

**Tests.** `CommandLineTest.statusShowsNoPortForAnAbsentListener` failed without the fix. `ConsoleIT.showsAnUnknownOperationAnIncompleteCancellationAndNoAbsentPort`
covers the console.
