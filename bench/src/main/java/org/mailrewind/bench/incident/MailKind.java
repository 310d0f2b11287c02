package org.mailrewind.bench.incident;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;

/** The kinds of generated mail, with each one's share of the deliveries and the folder that each filter gives it. */
public enum MailKind {
    PERSONAL(61, Folder.INBOX, Folder.INBOX),
    NEWSLETTER(14, Folder.ARCHIVE, Folder.ARCHIVE),
    SPAM(10, Folder.JUNK, Folder.JUNK),
    VIRUS(2, Folder.NONE, Folder.NONE),
    MISFILED(9, Folder.JUNK, Folder.INBOX),
    DROPPED(3, Folder.NONE, Folder.INBOX),
    PHISHING(1, Folder.INBOX, Folder.JUNK),
    /** Appended by the user. */
    SENT(0, Folder.SENT, Folder.SENT),
    /** Appended by the user. */
    DRAFT(0, Folder.DRAFTS, Folder.DRAFTS);

    static final List<MailKind> DELIVERED =
            Arrays.stream(values()).filter(kind -> kind.percent > 0).toList();

    /** The share of the kinds to which the two filters give different verdicts. */
    static final int CHANGED_PERCENT = MISFILED.percent + DROPPED.percent + PHISHING.percent;

    private static final MailKind[] BY_CODE = values();
    private static final MailKind[] BY_PERCENTILE = Arrays.stream(BY_CODE)
            .flatMap(kind -> Collections.nCopies(kind.percent, kind).stream())
            .toArray(MailKind[]::new);

    private final int percent;
    private final Folder faultyFolder;
    private final Folder repairedFolder;

    MailKind(int percent, Folder faultyFolder, Folder repairedFolder) {
        this.percent = percent;
        this.faultyFolder = faultyFolder;
        this.repairedFolder = repairedFolder;
    }

    public static MailKind sample(RandomGenerator random) {
        return BY_PERCENTILE[random.nextInt(BY_PERCENTILE.length)];
    }

    /** Draws among the kinds whose verdict the repair changes, or else among the others. */
    public static MailKind sample(RandomGenerator random, boolean changed) {
        MailKind kind = sample(random);
        while ((kind.faultyFolder != kind.repairedFolder) != changed) {
            kind = sample(random);
        }
        return kind;
    }

    public static MailKind ofCode(int code) {
        return BY_CODE[code];
    }

    /** Returns a number for packed records. */
    @SuppressWarnings("EnumOrdinal") // Records are read only by the version that wrote them.
    public int getCode() {
        return ordinal();
    }

    public Folder getFolder(Filter filter) {
        return filter == Filter.FAULTY ? faultyFolder : repairedFolder;
    }
}
