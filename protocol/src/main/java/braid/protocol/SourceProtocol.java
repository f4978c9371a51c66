package braid.protocol;

import static braid.protocol.Arguments.require;

import braid.link.LinkProtocol.Done;
import braid.link.Request;
import braid.model.Limits;
import braid.wire.Message;
import braid.wire.Since;
import braid.wire.Tag;
import braid.wire.Vocabulary;
import java.util.List;

/** Managing the sources, which capture databases into tables. Tags 1570 to 1589, and 2790. Every request is safe to repeat. */
public final class SourceProtocol implements Vocabulary.Protocol {
    /**
     * What a source captures, and where it writes. It holds no secret.
     *
     * @param passwordFile a file on the nodes, or empty
     * @param passwordVariable a variable in the nodes' environment, or empty
     * @param tables patterns such as {@code public.orders} or {@code shop.*}
     * @param excluded patterns of the tables that are left out even so
     * @param into what the names of its tables in Braid start with, before a dot. Sources can share it.
     * @param partitions of each table that it makes
     */
    public record SourceSpec(
            String name,
            String url,
            String passwordFile,
            String passwordVariable,
            List<String> tables,
            List<String> excluded,
            String into,
            int partitions) {
        private static final int MOST_CHARS = 16 << 10;

        /** Returns the name under which the source writes. */
        public String writerName() {
            return tableNamed(name);
        }

        /** Refuses what is wrong for any database. No refusal repeats the URL or the variable, which may hold a secret. */
        public void validate() {
            require(
                    name.matches("[a-z0-9_]{1,40}"),
                    "A source's name has 1 to 40 lower-case letters, digits and underscores.");
            require(
                    into.matches("[A-Za-z0-9_][A-Za-z0-9_-]{0,39}"),
                    "The start of the tables' names has 1 to 40 of the letters A to Z, digits, '_' and '-'.");
            require(
                    passwordFile.isEmpty() || passwordVariable.isEmpty(),
                    "A password is in a file or in the environment, not in both.");
            require(
                    partitions >= 1 && partitions <= Limits.PARTITIONS,
                    "A table has 1 to %d partitions, not %d.",
                    Limits.PARTITIONS,
                    partitions);
            require(toString().length() <= MOST_CHARS, "A source's settings have at most %d characters.", MOST_CHARS);
        }

        /** Returns the name of one of the tables in Braid, or with a star the pattern for all. */
        public String tableNamed(String rest) {
            return into + "." + rest;
        }
    }

    public enum SourceState {
        STARTING,
        RUNNING,
        PAUSED,
        /** It tries again by itself. */
        FAILING,
        /** It has stopped, since it cannot send everything that follows its checkpoint. */
        NEEDS_REPAIR,
        /** Its slot is gone, and the catalog is about to forget it. */
        DROPPED,
        /** Its node does not answer. */
        UNREACHABLE
    }

    public enum TableState {
        LIVE,
        COPYING,
        /** Its changes are left out until its problem is mended. Then it is copied. */
        SUSPENDED
    }

    /** One of the database's tables, and the table in Braid that it is written to. */
    public record SourceTable(String name, String into, TableState state, String problem) {}

    /**
     * How a source is doing, as its node sees it.
     *
     * @param completeThroughMicros all commits to its live tables up to this time of the database's are saved; 0 if unknown
     * @param lagMillis the age of that time, or until it is known, for how long this node has tried
     * @param heldWalBytes how much log the database keeps for the source, or -1 if this node does not reach the database
     */
    @Tag(1570)
    public record SourceProgress(
            SourceState state,
            String problem,
            long completeThroughMicros,
            long lagMillis,
            long heldWalBytes,
            List<SourceTable> tables)
            implements Message {
        private static final long FAR_BEHIND_MILLIS = 30_000;

        public static SourceProgress of(SourceState state, String problem) {
            return new SourceProgress(state, problem, 0, 0, -1, List.of());
        }

        public SourceProgress withoutLiveTables() {
            return new SourceProgress(
                    state,
                    problem,
                    completeThroughMicros,
                    lagMillis,
                    heldWalBytes,
                    tables.stream()
                            .filter(table -> table.state != TableState.LIVE)
                            .toList());
        }

        public boolean isStopped() {
            return state == SourceState.FAILING
                    || state == SourceState.NEEDS_REPAIR
                    || state == SourceState.UNREACHABLE;
        }

        public boolean isFarBehind() {
            return lagMillis > FAR_BEHIND_MILLIS;
        }

        public long count(TableState wanted) {
            return tables.stream().filter(table -> table.state == wanted).count();
        }

        /** Returns the tables that are suspended, or whose copy keeps failing. */
        public List<SourceTable> troubled() {
            return tables.stream().filter(table -> !table.problem.isEmpty()).toList();
        }
    }

    @Tag(1571)
    public record SourceStatus(SourceSpec spec, long identity, int node, boolean dropping, SourceProgress progress)
            implements Message {}

    /** Checks the database, and refuses with all that has to change there. */
    @Tag(1572)
    public record AddSource(long ticket, SourceSpec spec) implements Request<Done> {}

    /** Gives a source other settings, after the same check. It keeps its slot. */
    @Since(9)
    @Tag(2790)
    public record ReplaceSettings(long ticket, SourceSpec spec) implements Request<Done> {}

    @Tag(1573)
    public record ListSources() implements Request<SourceList> {}

    /** Leaves out the tables that are live. */
    @Tag(1574)
    public record SourceList(List<SourceStatus> sources) implements Message {}

    /** With {@code settled}, it is {@code BUSY} for as long as the source is starting. */
    @Tag(1575)
    public record ShowSource(String name, boolean settled) implements Request<SourceStatus> {}

    public enum Steering {
        PAUSE,
        RESUME,
        REPAIR
    }

    @Tag(1576)
    public record SteerSource(long ticket, String name, Steering steering) implements Request<Done> {}

    /** Has some tables copied again, or with none named all. */
    @Tag(1577)
    public record BackfillSource(String name, List<String> tables) implements Request<Done> {}

    /** Is {@code BUSY} until the slot is gone, unless it is to be left. Does nothing to a later source of the name. */
    @Tag(1578)
    public record DropSource(String name, long identity, boolean leaveSlot) implements Request<Done> {}
}
