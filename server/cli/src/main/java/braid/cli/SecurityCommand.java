package braid.cli;

import braid.authority.Authority;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "security",
        description = "Make what a secured cluster needs.",
        footer = "  braid security init --hosts a.example,b.example,c.example",
        subcommands = SecurityCommand.Init.class)
final class SecurityCommand {
    private record Made(String ca, String firstToken, List<String> hosts) {}

    @Command(
            name = "init",
            description = {
                "Make a cluster's certificate authority, a certificate for each host, and the first token.",
                "Run it again on the same folder to add hosts: it replaces no key or token."
            },
            footer = {
                "  braid security init --hosts a.example,b.example,c.example",
                "  braid security init --dir keys --hosts 10.0.0.4 --also braid.example"
            })
    static final class Init extends BraidCommand {
        @Option(
                names = "--hosts",
                paramLabel = "HOST",
                split = ",",
                required = true,
                description = "The name or IP number in each node's advertised address.")
        List<String> hosts = new ArrayList<>();

        @Option(
                names = "--also",
                paramLabel = "HOST",
                split = ",",
                description = "More names for each new certificate, such as a load balancer's.")
        List<String> aliases = new ArrayList<>();

        @Option(names = "--dir", paramLabel = "FOLDER", description = "Where to keep it all. Default: braid-security.")
        Path folder = Path.of("braid-security");

        @Override
        public Integer call() {
            Authority authority = new Authority(folder);
            hosts.replaceAll(String::strip);
            aliases.replaceAll(String::strip);
            List<String> kept = hosts.stream()
                    .filter(host -> Files.exists(authority.host(host).key()))
                    .toList();
            boolean anotherFirstToken = authority.exists() && Files.notExists(authority.firstToken());
            authority.provide(hosts, aliases);
            if (anotherFirstToken) {
                terminal()
                        .err()
                        .println("The folder had no first.token, so this made a new one. It has every right once one of"
                                + " these hosts starts, until 'braid token revoke first'.");
            }
            if (!aliases.isEmpty() && !kept.isEmpty()) {
                terminal()
                        .err()
                        .println("--also adds no name to a certificate that exists. To make it anew, first"
                                + " delete its folder: " + String.join(", ", kept) + ".");
            }
            List<String> folders = hosts.stream()
                    .map(host -> authority.host(host).path().toString())
                    .toList();
            output().print(
                            new Made(
                                    authority.ca().toString(),
                                    authority.firstToken().toString(),
                                    folders),
                            """
                            Copy each host's folder to it, and name that in its configuration file as 'security':
                              %s
                            Give clients ca.pem. Keep ca.key and first.token to yourself.
                            To manage the cluster: %s""".formatted(String.join("\n  ", folders), exportsFor(authority)));
            return 0;
        }
    }

    /** Returns the shell line after which commands use the first token. */
    static String exportsFor(Authority authority) {
        return "export BRAID_CA=" + quoted(authority.ca()) + " BRAID_TOKEN_FILE=" + quoted(authority.firstToken());
    }

    private static String quoted(Path file) {
        return "'" + file.toAbsolutePath().toString().replace("'", "'\\''") + "'";
    }
}
