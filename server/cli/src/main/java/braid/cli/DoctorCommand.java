package braid.cli;

import braid.client.BraidClient;
import braid.json.FindingView;
import braid.json.UseView;
import braid.model.Words;
import braid.protocol.MonitorProtocol.Diagnose;
import braid.protocol.MonitorProtocol.Diagnosis;
import braid.protocol.MonitorProtocol.Finding;
import braid.protocol.MonitorProtocol.Severity;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import picocli.CommandLine.Command;

@Command(
        name = "doctor",
        description = {
            "Name the node, shard, hand-off or group that is holding something up, and the remedy.",
            "It changes nothing. The exit code is 1 if it finds more than notes."
        },
        footer = {"  braid doctor", "  braid doctor --server db1:7400,db2:7400 --json"})
final class DoctorCommand extends ClientCommand {
    private record View(
            boolean ok, int nodes, int shards, int groups, List<FindingView> findings, List<UseView> heaviest) {}

    private static final Duration PAUSE = Duration.ofSeconds(1);

    private boolean ok;

    /** The first node may be the one that hangs. */
    @Override
    String servers() {
        return withLocalPeers(super.servers());
    }

    @Override
    void run(BraidClient client) {
        Diagnosis diagnosis = awaitDiagnosis(client);
        List<Finding> findings = diagnosis.findings();
        ok = findings.stream().allMatch(finding -> finding.severity() == Severity.NOTE);
        List<FindingView> views = findings.stream().map(FindingView::of).toList();
        List<UseView> heaviest = diagnosis.heaviest().stream().map(UseView::of).toList();
        output().print(
                        new View(ok, diagnosis.nodes(), diagnosis.shards(), diagnosis.groups(), views, heaviest),
                        text(diagnosis));
    }

    @Override
    int exitCode() {
        return ok ? 0 : Braid.FAILED;
    }

    /** Many wide groups take longer to measure than a node waits. That is waited for, unless there is something else to tell. */
    private Diagnosis awaitDiagnosis(BraidClient client) {
        for (boolean told = false; ; told = true) {
            Diagnosis diagnosis = client.await(client.call(new Diagnose()));
            if (!diagnosis.isPending()) {
                return diagnosis;
            }
            if (!told) {
                terminal().err().println("The nodes and shards are sound. The groups are still being measured.");
            }
            LockSupport.parkNanos(PAUSE.toNanos());
        }
    }

    private String text(Diagnosis diagnosis) {
        StringBuilder text = new StringBuilder();
        for (Finding finding : diagnosis.findings()) {
            text.append("%s: %s\n  %s\n  Remedy: %s\n\n"
                    .formatted(
                            finding.severity(),
                            Output.escaped(finding.subject()),
                            Output.escaped(finding.cause()),
                            Output.escaped(finding.remedy())));
        }
        if (!diagnosis.heaviest().isEmpty()) {
            text.append("Heaviest:\n");
            diagnosis.heaviest().forEach(use -> text.append("  " + use.tenant() + " " + use.describe() + "\n"));
            text.append("\n");
        }
        return text.append("Examined %s, %s and %s.%s"
                        .formatted(
                                Words.count(diagnosis.nodes(), "node"),
                                Words.count(diagnosis.shards(), "shard"),
                                Words.count(diagnosis.groups(), "group"),
                                ok ? " Nothing is held up." : ""))
                .toString();
    }
}
