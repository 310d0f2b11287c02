package org.mailrewind.systemtests.reference;

/** The parts of the specification that the model can leave out, to show that a comparison notices their absence. */
public enum Rule {
    RULE_1_DELIVERIES,
    RULE_1_ORDINALS,
    RULE_1_REPEATS,
    RULE_2_MISSING_MESSAGES,
    RULE_3_FLAGGING,
    RULE_4_MOVING,
    RULE_5_COPY_FLAGS,
    RULE_5_COPY_SOURCE,
    RULE_6_DELETING,
    RULE_6_COPIED_IS_HANDLED,
    RULE_6_OPENED_IS_HANDLED,
    RULE_6_HANDLING_EXPIRES,
    RULE_7_EXPUNGING,
    RULE_8_DELETING_FOLDER,
    RULE_9_FOLDERS,
    RULE_10_PURGING,
    RULE_11_LIMITS,
    RECORDED_SKIPS,
    REVERTS
}
