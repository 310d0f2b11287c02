package org.mailrewind.faulttests.history;

import java.util.Map;

/** The {@code changes.json} of one undo notice, as the compensation flag of each listed subject. */
public record Notice(String undoId, Map<String, Boolean> compensationBySubject) {}
