package org.mailrewind.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.text.Normalizer;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/**
 * The address of a mailbox or an alias, which is also its login name.
 *
 * @param value the address; the constructor folds it to lower case and Unicode NFC
 */
public record Address(String value) implements Comparable<Address> {
    /** RFC 5321 4.5.3.1.3, without the angle brackets. */
    public static final int MAX_LENGTH_BYTES = 254;

    private static final String SPECIAL_CHARACTERS = "()<>[]:;\\,\"";

    /** @throws IllegalArgumentException unless the value has the unquoted form {@code local@domain} */
    public Address {
        value = Normalizer.normalize(value.toLowerCase(Locale.ROOT), Normalizer.Form.NFC);
        // IDNA2008 allows the two joiners in some scripts. They are invisible, so such a domain keeps its ASCII
        // spelling.
        int domainIndex = value.indexOf('@') + 1;
        if (value.indexOf(0x200C, domainIndex) >= 0 || value.indexOf(0x200D, domainIndex) >= 0) {
            value = value.substring(0, domainIndex) + DomainNames.toAscii(value.substring(domainIndex));
        }
        if (value.getBytes(UTF_8).length > MAX_LENGTH_BYTES) {
            throw new IllegalArgumentException("an address must not exceed " + MAX_LENGTH_BYTES + " bytes");
        }
        for (int index = 0; index < value.length(); index++) {
            char character = value.charAt(index);
            if (Character.isISOControl(character)
                    || Character.isSpaceChar(character)
                    || Character.getType(character) == Character.FORMAT
                    || SPECIAL_CHARACTERS.indexOf(character) >= 0) {
                throw new IllegalArgumentException(String.format(
                        Locale.ROOT, "an address must not contain U+%04X, found at index %d", (int) character, index));
            }
        }
        int separatorIndex = value.indexOf('@');
        if (separatorIndex < 1 || separatorIndex == value.length() - 1 || separatorIndex != value.lastIndexOf('@')) {
            throw new IllegalArgumentException("the address '" + value + "' must have the form local@domain");
        }
    }

    public String getDomain() {
        return value.substring(value.indexOf('@') + 1);
    }

    /**
     * Returns this address, followed by those with the other spellings of its domain and of its sigmas. An account is stored under the
     * spelling that created it, so a lookup tries each in turn.
     */
    public List<Address> listSpellings() {
        Set<Address> spellings = new LinkedHashSet<>();
        for (String localPart : listLocalParts()) {
            for (String domain : DomainNames.listSpellings(getDomain())) {
                try {
                    spellings.add(new Address(localPart + "@" + domain));
                } catch (IllegalArgumentException _) {
                    // No account can have a spelling that is too long or otherwise invalid.
                }
            }
        }
        return List.copyOf(spellings);
    }

    /** A capital sigma has two lower cases: the final one may end each word, only the last, or none. */
    private List<String> listLocalParts() {
        String localPart = value.substring(0, value.indexOf('@'));
        String medial = localPart.replace('ς', 'σ');
        return medial.indexOf('σ') < 0
                ? List.of(localPart)
                : List.of(
                        localPart,
                        medial.replaceAll("(?<=\\p{L})σ(?!\\p{L})", "ς"),
                        medial.replace('σ', 'Σ').toLowerCase(Locale.ROOT),
                        medial);
    }

    /** Returns text that is equal for all spellings of this address. */
    public String getComparisonKey() {
        return value.substring(0, value.indexOf('@') + 1).replace('ς', 'σ') + DomainNames.toAscii(getDomain());
    }

    @Override
    public int compareTo(Address other) {
        return value.compareTo(other.value);
    }

    @Override
    public String toString() {
        return value;
    }

    /**
     * Returns the domain that {@code text} names, with or without a leading {@code @}, as {@link #getDomain} spells it.
     *
     * @throws IllegalArgumentException if no address can have that domain
     */
    public static String parseDomain(String text) {
        try {
            return new Address("postmaster@" + text.strip().replaceFirst("^@", "")).getDomain();
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException("'" + text + "' is not a domain such as example.org", e);
        }
    }
}
