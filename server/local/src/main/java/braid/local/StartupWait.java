package braid.local;

import braid.client.BraidClient;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.protocol.AdminProtocol.NodeStatus;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Asks a local cluster, as a client, until it has come as far as wanted. A node's crash ends the wait with its cause. */
record StartupWait(LocalCluster cluster, List<LocalNode> nodes, Duration patience) {
    private static final Duration ATTEMPT = Duration.ofSeconds(1);

    void init() {
        retry(cluster.servers(), client -> client.await(client.admin().initCluster()));
    }

    /** Waits until every node is up and trusted, and every shard has its preferred leader. */
    void awaitReady() {
        retry(cluster.servers(), client -> client.await(client.admin().awaitReady()));
    }

    /** Waits until each of these nodes is a member or has ended, as a removed one does when it is turned away. */
    void awaitMembers(List<Integer> started) {
        // What they believe of themselves may be out of date, so the others are asked first.
        String others = cluster.running().stream()
                .filter(id -> !started.contains(id))
                .map(cluster::address)
                .collect(Collectors.joining(","));
        retry(others.isEmpty() ? cluster.servers() : others, client -> {
            List<Integer> members = client.await(client.admin().status()).nodes().stream()
                    .map(NodeStatus::id)
                    .toList();
            for (int id : started) {
                if (!members.contains(id) && cluster.pid(id).isPresent()) {
                    LockSupport.parkNanos(LocalNode.POLL_NANOS);
                    throw new BraidException(ErrorCode.UNAVAILABLE, "Node " + id + " has not joined the cluster.");
                }
            }
        });
    }

    private void retry(String servers, Consumer<BraidClient> question) {
        try (BraidClient client = BraidClient.builder()
                .servers(servers)
                .credentials(cluster.credentials())
                .timeout(ATTEMPT)
                .build()) {
            long deadline = System.nanoTime() + patience.toNanos();
            while (true) {
                try {
                    question.accept(client);
                    return;
                } catch (BraidException notYet) {
                    nodes.forEach(LocalNode::requireNoCrash);
                    if (notYet.code() == ErrorCode.UNAUTHENTICATED
                            && cluster.authority().exists()) {
                        return; // The first token was revoked, so there is no way to ask.
                    }
                    if (!notYet.isRetryable() || System.nanoTime() - deadline > 0) {
                        throw notYet;
                    }
                }
            }
        }
    }
}
