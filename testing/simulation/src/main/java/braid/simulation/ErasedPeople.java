package braid.simulation;

import static braid.model.Invariants.check;

import braid.catalog.Catalog;
import braid.catalog.Erasure;
import braid.client.Admin;
import braid.client.Batch;
import braid.client.BraidClient;
import braid.client.Change;
import braid.client.ReadOptions;
import braid.client.Reader;
import braid.client.Saved;
import braid.client.Start;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.model.Header;
import braid.model.KeyDigest;
import braid.node.Node;
import braid.protocol.ErasureProtocol.ErasureStatus;
import braid.wire.Bytes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Adds the table {@code people} to a run, whose few keys are written and erased again and again. In half of the runs it keeps its latest values.
 *
 * <p>An erasure is <em>owed</em> the values that were acknowledged before it was asked for. At the moment when the catalog calls it
 * finished, no node may have one in any file. In the end no reader may get one, and every write that was sent after its key's last
 * erasure had ended must be there. Each acknowledged write keeps its position, erased or not.
 *
 * <p>After a restore or a forced recovery the operator erases each key again, and only later writes must be there.
 */
final class ErasedPeople implements Readers {
    /** Set to true or false, it decides for every run whether it has erasures. */
    static final String PROPERTY = "braid.erasures";

    private static final String NAME = "people";
    private static final List<String> KEYS = List.of("ada", "bob", "cy", "di", "ed");
    private static final int BURST = 8;
    private static final long LOOK_MICROS = 50_000;

    /** A node that has started within this time may be on an old disk that the cluster has yet to see. */
    private static final long SETTLED_MICROS = 2_000_000;

    private record Sent(String key, String mark, CompletableFuture<Saved> outcome) {}

    /** An operator's command, with the values that it is owed. */
    private static final class Order {
        final String key;
        final List<Sent> owed;
        final boolean precedesLoss;

        @Nullable
        ErasureStatus answer;

        /** How many writes had been sent when it ended, well or not. */
        int sentBeforeEnd = Integer.MAX_VALUE;

        boolean isChecked;

        Order(String key, List<Sent> owed, boolean precedesLoss) {
            this.key = key;
            this.owed = owed;
            this.precedesLoss = precedesLoss;
        }
    }

    private record Life(Node process, long sinceMicros) {}

    private final SimCluster cluster;
    private final Consumer<String> log;
    private final BraidClient client;
    private final Admin admin;
    private final int table;
    private final boolean keepsValues;
    private final List<Sent> sent = new ArrayList<>();
    private final List<Order> orders = new ArrayList<>();
    private final Map<Integer, Life> lives = new HashMap<>();
    private CompletableFuture<?> removal = CompletableFuture.completedFuture(null);
    private boolean settled;
    private boolean isOver;

    ErasedPeople(SimCluster cluster, Consumer<String> log) {
        this.cluster = cluster;
        this.log = log;
        this.client = cluster.client(cluster.newHost("people"));
        this.admin = cluster.operator.admin().unaligned();
        this.table = cluster.world
                .await(admin.createTable(NAME, cluster.pick(List.of(1, 6))))
                .id();
        this.keepsValues = cluster.random().nextBoolean();
        if (keepsValues) {
            cluster.world.await(admin.keepLatest(NAME));
        }
        look();
    }

    /** Returns whether a seed's runs have erasures. It takes nothing from their own random numbers. */
    static boolean areIn(long seed) {
        String forced = System.getProperty(PROPERTY);
        return forced != null ? Boolean.parseBoolean(forced) : new SplittableRandom(seed * 31 + 7).nextInt(4) == 0;
    }

    /** The values compress, and a header repeats the mark. */
    void writeSome() {
        for (int i = 0; i < BURST && !settled; i++) {
            write(cluster.pick(KEYS));
        }
    }

    void eraseOne() {
        if (!settled) {
            erase(cluster.pick(KEYS.subList(1, KEYS.size())));
        }
    }

