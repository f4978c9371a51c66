package braid.testing.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import braid.local.Ports;
import braid.local.Tools;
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

/** A PostgreSQL server of a test's own, on loopback, with logical decoding. Its superuser needs no password. */
public final class Postgres implements AutoCloseable {
    private static final Path DEBIAN_HOME = Path.of("/usr/lib/postgresql");

    /** The server refuses to run as root, so root runs it as the account that its package made for it. */
    private static final boolean ROOT = System.getProperty("user.name").equals("root");

    /** The folder of another version's programs, for all tests. */
    private static final String CHOSEN = System.getenv("POSTGRES_BIN");

    private final int port = Ports.reserveOne();
    private final Path data;

    /** Makes a server in a new folder below this one, and starts it. Skips the test if none is installed. */
    public Postgres(Path folder) throws IOException {
        assumeTrue(
                Path.of(locate("initdb")).isAbsolute() || Tools.has("initdb"),
                "Install Debian's package postgresql to run this.");
        data = Files.createDirectory(folder.resolve("postgres"));
        if (ROOT) {
            Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwx--x--x"));
            Files.setOwner(
                    data, data.getFileSystem().getUserPrincipalLookupService().lookupPrincipalByName("postgres"));
        }
        run("initdb", "--auth=trust", "--username=postgres", "--encoding=UTF8", "--no-locale", "--no-sync");
        Files.writeString(data.resolve("pg_hba.conf"), """
                host all postgres 127.0.0.1/32 trust
                host all all 127.0.0.1/32 scram-sha-256
                """);
        Files.writeString(data.resolve("postgresql.auto.conf"), "wal_level = logical\n");
        start();
    }

    public int port() {
        return port;
    }

    /** Returns the server's data folder. */
    public Path data() {
        return data;
    }

    /** Returns the JDBC address of the superuser. */
    public String url() {
        return "jdbc:postgresql://127.0.0.1:" + port + "/postgres?user=postgres";
    }

    public Connection connect() throws SQLException {
        return DriverManager.getConnection(url() + "&socketTimeout=180");
    }

    public void execute(String sql) throws SQLException {
        try (Connection connection = connect();
                Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }

    /** Returns the first column of each row. */
    public List<String> query(String sql) throws SQLException {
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

    public void start() throws IOException {
        String options = "-h 127.0.0.1 -p " + port + " -k ''";
        run("pg_ctl", "start", "--log=" + data.resolve("server.log"), "--options=" + options);
    }

    /** Restarts the server with a locale such as ja_JP, under the name ja_JP.UTF-8, that the machine need not have generated. */
    public void addLocale(String name) throws IOException {
        assumeTrue(
                Files.exists(Path.of("/usr/share/i18n/locales", name)),
                "Install Debian's package locales to run this.");
        Path compiled = Files.createDirectories(locales()).resolve(name + ".UTF-8");
        run(new ProcessBuilder("localedef", "-i", name, "-f", "UTF-8", compiled.toString()));
        stop();
        start();
    }

    private Path locales() {
        return data.resolve("locales");
    }

    /** Shuts the server down in good order. */
    public void stop() throws IOException {
        run("pg_ctl", "stop", "--mode=fast");
    }

    /** Ends the server at once. Its next start recovers from the write-ahead log. */
    public void crash() throws IOException {
        run("pg_ctl", "stop", "--mode=immediate");
    }

    /** Sets a copy of the stopped server's files aside, as a disk's snapshot does. */
    public void copyFiles() throws IOException {
        run(new ProcessBuilder("cp", "-a", data.toString(), data + "-copy"));
    }

    /** Puts that copy in the place of the stopped server's files. */
    public void restoreFiles() throws IOException {
        run(new ProcessBuilder("rm", "-r", data.toString()));
        Files.move(Path.of(data + "-copy"), data);
    }

    @Override
    public void close() throws IOException {
        crash();
    }

    private void run(String program, String... arguments) throws IOException {
        List<String> command = new ArrayList<>(ROOT ? List.of("runuser", "-u", "postgres", "--") : List.of());
        command.addAll(List.of(locate(program), "--pgdata=" + data));
        command.addAll(List.of(arguments));
        ProcessBuilder builder = new ProcessBuilder(command).directory(data.toFile());
        if (Files.exists(locales())) {
            builder.environment().put("LOCPATH", locales().toString());
        }
        run(builder);
    }

    private static void run(ProcessBuilder command) throws IOException {
        Process process = command.redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        if (process.onExit().join().exitValue() != 0) {
            throw new IOException(command.command() + " failed: " + output);
        }
    }

    /** Debian keeps the server's programs off the PATH. */
    private static String locate(String program) throws IOException {
        if (CHOSEN != null) {
            return Path.of(CHOSEN, program).toString();
        } else if (!Files.isDirectory(DEBIAN_HOME)) {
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
