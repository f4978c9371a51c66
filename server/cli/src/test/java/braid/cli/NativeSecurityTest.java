package braid.cli;

import static braid.cli.SecuredCluster.PATIENCE;
import static braid.cli.SecuredCluster.assertRefused;
import static braid.model.ErrorCode.ALREADY_EXISTS;
import static braid.model.ErrorCode.CONFLICT;
import static braid.model.ErrorCode.FORBIDDEN;
import static braid.model.ErrorCode.INVALID_ARGUMENT;
import static braid.model.ErrorCode.NOT_FOUND;
import static braid.model.ErrorCode.UNAUTHENTICATED;
import static braid.model.ErrorCode.UNAVAILABLE;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.CompletableFuture.supplyAsync;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import braid.cli.SecuredCluster.Issued;
import braid.client.Batch;
import braid.client.BraidClient;
import braid.client.GroupOptions;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.client.Saved;
import braid.client.Start;
import braid.group.CoordinatorProtocol.ListInShard;
import braid.host.real.NettyLoop;
import braid.host.real.NetworkOptions;
import braid.host.tls.Credentials;
import braid.host.tls.NodeFolder;
import braid.host.tls.NodeTls;
import braid.host.tls.Secrets;
import braid.link.Dispatcher;
import braid.link.LinkProtocol;
import braid.link.LinkProtocol.Hello;
import braid.link.Links;
import braid.link.Request;
import braid.local.ClusterPlan;
import braid.local.LocalCluster;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Feed;
import braid.model.Lineage;
import braid.model.Position;
import braid.model.Right;
import braid.model.Right.Level;
import braid.model.View;
import braid.protocol.GroupProtocol.GroupList;
import braid.protocol.GroupProtocol.GroupSummary;
import braid.protocol.GroupProtocol.KafkaGroup;
import braid.protocol.GroupProtocol.KafkaOffset;
import braid.protocol.GroupProtocol.ReadKafkaGroup;
import braid.protocol.GroupProtocol.StreamStatus;
import braid.protocol.GroupProtocol.WriteKafkaGroup;
import braid.protocol.ReadProtocol.Deliver;
import braid.protocol.ReadProtocol.Ended;
import braid.protocol.ReadProtocol.Shortcut;
import braid.protocol.ReadProtocol.Subscribe;
import braid.protocol.SecurityProtocol.WhoAmI;
import braid.wire.Bytes;
import braid.wire.Message;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class NativeSecurityTest extends SecuredFixture {
    @Test
    void aMissingOrWrongTokenIsRefused() {
        assertRefused(UNAUTHENTICATED, "needs TLS", () -> describeWith(Credentials.NONE));
        assertRefused(UNAUTHENTICATED, "needs a token", () -> describeWith(Credentials.of(cluster.ca(), "")));
        assertRefused(
                UNAUTHENTICATED,
                "not one of this cluster's",
                () -> describeWith(Credentials.of(cluster.ca(), Secrets.read(foreign.firstToken()))));
    }

    @Test
    void aClientShowsNoTokenToAnotherClusterOrWithoutTls() {
        assertRefused(UNAUTHENTICATED, "The certificate at", () -> describeWith(foreign.firstCredentials()));
        assertRefused(
                INVALID_ARGUMENT,
                "only over TLS",
                () -> BraidClient.builder()
                        .servers(cluster.nodes.servers())
                        .token(Secrets.newToken())
                        .build());
    }

    @Test
    void revokingEndsAnOpenReaderAndRefusesNewConnections() {
        Issued key = cluster.token(Level.READ, "changes");
        Reader reader = cluster.connect(key).reader(ReadOptions.feed("changes"));
        cluster.revoke(key);
        assertRefused(UNAUTHENTICATED, "was revoked", () -> {
            while (reader.poll(PATIENCE) != null) {
                // Pages from before the revocation may come first.
            }
        });
        assertRefused(UNAUTHENTICATED, "was revoked", () -> {
            while (true) {
                cluster.connect(key).describe("changes").join();
            }
        });
    }

    @Test
    void aTailInAGroupSaysThatItsTokenWasRevoked(@TempDir Path folder) throws Exception {
        Issued key = cluster.token(Level.READ, "changes");
        Path file = Files.writeString(folder.resolve("token"), key.secret());
        Shell shell = new Shell(cluster.nodes.servers());
        String ca = "--ca=" + cluster.ca();
        String token = "--token-file=" + file;
        CompletableFuture<Shell.Result> tail = supplyAsync(
                () -> shell.run("tail", "changes", "--group=audit", "--join", "--from=earliest", ca, token));
        while (!shell.run("group", "show", "audit", ca, token).out().contains("Workers: 1. Lag: 0")) {
            Thread.sleep(100);
        }
        cluster.revoke(key);

        tail.join().failedWith(UNAUTHENTICATED, "was revoked");
    }

    @Test
    void aGroupGoesToAnOwnerWithoutATokenOnlyByForce(@TempDir Path folder) throws Exception {
        Issued admin = cluster.token("treasury", List.of(new Right(Level.ADMIN, "*")));
        String token = "--token-file=" + Files.writeString(folder.resolve("token"), admin.secret());
        String ca = "--ca=" + cluster.ca();
        Shell shell = new Shell(cluster.nodes.servers());
        cluster.admin.groups().declare("payouts", "orders", Start.latest()).join();

        shell.run("group", "set", "payouts", "--owner=tresury", ca, token)
                .failedWith(ErrorCode.NOT_FOUND, "No token has the owner 'tresury'");

        assertThat(cluster.admin.groups().show("payouts").join().group().owner())
                .isEmpty();
        shell.run("group", "set", "payouts", "--owner=treasury", ca, token).succeeded();
        shell.run("group", "set", "payouts", "--owner=later", "--force", ca, token)
                .succeeded();
        assertThat(cluster.admin.groups().show("payouts").join().group().owner())
                .isEqualTo("later");
        cluster.admin.groups().drop("payouts").join();
    }

    @Test
    void aFeedsReaderReadsThatFeedAndNothingElse() {
        BraidClient search = cluster.connect(cluster.token(Level.READ, "changes"));
        assertThat(keysIn(search, "changes")).contains("order-1");
        assertThat(search.admin().list().join()).extracting(Feed::name).containsExactly("changes");
        assertRefused(FORBIDDEN, "'orders'", () -> keysIn(search, "orders"));
        assertRefused(FORBIDDEN, "'nothing'", () -> keysIn(search, "nothing"));
        assertRefused(
                FORBIDDEN, "admin", () -> search.admin().resize("changes", 3).join());
        assertRefused(
                FORBIDDEN, "admin", () -> search.admin().dropFeed("changes").join());
        assertRefused(FORBIDDEN, "admin", () -> search.admin().drain(0).join());
        assertRefused(FORBIDDEN, "admin", () -> search.tokens().list().join());
    }

    @Test
    void aSubscriptionIsCheckedByItself() {
        Feed wages = cluster.admin.describe("wages").join();
        Hello hello = Hello.of(
                0, LinkProtocol.CLIENT, cluster.token(Level.READ, "orders").secret());
        CompletableFuture<Message> first = new CompletableFuture<>();
        Dispatcher dispatcher = new Dispatcher();
        dispatcher.on(
                Ended.class,
                (link, ended) -> first.completeExceptionally(ended.failure().toException()));
        dispatcher.on(Deliver.class, (link, page) -> first.complete(page));
        dispatcher.on(Shortcut.class, (link, shortcut) -> {});
        try (NettyLoop loop =
                new NettyLoop("test", cluster.nodes.credentials().network(), first::completeExceptionally)) {
            Links links = supplyAsync(() -> new Links(loop, loop.network(), dispatcher, () -> hello), loop)
                    .join();
            Subscribe subscribe = new Subscribe(1, View.of(wages, 0), Position.passed(0), Lineage.NONE, 1 << 20);
            // Again and again, since a node that has only just heard of the token asks for a new connection.
            loop.execute(() -> loop.every(
                    200_000, () -> links.dial(cluster.nodes.address(0)).send(subscribe)));
            assertRefused(NOT_FOUND, "that this token may see", first::join);
        }
    }

    @Test
    void aWriterWritesOnlyItsTablesAndReadsNone() {
        BraidClient checkout = cluster.connect(
                cluster.token("checkout", List.of(new Right(Level.WRITE, "ord*"), new Right(Level.READ, "wages"))));
        assertRefused(
                FORBIDDEN,
                "write right on 'wages'",
                () -> checkout.writer().put("wages", "july", "doubled").join());
        checkout.writer().put("orders", "order-2", "placed").join();
        assertRefused(FORBIDDEN, "read right on 'orders'", () -> keysIn(checkout, "orders"));
        assertRefused(
                FORBIDDEN,
                "read right on 'orders'",
                () -> checkout.reader(ReadOptions.feed("orders").from(Start.snapshot())));
        assertRefused(
                FORBIDDEN,
                "admin right on 'orders'",
                () -> checkout.admin().discardLatest("orders").join());
        assertThat(keysIn(cluster.admin, "wages")).containsExactly("june");
    }

    @Test
    void aForbiddenWriteTakesNoOtherWithIt() {
        BraidClient checkout = cluster.connect(
                cluster.token("checkout", List.of(new Right(Level.WRITE, "orders"), new Right(Level.READ, "wages"))));
        for (int round = 0; round < 3; round++) {
            List<CompletableFuture<Saved>> allowed = new ArrayList<>();
            List<CompletableFuture<Saved>> forbidden = new ArrayList<>();
            for (int i = 0; i < 100; i++) {
                allowed.add(checkout.writer().put("orders", "mixed-" + i, "placed"));
                forbidden.add(checkout.writer().put("wages", "mixed-" + i, "doubled"));
            }
            allowed.forEach(write -> assertThat(write).succeedsWithin(PATIENCE));
            forbidden.forEach(write -> assertRefused(FORBIDDEN, "write right on 'wages'", write::join));
        }
    }

    @Test
    void makingAFeedNeedsTheRightToReadItsTables() {
        BraidClient team = cluster.connect(
                cluster.token("team", List.of(new Right(Level.ADMIN, "team.*"), new Right(Level.READ, "orders"))));
        assertRefused(
                FORBIDDEN,
                "'wages'",
                () -> team.admin()
                        .createFeed("team.all", List.of("orders", "wages"), 1)
                        .join());
        assertRefused(
                FORBIDDEN,
                "'other'",
                () -> team.admin().createFeed("other", List.of("orders"), 1).join());
        team.admin().createFeed("team.orders", List.of("orders"), 1).join();
        assertThat(keysIn(team, "team.orders")).contains("order-1");
    }

    @Test
    void aGroupBelongsToItsTokensOwner() {
        List<Right> rights = List.of(new Right(Level.READ, "changes"));
        GroupOptions group = GroupOptions.of("index", "changes").startingAt(Start.earliest());
        cluster.connect(cluster.token("search", rights)).join(group).close();

        BraidClient other = cluster.connect(cluster.token("billing", rights));
        assertRefused(FORBIDDEN, "belongs to 'search'", () -> other.join(group));
        assertRefused(
                FORBIDDEN,
                "belongs",
                () -> other.groups().checkpoints("index", "changes", null).join());
        assertRefused(FORBIDDEN, "belongs", () -> other.groups().show("index").join());
        assertRefused(FORBIDDEN, "belongs", () -> other.groups().drop("index").join());
        assertThat(other.groups().list().join()).isEmpty();

        BraidClient monitor = cluster.connect(cluster.token(Level.SEE, "*"));
        assertThat(monitor.groups().show("index").join().group().owner()).isEqualTo("search");
        assertRefused(FORBIDDEN, "belongs", () -> monitor.groups().drop("index").join());

        BraidClient successor = cluster.connect(cluster.token("search", rights));
        successor.join(group).close();
        assertThat(successor.groups().list().join())
                .extracting(GroupSummary::name)
                .containsExactly("index");
        cluster.admin.groups().drop("index").join();
    }

    @Test
    void aGroupWithoutAnOwnerIsItsNamesakesUntilAnAdminNamesAnother() {
        List<Right> rights = List.of(new Right(Level.READ, "orders"));
        BraidClient namesake = cluster.connect(cluster.token("ledger", rights));
        BraidClient other = cluster.connect(cluster.token("finance", rights));
        cluster.admin.groups().declare("ledger", "orders", Start.latest()).join();

        assertRefused(
                FORBIDDEN,
                "braid group set",
                () -> other.call(new ReadKafkaGroup("ledger")).join());
        namesake.call(new ReadKafkaGroup("ledger")).join();
        assertThat(namesake.groups().list().join())
                .extracting(GroupSummary::name)
                .containsExactly("ledger");
        assertRefused(
                FORBIDDEN,
                "admin",
                () -> namesake.groups().setOwner("ledger", "finance").join());

        cluster.admin.groups().setOwner("ledger", "finance").join();

        assertThat(other.call(new ReadKafkaGroup("ledger")).join().offsets()).isNotEmpty();
        assertRefused(
                FORBIDDEN,
                "belongs to 'finance'",
                () -> namesake.call(new ReadKafkaGroup("ledger")).join());
        cluster.admin.groups().drop("ledger").join();
    }

    @Test
    void aPreviewSaysThatItLeavesOutOtherOwnersGroups(@TempDir Path folder) throws IOException {
        Shell shell = new Shell(cluster.nodes.servers());
        String ca = "--ca=" + cluster.ca();
        cluster.admin.admin().createTable("lonely", 1).join();
        for (String names : List.of("*", "lonely,changes")) {
            List<Right> rights = Stream.of(names.split(",", -1))
                    .map(name -> new Right(Level.ADMIN, name))
                    .toList();
            String token = "--token-file="
                    + Files.writeString(
                            folder.resolve("token"),
                            cluster.token("owner", rights).secret());
            for (String command : List.of(
                    "table drop lonely", "table set lonely --retention 1s", "feed drop changes", "group resume")) {
                String preview = shell.run((Object[]) (command + " " + ca + " " + token).split(" ", -1))
                        .out();
                assertThat(preview).isNotEmpty();
                assertThat(preview.contains("other owners")).as(preview).isEqualTo(!names.equals("*"));
            }
        }
    }

    @Test
    void aGroupShowsNoLagOfAFeedThatTheTokenCannotRead() {
        BraidClient team = cluster.connect(cluster.token("mixers", List.of(new Right(Level.READ, "orders"))));
        BraidClient ofAll = cluster.connect(cluster.token("mixers", List.of(new Right(Level.READ, "*"))));
        List<KafkaOffset> offsets = Stream.of("orders", "wages")
                .map(name -> new KafkaOffset(
                        name, 0, 0, "", cluster.admin.describe(name).join().identity()))
                .toList();
        ofAll.groups()
                .change(
                        "mixed",
                        ticket -> new WriteKafkaGroup(
                                "mixed", new KafkaGroup(0, List.of(), offsets, Bytes.EMPTY), ticket))
                .join();

        assertThat(cluster.admin.groups().show("mixed").join().streams())
                .extracting(StreamStatus::feed)
                .contains("wages");
        assertThat(team.groups().show("mixed").join().streams())
                .extracting(StreamStatus::feed)
                .containsOnly("orders");
        ofAll.groups().drop("mixed").join();
    }

    @Test
    void aNodeWithoutSecuritySaysWhyItCannotJoin(@TempDir Path folder) throws IOException, InterruptedException {
        try (LocalCluster other = LocalCluster.up(folder, ClusterPlan.of(1))) {
            other.kill(0);
            other.wipeDisk(0);
            Path config = folder.resolve("node0/braid.conf");
            Files.writeString(
                    config,
                    "id = 3\ndata = data\nlisten = %s\ncluster.founders = %s\n"
                            .formatted(other.address(0), cluster.nodes.servers()));
            other.start(0);
            while (!Files.readString(other.log(0)).contains("needs TLS")) {
                Thread.sleep(100);
            }
            assertThat(Files.readString(other.log(0))).contains("WARN", "refuses this node", "'security'");
        }
    }

    @Test
    void aClientAtAFrontendsPortIsToldTheRightOne() {
        for (String frontend : List.of(cluster.nodes.httpAddress(0), cluster.nodes.kafkaAddress(0))) {
            for (Credentials credentials : List.of(cluster.nodes.credentials(), Credentials.NONE)) {
                try (BraidClient lost = BraidClient.builder()
                        .servers(frontend)
                        .credentials(credentials)
                        .build()) {
                    assertRefused(
                            INVALID_ARGUMENT,
                            cluster.nodes.address(0),
                            () -> lost.describe("orders").join());
                }
            }
        }
    }

    @Test
    void onlyACertificateOfThisClusterMakesANode(@TempDir Path folder) throws IOException {
        Hello asNode = Hello.of(0, 99, cluster.nodes.credentials().token());
        Request<GroupList> nodesOnly = new ListInShard(0);
        NodeFolder own = cluster.nodes.authority().host("127.0.0.1");
        assertThat(ask(networkOf(own), asNode, nodesOnly)).isInstanceOf(GroupList.class);

        NetworkOptions client = cluster.nodes.credentials().network();
        assertRefused(UNAUTHENTICATED, "must show a certificate", () -> ask(client, asNode, nodesOnly));
        assertRefused(
                FORBIDDEN, "Only a node", () -> cluster.admin.call(nodesOnly).join());
        assertRefused(UNAVAILABLE, "No connection", () -> ask(networkOf(foreign.host("127.0.0.1")), asNode, nodesOnly));

        // A node of the other cluster that was told to trust this one, so that the refusal is this cluster's.
        NodeFolder trusting = new NodeFolder(folder);
        Files.copy(foreign.host("127.0.0.1").key(), trusting.key());
        Files.copy(foreign.host("127.0.0.1").certificate(), trusting.certificate());
        Files.copy(cluster.ca(), trusting.ca());
        assertThatThrownBy(() -> ask(networkOf(trusting), asNode, nodesOnly)).hasCauseInstanceOf(BraidException.class);
    }

    @Test
    void aStrangerMaySendOnlyASmallFrame() {
        Hello huge = Hello.of(0, LinkProtocol.CLIENT, "x".repeat(5000));
        assertRefused(
                UNAVAILABLE,
                "No connection",
                () -> ask(cluster.nodes.credentials().network(), huge, new WhoAmI()));
    }

    @Test
    void namesAreNotReusedAndTheLastAdminStays() {
        Issued key = cluster.token(Level.READ, "orders");
        cluster.revoke(key);
        List<Right> rights = List.of(new Right(Level.READ, "orders"));
        assertRefused(
                ALREADY_EXISTS,
                "is or was",
                () -> cluster.admin.tokens().create(key.name(), "x", rights).join());
        assertRefused(
                CONFLICT,
                "last token",
                () -> cluster.admin.tokens().revoke("first").join());
    }

    @Test
    void noFileOfANodeHoldsASecret() throws IOException {
        Issued key = cluster.token(Level.READ, "orders");
        keysIn(cluster.connect(key), "orders");
        assertThat(filesWith("", cluster.nodes.folder().resolve("node0"))).isNotEmpty();
        assertThat(filesWith(key.secret(), cluster.nodes.folder().resolve("node0")))
                .isEmpty();
    }

    /** A running node renames and deletes files meanwhile. */
    private static List<Path> filesWith(String text, Path path) throws IOException {
        List<Path> found = new ArrayList<>();
        try (Stream<Path> inside = Files.isDirectory(path) ? Files.list(path) : Stream.empty()) {
            for (Path each : inside.toList()) {
                found.addAll(filesWith(text, each));
            }
            if (Files.isRegularFile(path) && Files.readString(path, ISO_8859_1).contains(text)) {
                found.add(path);
            }
        } catch (NoSuchFileException gone) {
            return List.of();
        }
        return found;
    }

    private void describeWith(Credentials credentials) {
        cluster.connect(credentials).describe("orders").join();
    }

    private static NetworkOptions networkOf(NodeFolder files) {
        return new NodeTls(files, List.of()).secure(NetworkOptions.DEFAULT);
    }

    /** Asks node 0 with a greeting that the client library would not make, and again if a busy machine kept it silent. */
    private <R extends Message> R ask(NetworkOptions network, Hello hello, Request<R> request) {
        while (true) {
            try {
                return askOnce(network, hello, request);
            } catch (CompletionException failure) {
                if (!String.valueOf(failure.getMessage()).endsWith(": no answer.")) {
                    throw failure;
                }
            }
        }
    }

    private <R extends Message> R askOnce(NetworkOptions network, Hello hello, Request<R> request) {
        try (NettyLoop loop = new NettyLoop("test", network, Throwable::printStackTrace)) {
            return supplyAsync(() -> new Links(loop, loop.network(), new Dispatcher(), () -> hello), loop)
                    .thenComposeAsync(
                            links -> links.dial(cluster.nodes.address(0)).call(request), loop)
                    .join();
        }
    }

    private static List<String> keysIn(BraidClient client, String feed) {
        List<String> keys = new ArrayList<>();
        try (Reader reader =
                client.reader(ReadOptions.feed(feed).from(Start.earliest()).untilNow())) {
            while (!reader.isFinished()) {
                Batch batch = reader.poll(PATIENCE);
                if (batch != null) {
                    batch.forEach(change -> keys.add(change.keyText()));
                }
            }
        }
        return keys;
    }
}
