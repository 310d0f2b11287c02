# Evaluating only what a repair changes

## Problem

The filter was a third of a replay, although a repair usually edits a few rules, and history records each verdict.

## Design

`ScriptDifference` aligns the commands and branches of the recorded filter version with the repair's, and writes a third
Sieve script, the *detector*. It discards an email if two aligned tests disagree, or if a branch is selected that only one
script has or whose block differs. Any other email runs the same actions in both scripts, so its recorded verdict stands.
The rest get the whole repair script.

- The prototype needed two scripts of the same structure. Adding, deleting or moving a rule is as common as editing one, so
  the alignment allows those too.
- Emitting source text keeps the compiler and the evaluator unaware of all this.
- The new verdict cannot be inferred from the old one: `Junk` does not tell which rule chose it.

## When it does not apply

| Case | Reason |
| --- | --- |
| An extension or test outside `SyntaxTree`'s allow-list, such as `variables`, `duplicate`, `spamtest` or `mailboxexists` | It may have side effects, or read more than the email. |
| An edited `body` or `hasflag` test, or an unconditional action | The detector would read every body, need the script's state, or report everything. |
| The detector has over two thirds as many tests as a repair without a body test | It would save nothing. |
| A repeat | Its verdict came from its own trace headers, and replay reads the first delivery's. |
| A delivery before feature level 2 | Release 0.1.0 decodes some headers and bodies differently. |
| A delivery up to the last email that a salvage replaced | The content may have changed. |
| `undo verify` | It checks the shortcut. |

## Result

By itself it took the warm replay from 2.6–3.2 to 2.0–2.5 µs per verb on the standard incident, and from 3.4–4.0 to 2.4–3.3
on the realistic one ([method](replay-segments.md#method)). A header edit beside an unchanged body rule reads only the bodies
of reported emails; that was not timed. `ScriptDifferenceTest` and `ReplayShortcutsTest` compare random edits with full
evaluation.
