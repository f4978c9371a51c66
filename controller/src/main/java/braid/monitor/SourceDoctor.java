package braid.monitor;

import braid.protocol.MonitorProtocol.Ailment;
import braid.protocol.MonitorProtocol.Finding;
import braid.protocol.MonitorProtocol.Severity;
import braid.protocol.SourceProtocol.SourceProgress;
import braid.protocol.SourceProtocol.SourceState;
import braid.protocol.SourceProtocol.SourceStatus;
import braid.protocol.SourceProtocol.SourceTable;
import java.util.ArrayList;
import java.util.List;

/** Finds the sources whose tables lack commits of their databases, or that make a database keep much of its log. */
final class SourceDoctor {
    private static final long MUCH_WAL_BYTES = 1L << 30;

    private final SourceStatus source;
    private final SourceProgress progress;
    private final String show;
    private final List<Finding> findings = new ArrayList<>();

    private SourceDoctor(SourceStatus source) {
        this.source = source;
        this.progress = source.progress();
        this.show = "'braid source show " + source.spec().name() + "'";
    }

    static List<Finding> examine(List<SourceStatus> sources) {
        return sources.stream()
                .flatMap(source -> new SourceDoctor(source).examine().stream())
                .toList();
    }

    private List<Finding> examine() {
        String name = source.spec().name();
        String held = progress.heldWalBytes() < 0
                ? ""
                : " The database keeps " + (progress.heldWalBytes() >> 20) + " MiB of its log for it.";
        if (progress.isStopped()) {
            add(Severity.CRITICAL, Ailment.SOURCE_STOPPED, progress.problem() + held, remedyForStop());
        } else if (progress.state() == SourceState.PAUSED) {
            add(Severity.WARNING, Ailment.SOURCE_BEHIND, "It is paused." + held, "braid source resume " + name);
        } else if (progress.isFarBehind()) {
            add(
                    Severity.WARNING,
                    Ailment.SOURCE_BEHIND,
                    "It is " + Phrases.time(progress.lagMillis()) + " behind its database." + held,
                    "It catches up by itself after a large transaction. If " + show
                            + " shows no progress, look at the network to the database, and at the other findings.");
        } else if (progress.heldWalBytes() > MUCH_WAL_BYTES) {
            add(
                    Severity.WARNING,
                    Ailment.SOURCE_HOLDS_WAL,
                    held.strip(),
                    "End the database's oldest open transaction, and watch its disk.");
        }
        List<SourceTable> suspended = progress.troubled();
        if (!suspended.isEmpty()) {
            add(
                    Severity.WARNING,
                    Ailment.SOURCE_TABLE_SUSPENDED,
                    "It leaves out changes or rows of %s. %s"
                            .formatted(
                                    Phrases.named(
                                            "table",
                                            suspended.stream()
                                                    .map(SourceTable::name)
                                                    .toList()),
                                    suspended.get(0).problem()),
                    "Do what " + show + " says for each. The table is then copied.");
        }
        return findings;
    }

    private String remedyForStop() {
        return switch (progress.state()) {
            case NEEDS_REPAIR -> "braid source repair " + source.spec().name();
            case UNREACHABLE -> "It moves to another node within seconds, if the catalog has a majority.";
            default -> "Mend the cause. The source tries again by itself, and loses nothing.";
        };
    }

    private void add(Severity severity, Ailment ailment, String cause, String remedy) {
        findings.add(new Finding(severity, ailment, "source " + source.spec().name(), cause, remedy));
    }
}
