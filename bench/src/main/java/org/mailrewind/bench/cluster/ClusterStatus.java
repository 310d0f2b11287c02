package org.mailrewind.bench.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The output of {@code cluster status}. */
public record ClusterStatus(boolean healthy, List<Node> nodes) {
    /** One node, with every field that the command printed for it. */
    public record Node(JsonNode json) {
        public String getName() {
            return json.required("name").asText();
        }

        public boolean isUp() {
            return json.required("state").asText().equals("up");
        }

        public long getPid() {
            return json.required("pid").asLong();
        }

        public String getRpcAddress() {
            return json.required("rpc_address").asText();
        }

        public Path getDataDirectory() {
            return Path.of(json.required("data_directory").asText());
        }

        /** Returns the address of a listener: {@code imap}, {@code smtp} or {@code lmtp}. */
        public InetSocketAddress getAddress(String protocol) {
            return new InetSocketAddress(
                    json.required("host").asText(),
                    json.required(protocol + "_port").asInt());
        }
    }

    static ClusterStatus parse(JsonNode json) {
        return new ClusterStatus(
                json.required("healthy").asBoolean(),
                json.required("nodes").valueStream().map(Node::new).toList());
    }

    public List<Node> getFrontends() {
        return listRole("frontend");
    }

    public List<Node> getStorageNodes() {
        return listRole("storage");
    }

    /** Returns the cores of the machines that run storage nodes. Nodes on one host share its cores. */
    public int countStorageCores() {
        Map<String, Integer> coresByHost = new HashMap<>();
        for (Node node : getStorageNodes()) {
            coresByHost.put(
                    node.json().path("host").asText(), node.json().path("cores").asInt());
        }
        return coresByHost.values().stream().mapToInt(Integer::intValue).sum();
    }

    public Node getNode(String name) {
        return nodes.stream()
                .filter(node -> node.getName().equals(name))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("The cluster has no node named " + name));
    }

    private List<Node> listRole(String role) {
        return nodes.stream()
                .filter(node -> node.json().required("role").asText().equals(role))
                .toList();
    }
}