    /** Has the latest values compacted, and some of them kept for a snapshot. */
    @Override
    public void disturb() {
        if (keepsValues && !settled) {
            Futures.whenDone(
                    cluster.operatorHost.loop(),
                    cluster.operator.openReader(
                            ReadOptions.feed(NAME).wholeFeed().from(Start.snapshot())),
                    Reader::close,
                    refusal -> {});
        }
    }

    @Override
    public void settle() {
        settled = true;
    }

    @Override
    public boolean isCaughtUp() {
        return sent.stream().allMatch(write -> write.outcome.isDone())
                && orders.stream().allMatch(order -> order.sentBeforeEnd != Integer.MAX_VALUE);
    }

    void verify() {
        int firstSafe = 0;
        if (cluster.history.loss() != null) {
            KEYS.forEach(this::erase);
            cluster.await("the erasures to be repeated", this::isCaughtUp, this::toString);
            firstSafe = sent.size();
            KEYS.forEach(this::write);
            cluster.await("the last writes of " + NAME, this::isCaughtUp, this::toString);
        }
        cluster.await(
                "every erasure to finish",
                () -> {
                    removeDeadNodes();
                    return unfinished().isEmpty();
                },
                this::toString);
        cluster.world.runFor(2 * LOOK_MICROS);
        isOver = true;
        List<Sent> erased = orders.stream()
                .filter(order -> order.answer != null && holds(order))
                .flatMap(order -> order.owed.stream())
                .toList();
        List<Change> history = read(Start.earliest());
        List<Change> rows = keepsValues && cluster.history.loss() == null ? read(Start.snapshot()) : List.of();
        for (Change change : Stream.concat(history.stream(), rows.stream()).toList()) {
            check(!change.isDelete() || change.headers().isEmpty(), "An erased change has headers", change);
            check(erased.stream().noneMatch(write -> isOf(write, change)), "A reader got an erased value", change);
        }
        check(rows.stream().noneMatch(Change::isDelete), "A snapshot has an erased row");
        for (int i = firstSafe; i < sent.size(); i++) {
            verify(sent.get(i), i, history, rows);
        }
    }

    @Override
    public String toString() {
        return "unfinished: " + unfinished() + ", "
                + cluster.world.await(admin.erasureOf(
                        NAME,
                        Bytes.utf8(orders.stream()
                                .filter(order -> unfinished().stream()
                                        .anyMatch(erasure -> erasure.name().equals(nameOf(order))))
                                .map(order -> order.key)
                                .findFirst()
                                .orElse(KEYS.get(0)))));
    }

    private void verify(Sent write, int number, List<Change> history, List<Change> rows) {
        if (write.outcome.isCompletedExceptionally()) {
            return;
        }
        Saved saved = write.outcome.join();
        boolean isKept =
                orders.stream().noneMatch(order -> order.key.equals(write.key) && number < order.sentBeforeEnd);
        Optional<Change> found = history.stream()
                .filter(change -> change.partition() == saved.partition() && change.sequence() == saved.sequence())
                .findAny();
        check(found.isPresent() || cluster.plan.trims(), "A change has left its position", write);
        found.ifPresent(change -> check(
                change.keyText().equals(write.key)
                        && change.stamp() == saved.stamp()
                        && (isOf(write, change) || (!isKept && change.isDelete())),
                "An erasure has changed what it must not",
                write,
                change));
        if (isKept && keepsValues && cluster.history.loss() == null) {
            check(
                    rows.stream()
                            .anyMatch(row -> row.keyText().equals(write.key) && row.sequence() >= saved.sequence()),
                    "A snapshot lacks a key that was written after its erasure",
                    write);
        }
    }

    /** An erasure waits for a node that never comes back, until the operator gives its disk up. */
    private void removeDeadNodes() {
        if (removal.isDone()) {
            catalog().stream()
                    .flatMap(catalog -> catalog.members().stream())
                    .filter(member -> cluster.nodes.get(member.node()).isKeptDown())
                    .findFirst()
                    .ifPresent(dead -> removal = admin.removeByForce(dead.node()));
        }
    }

    private void write(String key) {
        String mark = cluster.world.noise(16);
        Bytes value = Bytes.utf8(mark + "-".repeat(cluster.pick(List.of(0, 100, 700))));
        sent.add(new Sent(
                key,
                mark,
                client.writer().put(NAME, Bytes.utf8(key), value, List.of(new Header("mark", Bytes.utf8(mark))))));
    }

