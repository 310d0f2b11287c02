package org.mailrewind.cli.migration;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The names of Gmail's system labels in one language. Google Takeout translates them, and does not name the language.
 *
 * @param folders the labels for the inbox, sent mail and the like. They identify a file without unread mail, so they are
 *     listed only where {@code unread} is known from real exports: with a wrong one, all mail would count as read.
 */
record GmailLanguage(String unread, String opened, Set<String> starred, Set<String> drafts, Set<String> folders) {
    static final GmailLanguage ENGLISH =
            of("Unread", "Opened", "Starred", "Draft|Drafts", "Inbox|Sent|Archived|Starred|Draft|Drafts|Trash");

    private static final List<GmailLanguage> LANGUAGES = List.of(
            ENGLISH,
            of("Ungelesen", "Geöffnet", "Markiert", "Entwurf|Entwürfe", "Posteingang|Gesendet|Archiviert"),
            of(
                    "Non lus",
                    "Ouvert",
                    "Favoris|Suivis|Messages suivis",
                    "Brouillon|Brouillons",
                    "Boîte de réception|Envoyé|Messages envoyés|Archivés|Messages archivés"),
            of("No leídos", "Abierto", "Destacado|Destacados", "Borrador|Borradores", "Recibidos"),
            of("Nepřečtené", "Otevřeno", "S hvězdičkou", "Koncept|Koncepty", "Doručené|Odesláno"),
            of("Da leggere", "Aperto", "Speciali", "Bozza|Bozze", ""),
            of("Ongelezen", "Geopend", "Met ster", "Concept|Concepten", ""),
            of("Não lida", "Aberto", "Com estrela", "Rascunho|Rascunhos", ""),
            of("Não lidas", "Aberto", "Com estrela", "Rascunho|Rascunhos", ""),
            of("Nieprzeczytane", "Otwarte", "Oznaczone gwiazdką", "Wersje robocze", ""),
            of("Непрочитанные", "Открытые", "Помеченные", "Черновик|Черновики", ""),
            of("未読", "開封済み", "スター付き", "下書き", ""));

    private static GmailLanguage of(String unread, String opened, String starred, String drafts, String folders) {
        return new GmailLanguage(unread, opened, splitNames(starred), splitNames(drafts), splitNames(folders));
    }

    private static Set<String> splitNames(String names) {
        return names.isEmpty() ? Set.of() : Set.of(names.split("\\|"));
    }

    /**
     * Returns the language of a file, given the labels of each message that has any. It is one whose {@code unread} label
     * occurs, or whose system labels are on most messages: a user's own label can have another language's name.
     */
    static Optional<GmailLanguage> detect(List<List<String>> labelsByMessage) {
        return LANGUAGES.stream()
                .filter(language -> countMessages(labelsByMessage, Set.of(language.unread)) > 0
                        || 2 * countMessages(labelsByMessage, language.listIdentifyingLabels())
                                > labelsByMessage.size())
                .max(Comparator.comparingLong(
                        language -> countMessages(labelsByMessage, Set.of(language.unread, language.opened))));
    }

    private Set<String> listIdentifyingLabels() {
        return folders.isEmpty()
                ? Set.of()
                : Set.copyOf(Stream.concat(folders.stream(), Stream.of(opened)).toList());
    }

    private static long countMessages(List<List<String>> labelsByMessage, Set<String> names) {
        return labelsByMessage.stream()
                .filter(labels -> !Collections.disjoint(names, labels))
                .count();
    }
}
