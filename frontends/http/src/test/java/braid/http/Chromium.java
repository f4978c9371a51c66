package braid.http;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A headless browser that reaches nothing but this machine, and keeps its files in a given folder. */
final class Chromium {
    private Chromium() {}

    static ProcessBuilder with(Path folder, String... arguments) throws IOException {
        List<String> command = new ArrayList<>(List.of(
                "chromium",
                "--headless",
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--no-proxy-server",
                "--host-resolver-rules=MAP localhost 127.0.0.1, MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
                "--user-data-dir=" + Files.createTempDirectory(folder, "profile")));
        if (System.getProperty("user.name").equals("root")) {
            command.add("--no-sandbox"); // It does not start as root otherwise.
        }
        command.addAll(List.of(arguments));
        ProcessBuilder chromium = new ProcessBuilder(command).redirectError(Redirect.DISCARD);
        chromium.environment().put("TMPDIR", folder.toString());
        return chromium;
    }
}
