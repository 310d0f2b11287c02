package org.mailrewind.systemtests.property;

import java.util.Objects;
import java.util.function.Supplier;

/** The properties under test. A failure names the one that does not hold. */
enum Checker {
    STORE_EQUALS_MODEL("the reference model"),
    RESPONSE_EQUALS_MODEL("the reference model"),
    RECORDS_EQUAL_MODEL("the reference model"),
    EMPTY_REPAIR_CHANGES_NOTHING("invariant 6"),
    REPEATED_UNDO_CHANGES_NOTHING("invariant 6"),
    DELIVERIES_EQUAL_REPAIRED_FILTER("invariant 10"),
    MESSAGE_COUNT_IS_BOUNDED("invariant 4"),
    NOTICE_LISTS_EVERY_DIFFERENCE("invariant 11"),
    REWIND_POINT_IS_IRRELEVANT("invariant 8"),
    ACKNOWLEDGED_VERB_SURVIVES("P1"),
    DELIVERY_HAPPENS_ONCE("P2"),
    NO_EMAIL_IS_LOST("P1 and P2"),
    IDENTITY_IS_STABLE("P3"),
    HISTORY_KEEPS_ORDER("P4"),
    TIMELINE_NEVER_REGRESSES("P5"),
    UIDS_ONLY_ASCEND("RFC 9051 2.3.1.1"),
    UID_VALIDITY_IS_CONSTANT("the cutover rules"),
    UNMOVED_MESSAGE_KEEPS_UID("the cutover rules");

    private final String source;

    Checker(String source) {
        this.source = source;
    }

    void check(boolean condition, Supplier<String> description) {
        if (!condition) {
            throw new Violation(this, description.get());
        }
    }

    void checkEqual(Object actual, Object expected, String subject) {
        check(
                Objects.equals(actual, expected),
                () -> subject + "\n  actual:   " + actual + "\n  expected: " + expected);
    }

    /** A property does not hold. Any other exception is a fault of the test or a crash of the product. */
    static final class Violation extends AssertionError {
        private static final long serialVersionUID = 1;

        Violation(Checker checker, String description) {
            super(checker + " (" + checker.source + "): " + description);
        }
    }
}
