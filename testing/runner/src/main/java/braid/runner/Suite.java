package braid.runner;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The test classes of one built module, by their full names. */
record Suite(Path folder, String classPath, List<String> classes) {
    private static final int CORES_WITH_PROCESSES = 3;

    static Suite of(Path folder) throws IOException {
        String classPath = String.join(
                File.pathSeparator,
                folder.resolve("target/test-classes").toString(),
                folder.resolve("target/classes").toString(),
                Files.readString(folder.resolve("target/test.classpath")));
        Path sources = folder.resolve("src/test/java");
        try (Stream<Path> files = Files.walk(sources)) {
            List<String> classes = files.map(file -> sources.relativize(file).toString())
                    .filter(name -> name.endsWith("Test.java") || name.endsWith("IT.java"))
                    .map(name -> name.replaceAll("\\.java$", "").replace(File.separatorChar, '.'))
                    .sorted()
                    .toList();
            return new Suite(folder, classPath, classes);
        }
    }

    /** A module whose tests start nodes as processes depends on the module that reports on those. */
    boolean startsProcesses() {
        return classPath.contains("braid-failures-");
    }

    /** Returns whether its tests run in simulated time, so that waiting for a core changes nothing in them. */
    boolean isSimulated() {
        return !startsProcesses() && classPath.contains("braid-testing-");
    }

    /** Returns how many cores are set aside for each of its JVMs. */
    int cores() {
        return startsProcesses() ? CORES_WITH_PROCESSES : 1;
    }

    Suite only(Predicate<String> isChosen) {
        return new Suite(folder, classPath, classes.stream().filter(isChosen).toList());
    }
}
