# wire-4: Sieve and SEARCH missed text that spans two UTF-16 encoded words

- **Found by:** an independent tester (a model), area clients.
- **Cause:** adjacent words are joined before decoding, so the second byte order mark stayed as U+FEFF.
- **Fix:** from the decoding of 0.3.0, a UTF-16 or UTF-32 word that starts with a mark is decoded separately, unless the previous one ends within a code unit.
- **Test:** two cases of `HeaderBlockTest.decodesEncodedWords` failed without the fix. `utf16_words_keep_byte_order_mark.py` exits with 0.
