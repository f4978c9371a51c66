package braid.cli;

import braid.simulation.Campaign;
import java.io.PrintStream;
import java.util.Objects;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "simulate",
        description = "Run simulated clusters under random faults, and check every promise. Needs no cluster.",
        footer = {
            "  braid simulate --runs 1000",
            "  braid simulate --seed 4711 --runs 1    # replay one, with its story"
        })
final class SimulateCommand extends BraidCommand {
    @Option(names = "--runs", description = "How many consecutive seeds to run. Default: 100.")
    long runs = 100;

    @Option(names = "--seed", description = "The first seed. Default: 1.")
    long seed = 1;

    @Option(names = "--threads", description = "How many to run at once. Default: one for each core.")
    int threads = Runtime.getRuntime().availableProcessors();

    @Option(names = "--moves", description = "Split, merge and move shards in every run. Default: in one of four.")
    boolean moves;

    @Option(names = "--charged", description = "Make work take time, so that machines can fall behind.")
    boolean charged;

    @Override
    public Integer call() {
        if (runs < 1 || threads < 1) {
            throw invalid("--runs and --threads must be at least 1.");
        }
        // Nodes under faults have much to say. Their loggers read this when they are made.
        System.getProperties().putIfAbsent("org.slf4j.simpleLogger.log.braid", "off");
        if (moves) {
            Campaign.forceMoves();
        }
        if (charged) {
            Campaign.chargeForWork();
        }
        PrintStream err = terminal().err();
        Campaign.Totals totals =
                Campaign.run(seed, runs, threads, runs == 1 ? err::println : line -> {}, this::report, this::report);
        output().print(
                        totals,
                        "%,d passed and %,d failed. Those that passed had %,d writes, %,d faults and %,d deliveries in %,d simulated seconds."
                                .formatted(
                                        totals.passed(),
                                        totals.failed(),
                                        totals.writes(),
                                        totals.faults(),
                                        totals.deliveries(),
                                        totals.simulatedSeconds()));
        return totals.failed() == 0 ? 0 : Braid.FAILED;
    }

    private void report(Campaign.Progress progress) {
        if (progress.passed() + progress.failed() < runs) {
            terminal()
                    .err()
                    .printf(
                            "So far %,d passed and %,d failed. All seeds before %d have run.%n",
                            progress.passed(), progress.failed(), progress.oldestUnfinished());
        }
    }

    private void report(Campaign.Failure failure) {
        PrintStream err = terminal().err();
        err.printf(
                "FAILED: braid simulate --runs 1 --seed %d%s%s%n",
                failure.seed(), moves ? " --moves" : "", charged ? " --charged" : "");
        if (runs == 1) {
            failure.cause().printStackTrace(err);
        } else {
            err.println(Objects.toString(failure.cause().getMessage())
                    .lines()
                    .findFirst()
                    .orElse("")
                    .indent(2)
                    .stripTrailing());
        }
    }
}
