# The history checker reported mail that its user had moved again

- **Found by:** an independent tester (a model), area core.
- **Symptom:** `check_history.py` reported RUL-7 for two messages in Work. Each had been expunged there, restored by an undo, and moved to Work again after the last expunge.
  The product was right.
- **Cause:** any expunge in Work made the checker require INBOX.
- **Fix:** a move of that message that starts after its last expunge allows Work. The notice must still list the return.
- **Test:** the same record has no violation, and `alter_record.py` gets 23 of 23 alterations reported.
