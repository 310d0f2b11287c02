package org.mailrewind.model;

import java.text.Normalizer;
import java.util.Locale;
import java.util.Set;

/**
 * The folders into which moving a message is a deletion. Many mail programs ignore the special-use attributes,
 * and create a trash or junk folder of their own. Replicas and replays must agree on the names.
 */
public final class DisposalFolders {
    /** In lower case and NFC. */
    private static final Set<String> NAMES = Set.of(
            "bin",
            "bulk mail",
            "deleted",
            "deleted items",
            "deleted messages",
            "junk",
            "junk e-mail",
            "junk email",
            "junk mail",
            "spam",
            "trash",
            // German, French, Spanish, Italian, Portuguese, Dutch
            "gelöschte elemente",
            "gelöschte objekte",
            "junk-e-mail",
            "papierkorb",
            "corbeille",
            "courrier indésirable",
            "éléments supprimés",
            "correo no deseado",
            "elementos eliminados",
            "papelera",
            "cestino",
            "posta eliminata",
            "posta indesiderata",
            "itens eliminados",
            "itens excluídos",
            "lixeira",
            "ongewenste e-mail",
            "prullenbak",
            "verwijderde items",
            // Swedish, Danish, Norwegian, Polish, Russian, Japanese, Chinese
            "borttagna objekt",
            "papperskorg",
            "slettet post",
            "slettede elementer",
            "elementy usunięte",
            "kosz",
            "корзина",
            "удаленные",
            "ゴミ箱",
            "削除済みアイテム",
            "已删除邮件");

    private DisposalFolders() {}

    /** Before rules version 3, only Junk and Trash count. */
    public static boolean contains(String name, RulesVersion version) {
        return version.isAtLeast(RulesVersion.V3) ? contains(name) : FolderNames.isJunkOrTrash(name);
    }

    public static boolean contains(String name) {
        if (FolderNames.isPermanent(name)) {
            return FolderNames.isJunkOrTrash(name);
        }
        // Programs that were set up for another server keep their folders below INBOX.
        boolean hasPrefix = name.startsWith(FolderNames.INBOX + "/") || name.startsWith(FolderNames.INBOX + ".");
        String leaf = hasPrefix ? name.substring(FolderNames.INBOX.length() + 1) : name;
        return NAMES.contains(Normalizer.normalize(leaf, Normalizer.Form.NFC).toLowerCase(Locale.ROOT));
    }
}
