package org.mailrewind.faulttests.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** Reads from the storage nodes' metrics how many mailboxes they have accepted from leaders since its creation. */
public final class FollowerProbe {
    private static final String COUNTER_NAME = "mailrewind_undo_follower_mailboxes_total";

    private record Baseline(String url, long count) {}

    private final AdminClient admin;
    private final Map<String, Baseline> baselinesByNode = new HashMap<>();

    public FollowerProbe(AdminClient admin) {
        this.admin = admin;
        for (JsonNode node : admin.get("/cluster").required("nodes")) {
            if (node.path("role").asText().equals("storage") && node.hasNonNull("admin_port")) {
                String url = "http://" + node.path("host").asText() + ":" + node.get("admin_port");
                admin.readCounter(url, COUNTER_NAME)
                        .ifPresent(count ->
                                baselinesByNode.put(node.required("name").asText(), new Baseline(url, count)));
            }
        }
    }

    public Set<String> getNodeNames() {
        return baselinesByNode.keySet();
    }

    /** Returns a lower bound: a restart resets the node's counter, and a node that does not answer counts as 0. */
    public long countMailboxes(String nodeName) {
        Baseline baseline = baselinesByNode.get(nodeName);
        return baseline == null
                ? 0
                : Math.max(0, admin.readCounter(baseline.url(), COUNTER_NAME).orElse(0) - baseline.count());
    }
}
