package braid.local;

import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;

/**
 * The cluster to start.
 *
 * @param port node 0's port, or {@link #ANY_PORT}
 * @param settings for each node, more lines of its configuration file, which may replace the usual ones
 * @param javaOptions more options for every node's JVM
 * @param programs what a node runs, asked at each of its starts
 * @param detached whether the nodes outlive the process that starts them
 * @param secured whether a new cluster gets certificates and a first token
 */
public record ClusterPlan(
        int nodes,
        int port,
        IntFunction<Map<String, String>> settings,
        List<String> javaOptions,
        IntFunction<Program> programs,
        boolean detached,
        boolean secured) {
    public static final int ANY_PORT = 0;

    /** Returns a plan for nodes on free ports that end with this process, however it ends. */
    public static ClusterPlan of(int nodes) {
        return new ClusterPlan(nodes, ANY_PORT, node -> Map.of(), List.of(), node -> Program.current(), false, false);
    }

    public ClusterPlan withPort(int first) {
        return new ClusterPlan(nodes, first, settings, javaOptions, programs, detached, secured);
    }

    public ClusterPlan withSettings(Map<String, String> forAll) {
        return withSettings(node -> forAll);
    }

    public ClusterPlan withSettings(IntFunction<Map<String, String>> byNode) {
        return new ClusterPlan(nodes, port, byNode, javaOptions, programs, detached, secured);
    }

    public ClusterPlan withJavaOptions(List<String> options) {
        return new ClusterPlan(nodes, port, settings, options, programs, detached, secured);
    }

    public ClusterPlan withPrograms(IntFunction<Program> byNode) {
        return new ClusterPlan(nodes, port, settings, javaOptions, byNode, detached, secured);
    }

    public ClusterPlan detach() {
        return new ClusterPlan(nodes, port, settings, javaOptions, programs, true, secured);
    }

    public ClusterPlan withSecurity(boolean wanted) {
        return new ClusterPlan(nodes, port, settings, javaOptions, programs, detached, wanted);
    }
}
