package braid.bench.run;

import braid.bench.workload.Overrides;
import braid.bench.workload.Workload;
import braid.bench.workload.WorkloadFile;
import braid.model.BraidException;
import braid.model.ErrorCode;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The part of the command line that is the same whatever the system under test. */
public final class RunOptions {
    @Parameters(paramLabel = "WORKLOAD", description = "A file in the form of workloads/FORMAT.md.")
    Path file = Path.of("");

    @Option(names = "--report", paramLabel = "FILE", description = "Write the full report here, as JSON.")
    @Nullable
    Path report;

    @Option(
            names = "--set",
            paramLabel = "FIELD=JSON",
            description = "Replace a top-level field of the workload, such as measure_s=30, seed=2 or nodes=6.")
    List<String> fields = new ArrayList<>();

    @Option(names = "--rate-scale", paramLabel = "X", description = "Multiply every rate of the workload.")
    double rateScale = 1;

    @Option(names = "--time-scale", paramLabel = "X", description = "Multiply every time of the workload.")
    double timeScale = 1;

    @Option(names = "--quiet", description = "Print no line for each second.")
    boolean quiet;

    /** Reads the workload, and finds out now, rather than after the run, whether the report can be written. */
    public Workload workload() {
        if (!(rateScale > 0 && timeScale > 0)) {
            throw new BraidException(ErrorCode.INVALID_ARGUMENT, "--rate-scale and --time-scale must be above 0.");
        }
        if (report != null) {
            Path place = Files.exists(report) ? report : report.toAbsolutePath().resolveSibling(".");
            if (Files.isDirectory(report) || !Files.isWritable(place)) {
                throw new BraidException(
                        ErrorCode.INVALID_ARGUMENT,
                        "Cannot write the report to " + report + ". Name a file in a folder that exists.");
            }
        }
        return WorkloadFile.read(file, new Overrides(fields, rateScale, timeScale));
    }

    public Observer observer(PrintStream out) {
        return new ProgressPrinter(out, !quiet);
    }

    public void save(Report result) throws IOException {
        if (report != null) {
            Files.writeString(report, result.json().toPrettyString() + "\n");
        }
    }
}
