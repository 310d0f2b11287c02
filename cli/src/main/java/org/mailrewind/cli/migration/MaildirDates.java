package org.mailrewind.cli.migration;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Dates the files of one Maildir folder. A message's date is its file's modification time, unless a copy has reset that.
 * The delivery time in the file's name then replaces it.
 */
final class MaildirDates {
    /** Seconds since the epoch, and optionally microseconds. */
    private static final Pattern NAME_TIME = Pattern.compile("([1-9]\\d{8,9})[._](?:\\w*?M(\\d{1,6})(?!\\d))?");

    /** A delivery names its file before it writes it. */
    private static final Duration MAX_DELIVERY_DURATION = Duration.ofMinutes(1);

    private static final Duration MAX_COPY_DURATION = Duration.ofHours(1);
    private static final Duration MIN_COPIED_NAME_SPAN = Duration.ofDays(1);

    private final boolean isCopiedFolder;

    MaildirDates(List<Path> files) {
        isCopiedFolder = wereWrittenTogether(files);
    }

    Instant readDate(Path file) throws IOException {
        BasicFileAttributes attributes = Files.readAttributes(file, BasicFileAttributes.class);
        Instant modificationTime = attributes.lastModifiedTime().toInstant();
        Duration sinceCreation = Duration.between(attributes.creationTime().toInstant(), modificationTime);
        boolean isWriteTime = isCopiedFolder || sinceCreation.abs().compareTo(MAX_COPY_DURATION) <= 0;
        return findNameTime(file)
                .filter(time -> isWriteTime && time.plus(MAX_DELIVERY_DURATION).isBefore(modificationTime))
                .orElse(modificationTime);
    }

    /** Returns the sort key of a file without a UID. Its {@code date} can follow its delivery by the duration of a copy. */
    static Instant getSortTime(Path file, Instant date) {
        return findNameTime(file)
                .filter(time -> Duration.between(time, date).abs().compareTo(MAX_DELIVERY_DURATION) <= 0)
                .orElse(date);
    }

    /** Detects reset times also after a further copy that has preserved them. */
    private static boolean wereWrittenTogether(List<Path> files) {
        LongSummaryStatistics nameTimesMs = new LongSummaryStatistics();
        LongSummaryStatistics modificationTimesMs = new LongSummaryStatistics();
        for (Path file : files) {
            findNameTime(file).ifPresent(time -> nameTimesMs.accept(time.toEpochMilli()));
            modificationTimesMs.accept(file.toFile().lastModified());
            if (modificationTimesMs.getMax() - modificationTimesMs.getMin() > MAX_COPY_DURATION.toMillis()) {
                return false;
            }
        }
        return nameTimesMs.getCount() > 1
                && nameTimesMs.getMax() - nameTimesMs.getMin() > MIN_COPIED_NAME_SPAN.toMillis();
    }

    private static Optional<Instant> findNameTime(Path file) {
        Matcher matcher = NAME_TIME.matcher(file.getFileName().toString());
        return matcher.lookingAt()
                ? Optional.of(Instant.ofEpochSecond(Long.parseLong(matcher.group(1)))
                        .plus(Long.parseLong(Objects.requireNonNullElse(matcher.group(2), "0")), ChronoUnit.MICROS))
                : Optional.empty();
    }
}
