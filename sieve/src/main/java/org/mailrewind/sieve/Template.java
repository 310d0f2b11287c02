package org.mailrewind.sieve;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A string argument, in which each {@code ${name}} stands for a variable (RFC 5229 section 3). Immutable. */
final class Template {
    /** Covers the slowest use of an expansion, such as quoting it or parsing it as flags. */
    static final int STEPS_PER_CHARACTER = 8;

    /** The expansion and its copies, or the names of one-letter flags. */
    private static final int MEMORY_PER_CHARACTER = 32;

    private static final Pattern REFERENCE = Pattern.compile("\\$\\{(?:([A-Za-z_]\\w*+)|0*(\\d{1,9}))}");

    private static final Pattern REFERENCE_WITH_NAMESPACE =
            Pattern.compile("\\$\\{(?:((?i:global\\.)?[A-Za-z_]\\w*+)|0*(\\d{1,9}))}");

    /** Literal text and lower-case variable names in turn, starting and ending with text. */
    private final List<String> parts = new ArrayList<>();

    /**
     * @param expands whether the script has required {@code variables}; otherwise {@code text} is literal
     * @param hasGlobals whether it has required {@code include}, which adds {@code ${global.name}}
     */
    Template(String text, boolean expands, boolean hasGlobals) {
        int literalStart = 0;
        Matcher reference = (hasGlobals ? REFERENCE_WITH_NAMESPACE : REFERENCE).matcher(text);
        while (expands && reference.find()) {
            parts.add(text.substring(literalStart, reference.start()));
            parts.add(reference.group(reference.group(1) != null ? 1 : 2).toLowerCase(Locale.ROOT));
            literalStart = reference.end();
        }
        parts.add(text.substring(literalStart));
    }

    static boolean areConstant(List<Template> templates) {
        return templates.stream().allMatch(template -> template.parts.size() == 1);
    }

    /**
     * Returns a function that parses the expansions of {@code templates}. Constant ones are parsed now, and an {@link
     * IllegalArgumentException} of {@code parser} is then a syntax error at {@code location}; otherwise it is a runtime error.
     */
    static <T> Function<Evaluation, T> bindParser(
            List<Template> templates, Token location, Function<List<String>, T> parser) throws SieveSyntaxException {
        if (areConstant(templates)) {
            try {
                T constant = parser.apply(templates.stream()
                        .map(template -> template.parts.getFirst())
                        .toList());
                return _ -> constant;
            } catch (IllegalArgumentException e) {
                throw location.createError(String.valueOf(e.getMessage()));
            }
        }
        return evaluation -> {
            try {
                List<String> expansions = expandAll(templates, evaluation.getVariables());
                long characterCount = 0;
                for (String expansion : expansions) {
                    characterCount += expansion.length();
                }
                evaluation.addSteps(STEPS_PER_CHARACTER * characterCount);
                evaluation.addMemory(MEMORY_PER_CHARACTER * characterCount);
                T result = parser.apply(expansions);
                evaluation.addMemory(-MEMORY_PER_CHARACTER * characterCount);
                return result;
            } catch (IllegalArgumentException e) {
                throw new SieveRuntimeException(e);
            }
        };
    }

    /** The variables of one argument yield at most {@link SieveScript#MAX_SOURCE_BYTES} characters together. */
    private static List<String> expandAll(List<Template> templates, Variables variables) {
        List<String> expansions = new ArrayList<>(templates.size());
        long substitutedLength = 0;
        for (Template template : templates) {
            StringBuilder expansion = new StringBuilder(template.parts.getFirst());
            for (int index = 1; index < template.parts.size(); index += 2) {
                String value = variables.getValue(template.parts.get(index));
                substitutedLength += value.length();
                if (substitutedLength > SieveScript.MAX_SOURCE_BYTES) {
                    throw new IllegalArgumentException(
                            "an argument's variables exceed " + SieveScript.MAX_SOURCE_BYTES + " characters");
                }
                expansion.append(value).append(template.parts.get(index + 1));
            }
            expansions.add(expansion.toString());
        }
        return expansions;
    }
}
