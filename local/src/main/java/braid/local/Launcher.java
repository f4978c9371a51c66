package braid.local;

import static java.util.Objects.requireNonNull;

import braid.server.Server;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;

/** The command line of a node: this process's JVM and class path, with the options in the cluster's folder. */
record Launcher(Path options, boolean detached) {
    static final String OPTIONS_FILE = "node.options";

    /** The nodes share one machine, so none may take the share that it would have of its own. */
    private static final String HEAP_LIMIT = "-Xmx1g";

    /** With less than two cores each, the nodes' optimising compilers would starve them for half a minute. */
    private static final String QUICK_COMPILER = "-XX:TieredStopAtLevel=1";

    /** Gives a node a session of its own, so that Ctrl-C in the shell that started it does not reach it. */
    private static final Path SETSID = Path.of("/usr/bin/setsid");

    /** Writes the options, so that a node that another process restarts gets the same. */
    void writeOptions(int nodes, List<String> extra) throws IOException {
        try (InputStream usual = requireNonNull(Launcher.class.getResourceAsStream(OPTIONS_FILE))) {
            List<String> lines = new ArrayList<>();
            lines.add(new String(usual.readAllBytes(), StandardCharsets.UTF_8));
            lines.add(HEAP_LIMIT);
            int cores = Runtime.getRuntime().availableProcessors();
            lines.add("-XX:ActiveProcessorCount=" + Math.max(2, cores / nodes));
            if (cores < 2 * nodes) {
                lines.add(QUICK_COMPILER);
            }
            extra.forEach(option -> lines.add('"' + option.replaceAll("[\\\\\"]", "\\\\$0") + '"'));
            Files.write(options, lines);
        }
    }

    List<String> command(String firstOption, Path config) {
        List<String> command = new ArrayList<>();
        if (detached && Files.isExecutable(SETSID)) {
            command.add(SETSID.toString());
        }
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.add(firstOption);
        Path classData = Path.of(classPath() + ".jsa");
        if (Files.exists(classData)) {
            command.add("-XX:SharedArchiveFile=" + classData);
        }
        command.addAll(List.of("@" + options, "-cp", classPath()));
        command.addAll(List.of(Server.class.getName(), config.toString()));
        if (!detached) {
            command.add(Server.UNTIL_INPUT_ENDS);
        }
        return command;
    }

    private static String classPath() {
        return Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator))
                .map(entry -> Path.of(entry).toAbsolutePath().toString())
                .collect(Collectors.joining(File.pathSeparator));
    }
}
