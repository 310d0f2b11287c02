package org.mailrewind.client;

import org.mailrewind.client.proto.UndoScope;

/** The meaning of an {@link UndoScope}. */
public final class UndoScopes {
    private UndoScopes() {}

    public static boolean contains(UndoScope scope, String address) {
        return (scope.getAddressesCount() == 0 && scope.getDomainsCount() == 0)
                || scope.getAddressesList().contains(address)
                || scope.getDomainsList().contains(address.substring(address.indexOf('@') + 1));
    }

    public static boolean listsOnlyMailboxes(UndoScope scope) {
        return scope.getAddressesCount() > 0 && scope.getDomainsCount() == 0;
    }

    /** Returns whether an address can be in both scopes. */
    public static boolean overlaps(UndoScope first, UndoScope second) {
        return first.equals(UndoScope.getDefaultInstance())
                || second.equals(UndoScope.getDefaultInstance())
                || first.getDomainsList().stream().anyMatch(second.getDomainsList()::contains)
                || first.getAddressesList().stream().anyMatch(address -> contains(second, address))
                || second.getAddressesList().stream().anyMatch(address -> contains(first, address));
    }
}
