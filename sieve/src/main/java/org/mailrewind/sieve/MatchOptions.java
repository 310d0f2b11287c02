package org.mailrewind.sieve;

import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.mailrewind.mime.HeaderField;
import org.mailrewind.sieve.Token.Kind;

/** The tagged arguments of a test that compares strings (RFC 5228 2.7), with their defaults. */
final class MatchOptions {
    enum MatchType {
        IS,
        CONTAINS,
        MATCHES,
        REGEX,
        VALUE,
        COUNT;

        boolean hasCaptures() {
            return this == MATCHES || this == REGEX;
        }
    }

    private MatchType matchType = MatchType.IS;
    private IntPredicate relation = order -> order == 0;
    private Collation collation = Collation.ASCII_CASEMAP;
    private AddressPart addressPart = AddressPart.ALL;
    private boolean percent;
    private long fieldIndex;
    private boolean countsFromLast;
    private @Nullable Function<Evaluation, ZoneOffset> zone = _ -> ZoneOffset.UTC;
    private ValueSource bodySource = new BodySource.Text();

    /** Reads the tags that follow the name of {@code test}. */
    MatchOptions(TokenReader reader, Token test) throws SieveSyntaxException {
        Set<String> givenOptions = new HashSet<>();
        while (reader.peek().kind() == Kind.TAG) {
            Token tag = reader.read(Kind.TAG, "a tag");
            String option = readOption(reader, test, tag);
            if (!givenOptions.add(option)) {
                throw tag.createError(test.describe() + " takes only one " + option);
            }
        }
        if (countsFromLast && !hasFieldIndex()) {
            throw test.createError("':last' needs ':index'");
        }
        if (collation == Collation.ASCII_NUMERIC && (matchType == MatchType.CONTAINS || matchType.hasCaptures())) {
            throw test.createError("the comparator i;ascii-numeric works only with :is, :value and :count");
        }
    }

    /** Returns the name of the option that {@code tag} sets. */
    private String readOption(TokenReader reader, Token test, Token tag) throws SieveSyntaxException {
        String constantName = tag.text().substring(1).toUpperCase(Locale.ROOT);
        switch (tag.text()) {
            case ":is", ":contains", ":matches", ":regex", ":value", ":count" -> {
                matchType = MatchType.valueOf(constantName);
                if (matchType == MatchType.REGEX) {
                    reader.checkExtension(tag, "regex");
                } else if (matchType == MatchType.VALUE || matchType == MatchType.COUNT) {
                    reader.checkExtension(tag, "relational");
                    relation = parseRelation(reader.read(Kind.STRING, "a relation such as \"ge\""));
                }
                return "match type";
            }
            case ":comparator" -> {
                collation = readCollation(reader);
                return "comparator";
            }
            case ":all", ":localpart", ":domain", ":user", ":detail" -> {
                if (test.text().equals("address") || test.text().equals("envelope")) {
                    addressPart = AddressPart.valueOf(constantName);
                    if (addressPart == AddressPart.USER || addressPart == AddressPart.DETAIL) {
                        reader.checkExtension(tag, "subaddress");
                    }
                    return "address part";
                }
            }
            case ":text", ":raw", ":content" -> {
                if (test.text().equals("body")) {
                    bodySource = readBodySource(reader, tag);
                    return "body transform";
                }
            }
            case ":percent" -> {
                if (test.text().equals("spamtest")) {
                    reader.checkExtension(tag, "spamtestplus");
                    percent = true;
                    return "':percent'";
                }
            }
            case ":index", ":last" -> {
                if (Set.of("header", "address", "date").contains(test.text())) {
                    reader.checkExtension(tag, "index");
                    if (tag.text().equals(":last")) {
                        countsFromLast = true;
                    } else {
                        fieldIndex = readFieldIndex(reader);
                    }
                    return tag.describe();
                }
            }
            case ":zone" -> {
                if (test.text().equals("date") || test.text().equals("currentdate")) {
                    zone = reader.readArgument("a time zone such as \"+0100\"", DatePart::parseZone);
                    return "time zone";
                }
            }
            case ":originalzone" -> {
                if (test.text().equals("date")) {
                    zone = null;
                    return "time zone";
                }
            }
            default -> {}
        }
        throw tag.createError(test.describe() + " does not take " + tag.describe());
    }

    private static long readFieldIndex(TokenReader reader) throws SieveSyntaxException {
        Token number = reader.read(Kind.NUMBER, "a field's index");
        long index = Long.parseLong(number.text());
        if (index == 0) {
            throw number.createError("the first field has the index 1");
        }
        return index;
    }

    private static IntPredicate parseRelation(Token relation) throws SieveSyntaxException {
        return switch (relation.text().toLowerCase(Locale.ROOT)) {
            case "gt" -> order -> order > 0;
            case "ge" -> order -> order >= 0;
            case "lt" -> order -> order < 0;
            case "le" -> order -> order <= 0;
            case "eq" -> order -> order == 0;
            case "ne" -> order -> order != 0;
            default ->
                throw relation.createError(
                        "unknown relation " + relation.describe() + "; use gt, ge, lt, le, eq or ne");
        };
    }

    private static Collation readCollation(TokenReader reader) throws SieveSyntaxException {
        Token name = reader.read(Kind.STRING, "a comparator name in quotes");
        return switch (name.text().toLowerCase(Locale.ROOT)) {
            case "i;octet" -> Collation.OCTET;
            case "i;ascii-casemap" -> Collation.ASCII_CASEMAP;
            case "i;ascii-numeric" -> {
                reader.checkExtension(name, "comparator-i;ascii-numeric");
                yield Collation.ASCII_NUMERIC;
            }
            default ->
                throw name.createError(
                        "unknown comparator " + name.describe() + "; use i;ascii-casemap, i;octet or i;ascii-numeric");
        };
    }

    private static ValueSource readBodySource(TokenReader reader, Token tag) throws SieveSyntaxException {
        if (!tag.text().equals(":content")) {
            return tag.text().equals(":raw") ? new BodySource.Raw() : new BodySource.Text();
        }
        List<Token> types = reader.readStringList("a content type in quotes");
        return new BodySource.Content(
                types.stream().map(type -> type.text().toLowerCase(Locale.ROOT)).collect(Collectors.toSet()));
    }

    MatchType getMatchType() {
        return matchType;
    }

    /** Accepts the result of comparing a value with a key. */
    IntPredicate getRelation() {
        return relation;
    }

    Collation getCollation() {
        return collation;
    }

    AddressPart getAddressPart() {
        return addressPart;
    }

    boolean isPercent() {
        return percent;
    }

    ValueSource getBodySource() {
        return bodySource;
    }

    boolean hasFieldIndex() {
        return fieldIndex > 0;
    }

    /** Returns the fields named {@code names}, or with {@code :index} at most one of them (RFC 5260 section 6). */
    Stream<HeaderField> selectFields(Evaluation evaluation, List<String> names) {
        if (!hasFieldIndex()) {
            return evaluation.streamFields(names);
        }
        long skipCount = countsFromLast ? evaluation.streamFields(names).count() - fieldIndex : fieldIndex - 1;
        return skipCount < 0
                ? Stream.empty()
                : evaluation.streamFields(names).skip(skipCount).limit(1);
    }

    /** The default zone is UTC, so that every node gets the same result. */
    OffsetDateTime convertZone(Evaluation evaluation, OffsetDateTime date) {
        return zone == null ? date : date.withOffsetSameInstant(zone.apply(evaluation));
    }
}
