package org.mailrewind.server.config;

import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.mailrewind.rpc.NodeAddress;
import org.mailrewind.security.IpNetwork;
import org.mailrewind.security.ListenerOptions;
import org.mailrewind.security.TlsMode;

/** One entry of {@code listeners}. */
public record ListenerSettings(
        @Setting("The protocol.") MailProtocol protocol,

        @Setting("The address to bind. On a non-loopback address, a login requires TLS.")
        NodeAddress listen,

        @Setting("Default: `starttls` when the `tls` section is present, otherwise `none`.") @Nullable
        TlsMode tls,

        @Setting(
                "Addresses or CIDR networks that must send a PROXY header (version 1 or 2). No other peer may send one.")
        List<IpNetwork> trustedProxies,

        @Setting(value = "The limit on open connections.", defaultValue = "" + ListenerOptions.DEFAULT_MAX_CONNECTIONS)
        int maxConnections,

        @Setting(
                value = "The limit for one IPv4 address or IPv6 /64. Loopback clients are exempt.",
                defaultValue = "" + ListenerOptions.DEFAULT_MAX_CONNECTIONS_PER_CLIENT)
        int maxConnectionsPerClient) {

    /** The protocols of a front-end. */
    public enum MailProtocol {
        IMAP,
        SMTP,
        LMTP,
        MANAGESIEVE,
        SOCKETMAP
    }

    public TlsMode getTlsMode(boolean hasCertificate) {
        if (tls != null) {
            return tls;
        }
        return hasCertificate ? TlsMode.STARTTLS : TlsMode.NONE;
    }

    /** The service name: {@code imap}, or {@code imaps} with implicit TLS. */
    public String getServiceName() {
        return protocol.name().toLowerCase(Locale.ROOT) + (tls == TlsMode.IMPLICIT ? "s" : "");
    }
}
