package braid.bench.workload;

import java.util.List;

/** Something done to the cluster at a time. {@code name} is the file's word for the action. */
public record Event(double at, String name, Action action) {
    /** What is done. */
    public sealed interface Action {}

    /** An action that needs a hand on the nodes' processes or folders. */
    public sealed interface Fault extends Action {
        Nodes nodes();
    }

    /** Steps that happen to each node in the listed order. */
    public enum Step {
        KILL,
        RESTART,
        WIPE_DISK,
        COPY_DISK,
        RESTORE_DISK
    }

    /** How an event names its nodes. */
    public enum Choice {
        LISTED,
        BUSIEST,
        DOWN
    }

    public record Nodes(Choice choice, List<Integer> listed) {}

    public record OnNodes(Step step, Nodes nodes) implements Fault {}

    public record Pause(Nodes nodes, double seconds) implements Fault {}

    public record Cut(Nodes nodes, double seconds, boolean clients) implements Fault {}

    public record Move(int from, int to, double share) implements Action {}

    public record SetStreams(int streams) implements Action {}

    public record AddNodes(int count) implements Action {}

    public record RemoveNodes(Nodes nodes) implements Action {}
}
