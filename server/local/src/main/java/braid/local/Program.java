package braid.local;

import java.io.File;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * What a node's JVM runs.
 *
 * @param classPath absolute, since a node runs in its own folder
 * @param environment added to that of this process
 */
public record Program(String classPath, Map<String, String> environment) {
    /** Returns the code of this process. */
    public static Program current() {
        String classPath = Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator))
                .map(entry -> Path.of(entry).toAbsolutePath().toString())
                .collect(Collectors.joining(File.pathSeparator));
        return new Program(classPath, Map.of());
    }
}
