package braid.kafka.peers;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** A PostgreSQL server of the test's own, on loopback, with logical decoding. */
final class Postgres implements AutoCloseable {
    private static final Path DEBIAN_HOME = Path.of("/usr/lib/postgresql");

    /** The server refuses to run as root. */
    private static final boolean ROOT = System.getProperty("user.name").equals("root");

    final int port = Peers.freePort();

    private final Path data;

    Postgres(Path folder) throws IOException {
        data = Files.createDirectory(folder.resolve("postgres"));
        if (ROOT) {
            Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwx--x--x"));
            Files.setOwner(
                    data, data.getFileSystem().getUserPrincipalLookupService().lookupPrincipalByName("postgres"));
        }
        run("initdb", "--auth=trust", "--username=postgres", "--encoding=UTF8", "--no-locale", "--no-sync");
        String options = "-h 127.0.0.1 -p " + port + " -k '' -c wal_level=logical";
        run("pg_ctl", "start", "--log=" + data.resolve("server.log"), "--options=" + options);
    }

    void execute(String sql) throws SQLException {
        try (Connection connection = connect();
                Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }

    /** Runs a file through psql, which gives each statement its own transaction. */
    void executeFile(Path file) throws IOException {
        String database = "postgresql://postgres@127.0.0.1:" + port + "/postgres";
        run(new ProcessBuilder(locate("psql"), "--no-psqlrc", "--set=ON_ERROR_STOP=1", "--file=" + file, database));
    }

    /** Returns the first column of each row. */
    List<String> query(String sql) throws SQLException {
        List<String> values = new ArrayList<>();
        try (Connection connection = connect();
                Statement statement = connection.createStatement();
                ResultSet rows = statement.executeQuery(sql)) {
            while (rows.next()) {
                values.add(rows.getString(1));
            }
        }
        return values;
    }

    @Override
    public void close() throws IOException {
        run("pg_ctl", "stop", "--mode=immediate");
    }

    private Connection connect() throws SQLException {
        return DriverManager.getConnection(
                "jdbc:postgresql://127.0.0.1:" + port + "/?user=postgres&socketTimeout=" + Peers.PATIENCE.toSeconds());
    }

    private void run(String program, String... arguments) throws IOException {
        List<String> command = new ArrayList<>(ROOT ? List.of("runuser", "-u", "postgres", "--") : List.of());
        command.addAll(List.of(locate(program), "--pgdata=" + data));
        command.addAll(List.of(arguments));
        run(new ProcessBuilder(command).directory(data.toFile()));
    }

    private static void run(ProcessBuilder command) throws IOException {
        Process process = command.redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.onExit().join().exitValue()).as(output).isZero();
    }

    /** Debian keeps the server's programs off the PATH. */
    private static String locate(String program) throws IOException {
        if (!Files.isDirectory(DEBIAN_HOME)) {
            return program;
        }
        try (Stream<Path> versions = Files.list(DEBIAN_HOME)) {
            return versions.map(version -> version.resolve("bin").resolve(program))
                    .filter(Files::isExecutable)
                    .map(Path::toString)
                    .max(Comparator.naturalOrder())
                    .orElse(program);
        }
    }
}
