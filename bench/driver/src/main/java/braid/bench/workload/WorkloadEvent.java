package braid.bench.workload;

import java.util.List;

/** Something done to the cluster at a time. {@code name} is the file's word for the action. */
public record WorkloadEvent(double at, String name, Action action) {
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

    /** Which traffic a cut drops, as its nodes see it. */
    public enum Direction {
        BOTH,
        IN,
        OUT
    }

    public record Nodes(Choice choice, List<Integer> listed) {}

    public record OnNodes(Step step, Nodes nodes) implements Fault {}

    public record Pause(Nodes nodes, double seconds) implements Fault {}

    /** Pauses of {@code pauseSeconds}, one every {@code everySeconds}. */
    public record Stutter(Nodes nodes, double seconds, double pauseSeconds, double everySeconds) implements Fault {}

    /** A fault that the nodes inflict on themselves, for a time. */
    public sealed interface Switched extends Fault {
        double seconds();
    }

    /** {@code spared} are nodes that stay in touch with both sides. */
    public record Cut(Nodes nodes, double seconds, boolean clients, Direction direction, List<Integer> spared)
            implements Switched {}

    /** With {@code megabits} 0 there is no cap. */
    public record SlowLink(Nodes nodes, double seconds, double delayMillis, double lossShare, double megabits)
            implements Switched {}

    /** With {@code mebibytes} 0 there is no cap. */
    public record SlowDisk(Nodes nodes, double seconds, double syncMillis, double mebibytes) implements Switched {}

    /** A step of an upgrade. Each waits for the one before it. */
    public sealed interface UpgradeStep extends Fault {
        @Override
        default Nodes nodes() {
            return new Nodes(Choice.LISTED, List.of());
        }
    }

    /** Restarts all nodes in turn, with the next release or this one. The {@code nodes} are killed instead of stopped. */
    public record Roll(boolean toNext, Nodes nodes) implements UpgradeStep {}

    public record FinishUpgrade() implements UpgradeStep {}

    public record Move(int from, int to, double share) implements Action {}

    public record SetStreams(int streams) implements Action {}

    public record AddNodes(int count) implements Action {}

    public record RemoveNodes(Nodes nodes) implements Action {}
}
