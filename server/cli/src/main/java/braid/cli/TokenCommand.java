package braid.cli;

import braid.client.BraidClient;
import braid.host.tls.Secrets;
import braid.model.BraidException;
import braid.model.Right;
import braid.model.Right.Level;
import braid.model.Token;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "token",
        description = "Create, list and revoke the tokens of a secured cluster.",
        footer = {"  braid token create search --read changes --out search.token", "  braid token revoke search"},
        subcommands = {TokenCommand.Create.class, TokenCommand.ListAll.class, TokenCommand.Revoke.class})
final class TokenCommand {
    private record Row(String name, String owner, List<String> rights, boolean revoked) {
        static Row of(Token token) {
            List<String> rights = token.rights().stream()
                    .map(right -> right.level().name().toLowerCase(Locale.ROOT) + ":" + right.names())
                    .toList();
            return new Row(token.name(), token.owner(), rights, token.revoked());
        }
    }

    private record Shown(String name, String token) {}

    private record Saved(String name, String file) {}

    private record Revoked(String revoked) {}

    @Command(
            name = "create",
            description = {
                "Make a token, and print it or write it to a file. The cluster keeps only its hash.",
                "NAMES are tables and feeds; one that ends in * stands for all that start so."
            },
            footer = {
                "  braid token create checkout --write orders,stock --out checkout.token",
                "  braid token create search-2 --owner search --read changes --admin 'search.*'",
                "  braid token create prometheus --see '*'"
            })
    static final class Create extends ClientCommand {
        @Parameters(paramLabel = "NAME", description = "A name that no token has had.")
        String name = "";

        @Option(names = "--read", paramLabel = "NAMES", split = ",", description = "May read these.")
        List<String> read = new ArrayList<>();

        @Option(names = "--write", paramLabel = "NAMES", split = ",", description = "May write to these tables.")
        List<String> write = new ArrayList<>();

        @Option(
                names = "--admin",
                paramLabel = "NAMES",
                split = ",",
                description = "May read, write, create, reshape and drop these. With '*', also manages the cluster.")
        List<String> admin = new ArrayList<>();

        @Option(names = "--see", paramLabel = "NAMES", split = ",", description = "May list these, but not read them.")
        List<String> see = new ArrayList<>();

        @Option(names = "--owner", paramLabel = "OWNER", description = "Whose groups it uses. Default: its name.")
        @Nullable
        String owner;

        @Option(names = "--out", paramLabel = "FILE", description = "A new file for it, which only you can read.")
        @Nullable
        Path file;

        @Override
        void run(BraidClient client) throws IOException {
            String secret = Secrets.newToken();
            if (file == null) {
                register(client, secret);
                output().print(new Shown(name, secret), secret);
                return;
            }
            Secrets.write(file, secret); // First, so that no token is made whose secret is lost.
            try {
                register(client, secret);
            } catch (BraidException refusal) {
                if (!refusal.isRetryable()) {
                    Files.delete(file);
                }
                throw refusal;
            }
            output().print(new Saved(name, file.toString()), "Token '" + name + "' is in " + file + ".");
        }

        private void register(BraidClient client, String secret) {
            List<Right> rights = new ArrayList<>();
            see.forEach(names -> rights.add(new Right(Level.SEE, names)));
            read.forEach(names -> rights.add(new Right(Level.READ, names)));
            write.forEach(names -> rights.add(new Right(Level.WRITE, names)));
            admin.forEach(names -> rights.add(new Right(Level.ADMIN, names)));
            client.await(client.tokens().register(secret, name, Objects.requireNonNullElse(owner, name), rights));
        }
    }

    @Command(name = "list", description = "List the tokens and their rights.", footer = "  braid token list")
    static final class ListAll extends ClientCommand {
        @Override
        void run(BraidClient client) {
            List<Row> rows =
                    client.await(client.tokens().list()).stream().map(Row::of).toList();
            List<List<String>> lines = rows.stream()
                    .map(row -> List.of(row.name, row.owner, row.revoked ? "(revoked)" : String.join(" ", row.rights)))
                    .toList();
            output().print(rows, Output.table(List.of("TOKEN", "OWNER", "RIGHTS"), lines));
        }
    }

    @Command(
            name = "revoke",
            description = {
                "End a token for good, and every connection that uses it. Its groups stay.",
                "This returns once no node serves it, which takes a minute while a node is down or cut off."
            },
            footer = "  braid token revoke search")
    static final class Revoke extends ClientCommand {
        @Parameters(paramLabel = "NAME", description = "The token's name.")
        String name = "";

        @Override
        void run(BraidClient client) {
            Set<List<Integer>> said = new HashSet<>();
            client.await(client.tokens().revoke(name, unconfirmed -> {
                if (said.add(unconfirmed)) {
                    terminal()
                            .err()
                            .println("The nodes " + unconfirmed
                                    + " do not answer, and may still serve the token. Waiting for up to a minute.");
                    terminal().err().flush();
                }
            }));
            output().print(new Revoked(name), "Token '" + name + "' is revoked.");
        }
    }
}
