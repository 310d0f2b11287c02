# Two false alarms of UndoPropertyTest

A longer run failed at two seeds. In both the checker was wrong, and the product followed the rules.

| Seed | Difference | Cause | Fix |
| --- | --- | --- | --- |
| -297, `commandSequencesMatchModel` | A return had `\Flagged`, and the model's had not. | One `EXPUNGE` removed two messages of a guarded email. Rule 9 returns the last removed, in both implementations. The shard's verb named them in UID order, and the step driver gave them to the model in id order. | `UidOrders` passes each removal's order to the model. The rules now state the order. |
| -56, `storeMatchesModel` | A follow-up notice lacked one record. | The user had expunged that email at position 336, and the horizon had passed it. The rules omit reclaimed emails, but the checker kept every record. | The checker drops a record exactly when the removal of the email's last message has expired. |

| Rejected option | Why |
| --- | --- |
| Return the oldest of the removed messages | No user gains, and it changes the effect of logged verbs, so it needs a rules version. |
| Split a removal into one verb per message, as for copies | The comparison would no longer cover removals of several messages. |
| Ask the store whether the email is reclaimed | The checker would accept an email that was reclaimed too early. |

Both histories are tests of their own.
