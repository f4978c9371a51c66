package braid.cli;

import static java.util.Objects.requireNonNullElse;

import braid.json.SourceView;
import java.util.List;

/** Sources, for people. */
final class SourceText {
    private static final String UNKNOWN = "-";

    private SourceText() {}

    static String table(List<SourceView> sources) {
        return Output.table(
                List.of("SOURCE", "STATE", "NODE", "COMPLETE THROUGH", "LAG", "WAL HELD", "DATABASE"),
                sources.stream().map(SourceText::row).toList());
    }

    static String of(SourceView source) {
        StringBuilder text = new StringBuilder(table(List.of(source)));
        if (source.problem() != null) {
            text.append('\n').append(Output.escaped(source.problem())).append('\n');
        }
        if (!source.captured().isEmpty()) {
            text.append('\n')
                    .append(Output.table(
                            List.of("TABLE", "INTO", "STATE", ""),
                            source.captured().stream()
                                    .map(table -> List.of(
                                            table.table(),
                                            table.into(),
                                            table.state(),
                                            requireNonNullElse(table.problem(), "")))
                                    .toList()));
        }
        return text.toString();
    }

    private static List<?> row(SourceView source) {
        Long lag = source.lagMs();
        Long held = source.heldWalBytes();
        return List.of(
                source.name(),
                source.state() + (source.dropping() ? ", to be dropped" : ""),
                source.node(),
                requireNonNullElse(source.completeThrough(), UNKNOWN),
                lag == null ? UNKNOWN : "%.1f s".formatted(lag / 1e3),
                held == null ? UNKNOWN : "%.1f MiB".formatted(held / (double) (1 << 20)),
                source.postgres());
    }
}
