# Each sigma spelling of a login had its own guess limit (wire-3)

**Found by** an independent tester (a model), area clients.

**How it showed.** An address with Greek sigmas allowed 80 wrong passwords in 6 s.

**Cause.** The throttle's key, `Address.getComparisonKey`, did not fold the final sigma, although the lookup of an account does.

**Fix.** The key folds it. A batch of `mailbox create` uses the same key, so it now takes such spellings for one address.

**Tests.** `AddressTest` failed without the fix. `sigma_spellings_multiply_guesses.py` passes.
