package braid.examples;

import braid.local.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** A PostgreSQL server of a test's own, on loopback, from the binaries that Debian's package installs. */
record Postgres(Path binaries, Path folder, int port) {
    private static final Path VERSIONS = Path.of("/usr/lib/postgresql");
    private static final boolean AS_ROOT = System.getProperty("user.name").equals("root");

    static Optional<Path> findBinaries() throws IOException {
        if (!Files.isDirectory(VERSIONS)) {
            return Optional.empty();
        }
        try (Stream<Path> versions = Files.list(VERSIONS)) {
            return versions.map(version -> version.resolve("bin"))
                    .filter(bin -> Files.isExecutable(bin.resolve("initdb")))
                    .max(Comparator.naturalOrder());
        }
    }

    static Postgres start(Path binaries, Path folder) throws IOException, InterruptedException {
        if (AS_ROOT) {
            Files.setOwner(
                    folder,
                    folder.getFileSystem().getUserPrincipalLookupService().lookupPrincipalByName("postgres"));
        }
        Postgres server = new Postgres(binaries, folder, Ports.reserveOne());
        server.run("initdb", "--no-sync", "--auth=trust", "--username=braid");
        String options = "-h 127.0.0.1 -p " + server.port + " -k " + folder;
        server.run("pg_ctl", "--wait", "--log=" + folder.resolve("server.log"), "-o", options, "start");
        return server;
    }

    String url() {
        return "jdbc:postgresql://127.0.0.1:" + port + "/postgres?user=braid";
    }

    Connection connect() throws SQLException {
        return DriverManager.getConnection(url());
    }

    void stop() throws IOException, InterruptedException {
        run("pg_ctl", "--wait", "--mode=immediate", "stop");
    }

    /** PostgreSQL does not run as root, so root runs it as the account that its package made for it. */
    private void run(String program, String... arguments) throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(AS_ROOT ? List.of("runuser", "-u", "postgres", "--") : List.of());
        command.addAll(List.of(
                binaries.resolve(program).toString(),
                "-D",
                folder.resolve("data").toString()));
        command.addAll(List.of(arguments));
        Path log = folder.resolve(program + ".log");
        Process process = new ProcessBuilder(command)
                .directory(folder.toFile())
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();
        if (process.waitFor() != 0) {
            throw new IOException(command + " failed: " + Files.readString(log));
        }
    }
}
