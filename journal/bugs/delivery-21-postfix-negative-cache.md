# delivery-21: Postfix went on refusing a restored mailbox

**Found by** an independent tester (a model), area delivery.

**How it showed.** After one attempt at a deleted mailbox, Postfix with the manual's settings answered 550 although an undo
had restored it.

**Cause.** Postfix keeps a failed verification, and refreshes it only after 3 hours.

**Fix.** The manual's settings add `address_verify_negative_expire_time = 15s`, so the refusals end within that time.
Existing installations must add the line.

**What failed.** With `address_verify_negative_cache = no`, which the tester proposed, the deleted mailbox got a 4xx reply
instead of 550, so senders of misaddressed mail would retry for days.

**Test.** `bug-tests/delivery/postfix_bounces_mail_for_restored_mailbox.py` reads the settings from the manual. It was run
again and passes. There is no Java test.
