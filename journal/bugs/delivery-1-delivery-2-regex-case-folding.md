# delivery-1, delivery-2: a regex key with U+1C80 never finished compiling

**Found by** an independent tester (a model), area delivery.

**How it showed.** A filter that copied text of the email into a `:regex` key left a request thread spinning for each
email with U+1C80, until the node took no mail. `filter set` hung on `[\x{0400}-\x{FFFF}]`.

**Cause.** RE2/J 1.8 folds case by following mappings until it is back at the first character. It takes them from an old
table of its own and otherwise from the JDK, which maps U+1C80 to U+1C88 to capitals that map to other letters. A scan of
all code points found exactly these nine cycles that do not close.

**Fix.** `Re2jInternals.closeFoldCycles` enters the nine characters in the library's table as folding to themselves. The
class is in the library's package, so a version without that table fails the build. It changes no earlier verdict, because
every key that it affects used to hang.

**Rejected.** RE2/J 1.9 ends the loop too, but by its commit log it also changes how alternations with mixed case are
factored and stops folding letters above U+1044F. Folding only ASCII changes documented behaviour. Committed repairs are
evaluated again in every later replay, so either could change an earlier undo's result.

**Cost.** The nine variants match only themselves.

**Test.** `RegexPatternTest` compiles every character that has a case mapping, and a wide range.
Both cases timed out with the correction removed. Both scripts were run again and pass.
