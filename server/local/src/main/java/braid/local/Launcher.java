package braid.local;

import static java.util.Objects.requireNonNull;

import braid.server.Server;
import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.io.InputStream;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The command line of a node: this process's JVM, with the options in the cluster's folder. */
record Launcher(Path options, boolean detached) {
    static final String OPTIONS_FILE = "node.options";

    /** The nodes share one machine, so each sizes its heap as on a smaller one, with this much memory for each core. */
    private static final long BYTES_A_CORE = 4L << 30;

    private static final long MOST_BYTES = 48L << 30;

    /** With less than this each, nodes take their memory only as they need it. */
    private static final long SCARCE_BYTES = 1L << 30;

    /** This property says that many clusters share the machine, as in a run of tests. Their nodes start with the least heap. */
    private static final String CROWDED = "braid.local.crowded";

    /** With less than two cores each, the nodes' optimising compilers would starve them for half a minute. */
    private static final String QUICK_COMPILER = "-XX:TieredStopAtLevel=1";

    /** Gives a node a session of its own, so that Ctrl-C in the shell that started it does not reach it. */
    private static final Path SETSID = Path.of("/usr/bin/setsid");

    /** Writes the options, so that a node that another process restarts gets the same. */
    void writeOptions(int nodes, List<String> extra) throws IOException {
        try (InputStream usual = requireNonNull(Launcher.class.getResourceAsStream(OPTIONS_FILE))) {
            List<String> lines = new ArrayList<>();
            lines.add(new String(usual.readAllBytes(), StandardCharsets.UTF_8));
            int cores = Runtime.getRuntime().availableProcessors();
            long memory = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class)
                    .getTotalMemorySize();
            long share = Math.min(memory / nodes, Math.min(cores / nodes * BYTES_A_CORE, MOST_BYTES));
            lines.add("-XX:MaxRAM=" + Math.max(BYTES_A_CORE, share));
            if (memory / nodes < SCARCE_BYTES || Boolean.getBoolean(CROWDED)) {
                lines.addAll(List.of("-XX:-AlwaysPreTouch", "-XX:InitialRAMPercentage=0"));
            }
            lines.add("-XX:ActiveProcessorCount=" + Math.max(2, cores / nodes));
            if (cores < 2 * nodes) {
                lines.add(QUICK_COMPILER);
            }
            extra.forEach(option -> lines.add('"' + option.replaceAll("[\\\\\"]", "\\\\$0") + '"'));
            Files.write(options, lines);
        }
    }

    List<String> command(String firstOption, String classPath, Path config) {
        List<String> command = new ArrayList<>();
        if (detached && Files.isExecutable(SETSID)) {
            command.add(SETSID.toString());
        }
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.add(firstOption);
        Path classData = Path.of(classPath + ".jsa");
        if (Files.exists(classData)) {
            command.add("-XX:SharedArchiveFile=" + classData);
        }
        command.addAll(ThisJava.options());
        command.addAll(List.of("@" + options, "-cp", classPath));
        command.addAll(List.of(Server.class.getName(), config.toString()));
        if (!detached) {
            command.add(Server.UNTIL_INPUT_ENDS);
        }
        return command;
    }
}