    private void erase(String key) {
        log.accept("erasing " + key);
        Order order = new Order(
                key,
                sent.stream()
                        .filter(write -> write.key.equals(key)
                                && write.outcome.isDone()
                                && !write.outcome.isCompletedExceptionally())
                        .toList(),
                !settled);
        orders.add(order);
        Futures.whenDone(
                cluster.operatorHost.loop(),
                admin.erase(NAME, Bytes.utf8(key)),
                answer -> {
                    order.answer = answer;
                    order.sentBeforeEnd = sent.size();
                },
                refusal -> {
                    check(
                            order.precedesLoss && (refusal.isRetryable() || refusal.code() == ErrorCode.FENCED),
                            "An erasure was refused",
                            refusal);
                    order.sentBeforeEnd = sent.size();
                });
    }

    private boolean holds(Order order) {
        return !order.precedesLoss || cluster.history.loss() == null;
    }

    private void look() {
        if (isOver) {
            return;
        }
        long now = cluster.world.nowMicros();
        for (SimNode node : cluster.nodes) {
            Life life = lives.get(node.id());
            if (!node.isRunning()) {
                lives.remove(node.id());
            } else if (life == null || !life.process.equals(node.node())) {
                lives.put(node.id(), new Life(node.node(), now));
            }
        }
        catalog().ifPresent(catalog -> {
            for (Order order : orders) {
                Erasure finished = catalog.get(Erasure.FINISHED, nameOf(order));
                if (!order.isChecked
                        && order.answer != null
                        && holds(order)
                        && finished != null
                        && finished.askedAtMillis() == order.answer.askedAtMillis()
                        && catalog.get(Erasure.UNFINISHED, nameOf(order)) == null) {
                    order.isChecked = true;
                    log.accept("the erasure of " + order.key + " has finished");
                    catalog.members().forEach(member -> searchDisk(cluster.nodes.get(member.node()), order));
                }
            }
        });
        cluster.world.schedule(LOOK_MICROS, this::look);
    }

    private void searchDisk(SimNode node, Order order) {
        Life life = lives.get(node.id());
        if (life != null && cluster.world.nowMicros() - life.sinceMicros >= SETTLED_MICROS) {
            StoredText.on(node.host.disk())
                    .forEach((name, text) -> order.owed.forEach(write -> check(
                            name.contains("lost") || !text.contains(write.mark),
                            "An erasure is called finished, but a file has its value",
                            node.name() + "/" + name,
                            write)));
        }
    }

    private List<Erasure> unfinished() {
        return catalog().map(catalog -> catalog.all(Erasure.UNFINISHED, "")).orElse(List.of());
    }

    private Optional<Catalog> catalog() {
        return cluster.leaderOf(Catalog.SHARD)
                .map(leader -> leader.node().context().catalog());
    }

    private String nameOf(Order order) {
        return KeyDigest.of(Bytes.utf8(order.key)).nameIn(table);
    }

    private static boolean isOf(Sent write, Change change) {
        return Objects.requireNonNullElse(change.valueText(), "").startsWith(write.mark);
    }

    /** A trim may overtake the first attempts. */
    private List<Change> read(Start start) {
        List<Change> changes = new ArrayList<>();
        try (Reader reader = cluster.world.await(cluster.operator.openReader(
                ReadOptions.feed(NAME).wholeFeed().from(start).untilNow()))) {
            cluster.await(
                    "a reader of " + NAME,
                    () -> {
                        for (Batch batch; (batch = reader.poll()) != null; ) {
                            batch.forEach(changes::add);
                        }
                        return reader.isFinished();
                    },
                    changes::toString);
            return changes;
        } catch (BraidException refusal) {
            check(
                    refusal.code() == ErrorCode.CURSOR_EXPIRED && cluster.plan.trims(),
                    "A reader of " + NAME + " failed",
                    refusal);
            cluster.world.runFor(SETTLED_MICROS);
            return read(start);
        }
    }
}
