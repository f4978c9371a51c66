package braid.local;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/** The outside programs that tests run against a local cluster. */
public final class Tools {
    private static final String REQUIRE = "BRAID_REQUIRE_TOOLS";

    private Tools() {}

    /** Returns whether a program is on the PATH. If not, and the environment says that all must be, it throws. */
    public static boolean has(String program) {
        boolean found = Arrays.stream(System.getenv().getOrDefault("PATH", "").split(File.pathSeparator, -1))
                .anyMatch(folder -> Files.isExecutable(Path.of(folder).resolve(program)));
        if (!found && System.getenv(REQUIRE) != null) {
            throw new IllegalStateException(program + " is not installed, and " + REQUIRE + " is set.");
        }
        return found;
    }
}
