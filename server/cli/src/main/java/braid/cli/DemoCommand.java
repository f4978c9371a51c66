package braid.cli;

import static java.util.Objects.requireNonNull;

import braid.bench.cluster.BraidTarget;
import braid.bench.cluster.LocalNodes;
import braid.bench.crew.Crew;
import braid.bench.run.BenchRun;
import braid.bench.run.ProgressPrinter;
import braid.bench.run.Report;
import braid.bench.workload.Overrides;
import braid.bench.workload.Workload;
import braid.bench.workload.WorkloadFile;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintStream;
import picocli.CommandLine.Command;

@Command(
        name = "demo",
        description =
                "Start a local cluster, send it traffic, kill a node, and check every change. Takes half a minute.",
        footer = "  braid demo")
final class DemoCommand extends BraidCommand {
    @Override
    public Integer call() throws IOException, InterruptedException {
        if (givenServers().isPresent()) {
            throw invalid("The demo kills a node, so it starts a cluster of its own. Leave out --server.");
        }
        Workload workload;
        try (InputStream file = requireNonNull(DemoCommand.class.getResourceAsStream("demo.json"))) {
            workload = WorkloadFile.parse(file.readAllBytes(), Overrides.NONE);
        }
        PrintStream progress = output().isJson() ? terminal().err() : terminal().out();
        progress.println(workload.about());
        progress.println("Starting " + workload.nodes() + " nodes...");
        progress.flush();
        try (LocalNodes nodes = new LocalNodes(workload, LocalNodes.Options.DEFAULT);
                BraidTarget target =
                        new BraidTarget(workload, new BraidTarget.Access(nodes.servers(), "", "", 1, 0, true), nodes)) {
            progress.println("Watch it live at http://" + nodes.httpAddress(0) + "/");
            Report report = BenchRun.conduct(workload, target, Crew.alone(), new ProgressPrinter(progress, true));
            output().print(report.json(), "\n" + report.summary());
            if (!report.isOk()) {
                progress.println("The nodes' logs are in " + nodes.keep(false));
                progress.flush();
            }
            return report.isOk() ? 0 : Braid.FAILED;
        }
    }
}
