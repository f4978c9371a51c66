package braid.json;

import braid.protocol.SourceProtocol.SourceProgress;
import braid.protocol.SourceProtocol.SourceSpec;
import braid.protocol.SourceProtocol.SourceStatus;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A source as JSON. What its node does not know is null. In a list of sources, {@code captured} lacks the live tables. */
public record SourceView(
        String name,
        String state,
        @Nullable String problem,
        boolean dropping,
        int node,
        @Nullable String completeThrough,
        @Nullable Long lagMs,
        @Nullable Long heldWalBytes,
        String postgres,
        @Nullable String passwordFile,
        @Nullable String passwordEnv,
        List<String> tables,
        List<String> exclude,
        String into,
        int partitions,
        List<Captured> captured) {

    public record Captured(
            String table,
            String into,
            String state,
            @Nullable String problem) {}

    /** The drop of a source, or with {@code applied} false its preview. */
    public record Drop(boolean applied, SourceView source) {}

    /** What the command line and HTTP are told of a new source. A null or an empty list stands for the default. */
    public record Asked(
            String name,
            String postgres,
            @Nullable String passwordFile,
            @Nullable String passwordEnv,
            List<String> tables,
            List<String> exclude,
            @Nullable String into,
            @Nullable Integer partitions) {
        private static final int DEFAULT_PARTITIONS = 1024;

        public SourceSpec toSpec() {
            return new SourceSpec(
                    name,
                    postgres,
                    Objects.requireNonNullElse(passwordFile, ""),
                    Objects.requireNonNullElse(passwordEnv, ""),
                    tables.isEmpty() ? List.of("*.*") : tables,
                    exclude,
                    Objects.requireNonNullElse(into, name),
                    Objects.requireNonNullElse(partitions, DEFAULT_PARTITIONS));
        }
    }

    public static SourceView of(SourceStatus status) {
        SourceSpec spec = status.spec();
        SourceProgress progress = status.progress();
        long through = progress.completeThroughMicros();
        return new SourceView(
                spec.name(),
                word(progress.state()),
                nullIfEmpty(progress.problem()),
                status.dropping(),
                status.node(),
                through == 0
                        ? null
                        : Instant.EPOCH.plus(through, ChronoUnit.MICROS).toString(),
                through == 0 ? null : progress.lagMillis(),
                progress.heldWalBytes() < 0 ? null : progress.heldWalBytes(),
                spec.url(),
                nullIfEmpty(spec.passwordFile()),
                nullIfEmpty(spec.passwordVariable()),
                spec.tables(),
                spec.excluded(),
                spec.into(),
                spec.partitions(),
                progress.tables().stream()
                        .map(table -> new Captured(
                                table.name(), table.into(), word(table.state()), nullIfEmpty(table.problem())))
                        .toList());
    }

    private static String word(Enum<?> state) {
        return state.name().toLowerCase(Locale.ROOT);
    }

    private static @Nullable String nullIfEmpty(String text) {
        return text.isEmpty() ? null : text;
    }
}
