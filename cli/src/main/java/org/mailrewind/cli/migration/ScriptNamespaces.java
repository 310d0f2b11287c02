package org.mailrewind.cli.migration;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.mailrewind.model.FolderNames;
import org.mailrewind.sieve.FolderNamespace;
import org.mailrewind.sieve.FolderReferences;

/** Infers Dovecot's namespace separator and prefix, which a Maildir does not record, from the folders that scripts name. */
final class ScriptNamespaces {
    private ScriptNamespaces() {}

    static FolderNamespace inferNamespace(List<FolderReferences> scripts, MaildirTree tree) {
        Set<String> folders =
                tree.directories().stream().map(tree::getFolderName).collect(Collectors.toSet());
        List<String> names =
                scripts.stream().flatMap(FolderReferences::streamNames).toList();
        List<String> candidates = Stream.concat(
                        names.stream(), scripts.stream().flatMap(FolderReferences::streamAssignedValues))
                .toList();
        long dotCount = countFolders(candidates, folders, FolderNamespace.DOT, FolderNamespace.INBOX_DOT);
        long slashCount = countFolders(candidates, folders, FolderNamespace.SLASH, FolderNamespace.INBOX_SLASH);
        // The dot is the default of Maildir++, where only the listescape plugin with another separator permits it in a
        // name.
        boolean usesDots = dotCount != slashCount
                ? dotCount > slashCount
                : tree.hasMaildirPlusPlusLayout()
                        && folders.stream().noneMatch(folder -> folder.contains("."))
                        && names.stream().noneMatch(name -> name.contains("/"));
        FolderNamespace plain = usesDots ? FolderNamespace.DOT : FolderNamespace.SLASH;
        FolderNamespace prefixed = usesDots ? FolderNamespace.INBOX_DOT : FolderNamespace.INBOX_SLASH;
        return countLevels(candidates, folders, prefixed) > countLevels(candidates, folders, plain) ? prefixed : plain;
    }

    private static long countFolders(
            List<String> names, Set<String> folders, FolderNamespace plain, FolderNamespace prefixed) {
        return names.stream()
                .filter(name ->
                        folders.contains(plain.translateName(name)) || folders.contains(prefixed.translateName(name)))
                .count();
    }

    /** Counts ancestors too, since a script can name a folder that it has not created yet. */
    private static long countLevels(List<String> names, Set<String> folders, FolderNamespace namespace) {
        return names.stream()
                .map(namespace::translateName)
                .flatMap(name -> Stream.concat(Stream.of(name), FolderNames.listAncestors(name).stream()))
                .filter(name -> !name.equals(FolderNames.INBOX)
                        && folders.stream()
                                .anyMatch(folder -> folder.equals(name) || FolderNames.isDescendant(folder, name)))
                .count();
    }
}
