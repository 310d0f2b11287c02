package org.mailrewind.systemtests.reference;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A filter that selects one of its branches by an email's {@code X-Category} header, which is the branch's index. */
public record Filter(List<Branch> branches) {
    /** The built-in filter. */
    public static final Filter KEEP_ALL = new Filter(List.of());

    private static final List<Target> KEEP = List.of(new Target("INBOX", Set.of(), false));

    public record Target(String folder, Set<String> flags, boolean create) {}

    /**
     * The verdict for one category.
     *
     * @param targets empty for discard
     * @param requiredFolder unless null, the branch keeps the email in INBOX while this folder does not exist
     */
    public record Branch(List<Target> targets, @Nullable String requiredFolder) {}

    public List<Target> evaluate(int category, Set<String> folders) {
        if (category >= branches.size()) {
            return KEEP;
        }
        Branch branch = branches.get(category);
        return branch.requiredFolder() == null || folders.contains(branch.requiredFolder()) ? branch.targets() : KEEP;
    }

    public String toSieve() {
        StringBuilder script = new StringBuilder("require [\"fileinto\", \"imap4flags\", \"mailbox\"];\n");
        for (int category = 0; category < branches.size(); category++) {
            Branch branch = branches.get(category);
            String condition =
                    branch.requiredFolder() == null ? "true" : "mailboxexists \"" + branch.requiredFolder() + "\"";
            String actions = branch.targets().isEmpty()
                    ? "discard;"
                    : branch.targets().stream().map(Filter::formatAction).collect(Collectors.joining(" "));
            script.append("if allof (header :is \"X-Category\" \"" + category + "\", " + condition + ") { ")
                    .append(actions)
                    .append(" }\n");
        }
        return script.toString();
    }

    private static String formatAction(Target target) {
        String flags = String.join(" ", target.flags()).replace("\\", "\\\\");
        return "fileinto " + (target.create() ? ":create " : "") + ":flags \"" + flags + "\" \"" + target.folder()
                + "\";";
    }
}
