package braid.json;

import braid.model.ClusterSettings;
import braid.protocol.AdminProtocol.ClusterStatus;
import braid.protocol.AdminProtocol.MoveStatus;
import braid.protocol.AdminProtocol.NodeStatus;
import braid.protocol.AdminProtocol.ShardStatus;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A {@link ClusterStatus}, with its id as text, since a JSON number could not hold it. */
public record StatusView(
        String cluster,
        boolean available,
        boolean healthy,
        List<NodeView> nodes,
        List<ShardStatus> shards,
        List<String> problems,
        @Nullable ClusterSettings settings,
        List<MoveStatus> moves,
        int version) {
    /** A node; {@code local} is set only where its process can be seen. */
    public record NodeView(
            @JsonUnwrapped NodeStatus node,
            boolean safeToStop,
            @JsonUnwrapped @Nullable Local local) {}

    public record Local(@Nullable Long pid, String dir) {}

    public static StatusView of(ClusterStatus status) {
        return of(status, node -> null);
    }

    public static StatusView of(ClusterStatus status, Function<NodeStatus, @Nullable Local> locally) {
        return new StatusView(
                Long.toHexString(status.cluster()),
                status.available(),
                status.healthy(),
                status.nodes().stream()
                        .map(node -> new NodeView(node, node.neededBy().isEmpty(), locally.apply(node)))
                        .toList(),
                status.shards(),
                status.problems(),
                status.settings(),
                status.moves(),
                status.version());
    }
}
