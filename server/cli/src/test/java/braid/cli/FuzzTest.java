package braid.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import braid.client.NamedWriter;
import braid.link.LinkProtocol.Failure;
import braid.link.Request;
import braid.model.Feed;
import braid.model.Stamps;
import braid.protocol.AdminProtocol.CreateFeed;
import braid.protocol.AdminProtocol.CreateTable;
import braid.protocol.AdminProtocol.GetTicket;
import braid.protocol.AdminProtocol.RecordRestore;
import braid.protocol.AdminProtocol.Reshape;
import braid.protocol.CompactedProtocol;
import braid.protocol.ErasureProtocol;
import braid.protocol.ErasureProtocol.Erase;
import braid.protocol.GroupProtocol.Advance;
import braid.protocol.GroupProtocol.GetGroupTicket;
import braid.protocol.GroupProtocol.GroupTicket;
import braid.protocol.GroupProtocol.Join;
import braid.protocol.GroupProtocol.SeekGroup;
import braid.protocol.GroupProtocol.Sync;
import braid.protocol.GroupProtocol.WriteKafkaGroup;
import braid.protocol.NamedWriterProtocol;
import braid.protocol.NamedWriterProtocol.OpenWriter;
import braid.protocol.NamedWriterProtocol.ResumeWriter;
import braid.protocol.NamedWriterProtocol.SaveCheckpoint;
import braid.protocol.ReadProtocol.Edge;
import braid.protocol.ReadProtocol.Locate;
import braid.protocol.ReadProtocol.Located;
import braid.protocol.SourceProtocol;
import braid.protocol.TableProtocol;
import braid.protocol.TableProtocol.SetKeeping;
import braid.wire.Bytes;
import braid.wire.Envelope;
import braid.wire.Message;
import braid.wire.Vocabulary;
import java.io.EOFException;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.ApiVersionsResponseData.ApiVersion;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

/**
 * Sends odd and damaged requests of every type and version to real nodes, which must all go on serving. For a longer run
 * set {@code -Dfuzz.rounds=100 -Dfuzz.threads=64}, and {@code -Dfuzz.seed} for another.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class FuzzTest extends SmallHeapFixture {
    private static final int ROUNDS = Integer.getInteger("fuzz.rounds", 2);
    private static final long SEED = Long.getLong("fuzz.seed", 1);
    private static final int FUZZERS = Integer.getInteger("fuzz.threads", 8);

    /** Some requests rightly wait, as for the rest of their frame. Their connections are given up. */
    private static final int PATIENCE_MILLIS = 100;

    /** Used until enough was answered, so that a busy machine tests no less. */
    private static final int FIRST_PATIENCE_MILLIS = 3_000;

    private static final int TYPES_SERVED = 16;

    private static final List<Class<?>> GROUP_CHANGES =
            List.of(Advance.class, Join.class, Sync.class, SeekGroup.class, WriteKafkaGroup.class);

    private static final List<Class<?>> CATALOG_CHANGES = List.of(CreateTable.class, CreateFeed.class, Reshape.class);

    private static final Set<Class<?>> OF_TABLES = Set.of(
            TableProtocol.class,
            ErasureProtocol.class,
            CompactedProtocol.class,
            NamedWriterProtocol.class,
            SourceProtocol.class);

    private static final int PATTERN_MILLIS = 120_000;

    private interface Fuzzer {
        void run(Mutator mutator, int node) throws Exception;
    }

    @Test
    void noNativeMessageStopsANode() throws Exception {
        Set<Class<?>> served = ConcurrentHashMap.newKeySet();
        List<Class<?>> all = NativeRequests.TYPES.stream()
                .filter(type -> type != RecordRestore.class || !isSecured()) // It would suspend the token.
                .toList();
        Located start = latest();
        inParallel((mutator, node) -> {
            NativeRequests requests = new NativeRequests(mutator, table, start.stamp());
            requests.learnFrom(start);
            List<Class<?>> ofClients = all.stream()
                    .filter(type -> type.getPackageName().equals("braid.protocol"))
                    .filter(type -> Request.class.isAssignableFrom(type)
                            || Set.of("Write", "Subscribe", "Credit", "Await").contains(type.getSimpleName()))
                    .toList();
            for (int round = 0; round < ROUNDS; round++) {
                for (Class<?> type : all) {
                    // Most types are refused at once, so a few of those that clients do send come first.
                    List<Class<?>> types = List.of(mutator.oneOf(ofClients), mutator.oneOf(ofClients), type);
                    converse(mutator, node, requests, types, served);
                }
            }
        });
        assertThat(served)
                .as("types of request that were served, and so got past the checks")
                .hasSizeGreaterThanOrEqualTo(TYPES_SERVED);
        assertThat(Stamps.toMillis(latest().stamp()))
                .as("the stamps, which no request may move into the future")
                .isLessThan(System.currentTimeMillis() + 60_000);
    }

    @Test
    void noKafkaRequestStopsANode() throws Exception {
        List<ApiVersion> apis = new ArrayList<>();
        try (RawSocket raw = kafka(0)) {
            apis.addAll(((ApiVersionsResponseData) raw.callKafka(new ApiVersionsRequestData(), 0)).apiKeys());
        }
        Set<Short> answered = ConcurrentHashMap.newKeySet();
        inParallel((mutator, node) -> {
            List<String> groups = IntStream.range(0, 2)
                    .mapToObj(i -> "g" + mutator.random.nextInt(12))
                    .toList();
            KafkaRequests requests = new KafkaRequests(mutator, TABLE, groups);
            for (int round = 0; round < ROUNDS; round++) {
                for (ApiVersion api : apis) {
                    for (short version = api.minVersion(); version <= api.maxVersion() + 1; version++) {
                        byte[] request = requests.make(ApiKeys.forId(api.apiKey()), version);
                        if (askKafka(
                                node, requests, request, mutator.frameOf(request), !answered.contains(api.apiKey()))) {
                            answered.add(api.apiKey());
                        } else if (isSecured()
                                && ApiKeys.forId(api.apiKey()).name.startsWith("Sasl")
                                && isAnsweredBeforeALogin(node, mutator.frameOf(request))) {
                            answered.add(api.apiKey());
                        }
                    }
                }
            }
        });
        assertThat(apis)
                .filteredOn(api -> !answered.contains(api.apiKey()))
                .as("requests that were never answered")
                .isEmpty();
    }

    @Test
    @Order(2)
    void noPatternOfASubscriptionStopsANode() throws Exception {
        Set<Errors> answers = ConcurrentHashMap.newKeySet();
        inParallel((mutator, node) -> {
            for (int round = 0; round < 25 * ROUNDS; round++) {
                mutator.nextRequest();
                String pattern = RandomPatterns.next(mutator);
                var join = new ConsumerGroupHeartbeatRequestData()
                        .setGroupId("patterns" + mutator.random.nextInt(12))
                        .setMemberId("member" + mutator.random.nextInt(3))
                        .setRebalanceTimeoutMs(1000)
                        .setTopicPartitions(List.of())
                        .setSubscribedTopicRegex(pattern.substring(0, Math.min(pattern.length(), 10_000)));
                try (RawSocket raw = kafka(node)) {
                    raw.socket.setSoTimeout(PATTERN_MILLIS);
                    answers.add(
                            Errors.forCode(((ConsumerGroupHeartbeatResponseData) raw.callKafka(join, 1)).errorCode()));
                } catch (SocketTimeoutException endless) {
                    throw new AssertionError("No answer to the pattern " + pattern, endless);
                } catch (IOException sentAway) {
                    assertAllUp(); // A node that was paused does that.
                }
            }
        });
        assertThat(answers).contains(Errors.NONE, Errors.INVALID_REGULAR_EXPRESSION);
    }

    /** Made-up tickets and names stop most requests early. These have good tickets, and meet latest values and a named writer. */
    @Test
    @Order(2)
    void noRequestAboutTablesErasuresWritersOrSourcesStopsANode() throws Exception {
        Feed kept = client.await(client.admin().keepingLatest().createTable("kept", 8, "", 2));
        try (NamedWriter writer = client.namedWriter(kept.name())) {
            writer.put(kept.name(), NativeRequests.KEY, Bytes.utf8("value"), NativeRequests.KEY);
            client.await(writer.checkpoint(Bytes.utf8("state")));
        }
        List<Class<?>> types = NativeRequests.TYPES.stream()
                .filter(type -> Request.class.isAssignableFrom(type) && OF_TABLES.contains(type.getDeclaringClass()))
                .toList();
        List<Class<?>> required =
                List.of(SetKeeping.class, Erase.class, OpenWriter.class, ResumeWriter.class, SaveCheckpoint.class);
        Set<Class<?>> served = ConcurrentHashMap.newKeySet();
        Located start = latest();
        inParallel((mutator, node) -> {
            NativeRequests requests = new NativeRequests(mutator, kept, start.stamp());
            String own = "writer" + mutator.random.nextInt(1000);
            for (int round = 0; round < (served.containsAll(required) ? 2 : 20) * ROUNDS; round++) {
                String name = mutator.oneOf(List.of(kept.name(), own));
                for (Class<?> type : types) {
                    if (store(node, requests, type, name)) {
                        served.add(type);
                    }
                }
                get(node, "/v1/feeds/kept/changes?from=snapshot&wait=0s");
            }
        });
        assertThat(served).containsAll(required);
        listEverything();
    }

    @Test
    void aKafkaClientThatHangsUpInTheMiddleOfARequestStopsNoNode() throws Exception {
        inParallel((mutator, node) -> {
            byte[] join = new KafkaRequests(mutator, TABLE, List.of("hasty")).make(ApiKeys.JOIN_GROUP, (short) 3);
            byte[] post = ("POST /v1/tables/orders/changes HTTP/1.1\r\nHost: 127.0.0.1\r\nAuthorization: Bearer %s\r\n"
                            + "Content-Length: 11\r\n\r\n{\"key\":\"k\"}")
                    .formatted(cluster.credentials().token())
                    .getBytes(UTF_8);
            for (int round = 0; round < 5 * ROUNDS; round++) {
                hangUp(mutator, greet(node), RawSocket.framed(RawSocket.encode(1, new GetTicket())));
                hangUp(mutator, kafka(node), RawSocket.framed(join));
                hangUp(mutator, connect(cluster.httpAddress(node)), post);
            }
        });
    }

    /** Sends some or all of a request, and then closes, resets or half closes. */
    private static void hangUp(Mutator mutator, RawSocket connected, byte[] request) {
        try (RawSocket raw = connected) {
            raw.send(
                    mutator.random.nextBoolean()
                            ? request
                            : Arrays.copyOf(request, 1 + mutator.random.nextInt(request.length)));
            raw.socket.setSoTimeout(PATIENCE_MILLIS);
            raw.socket.setSoLinger(mutator.random.nextBoolean(), 0);
            if (mutator.random.nextBoolean()) {
                raw.socket.shutdownOutput();
                var unused = raw.isClosedByNode();
            }
        } catch (IOException closedByNode) {
            // It may hang up first.
        }
    }

    /** It comes first, since a fuzzer may announce a restore, which stops new groups. */
    @Test
    @Order(1)
    void noStoredValueStopsANodeThatReadsIt() throws Exception {
        Feed prefixed = client.await(client.admin().createFeed("prefixed", List.of(TABLE), List.of("a/"), 2));
        client.await(client.writer().put(TABLE, "a/key", "value"));
        Set<Class<?>> stored = ConcurrentHashMap.newKeySet();
        List<Class<?>> required = List.of(Advance.class, Join.class, WriteKafkaGroup.class, CreateTable.class);
        Set<String> names = ConcurrentHashMap.newKeySet();
        Located start = latest();
        inParallel((mutator, node) -> {
            NativeRequests requests =
                    new NativeRequests(mutator, mutator.oneOf(List.of(table, prefixed)), start.stamp());
            requests.learnFrom(start);
            // Only about one Advance in forty is sound enough to be stored, and any new field changes the draws.
            for (int round = 0; round < (stored.containsAll(required) ? 3 : 30) * ROUNDS; round++) {
                String name = "stored-" + Long.toHexString(mutator.random.nextLong());
                names.add(name);
                List<Class<?>> ofGroup =
                        round % 3 == 0 ? List.of(WriteKafkaGroup.class, SeekGroup.class) : GROUP_CHANGES;
                for (int change = 1; change <= 20; change++) {
                    Class<?> type = mutator.oneOf(change <= 3 ? CATALOG_CHANGES : ofGroup);
                    if (store(node, requests, type, name)) {
                        stored.add(type);
                        readBack(name);
                    }
                }
            }
        });
        assertThat(stored).containsAll(required);

        listEverything();
        restartAll();
        listEverything();
        for (String name : names) {
            readBack(name);
        }
    }

    /** Sends a change with odd values and a good ticket, and returns whether it was accepted. */
    private boolean store(int node, NativeRequests requests, Class<?> type, String name)
            throws IOException, ReflectiveOperationException {
        requests.fix("group", name);
        requests.fix("name", name);
        requests.fix(
                "ticket",
                Arrays.stream(type.getRecordComponents()).noneMatch(field -> field.getType() == GroupTicket.class)
                        ? (Object) client.await(client.call(new GetTicket())).number()
                        : client.await(client.call(new GetGroupTicket(name))));
        Message change = requests.make(type);
        if (change == null) {
            return false;
        }
        try (RawSocket raw = greet(node)) {
            raw.socket.setSoTimeout(type == Sync.class ? PATIENCE_MILLIS : FIRST_PATIENCE_MILLIS);
            try {
                Message reply = raw.call(change);
                requests.learnFrom(reply);
                return !(reply instanceof Failure);
            } catch (IOException closedOrWaiting) {
                return false;
            }
        }
    }

    /** Asks about the group and the feed of a name in every protocol. Any answer will do, since the nodes count their bugs. */
    private void readBack(String name) throws IOException, InterruptedException {
        for (String path :
                List.of("/v1/groups/%s", "/v1/feeds/%s", "/v1/feeds/%s/changes?from=earliest&wait=0s&format=page")) {
            get(0, path.formatted(name));
        }
        for (int node = 0; node < cluster.size(); node++) {
            try (RawSocket raw = kafka(node)) {
                raw.callKafka(new DescribeGroupsRequestData().setGroups(List.of(name)), 5);
                raw.callKafka(new OffsetFetchRequestData().setGroupId(name).setTopics(null), 7);
            }
        }
    }

    private void converse(
            Mutator mutator, int node, NativeRequests requests, List<Class<?>> types, Set<Class<?>> served)
            throws IOException, ReflectiveOperationException {
        try (RawSocket raw = greet(node)) {
            raw.socket.setSoTimeout(served.size() < TYPES_SERVED ? FIRST_PATIENCE_MILLIS : PATIENCE_MILLIS);
            int awaited = 1;
            for (int i = 0; i < types.size(); i++) {
                Message message = requests.make(types.get(i));
                if (message == null) {
                    continue;
                }
                byte[] frame = mutator.frameOf(RawSocket.encode(message instanceof Request ? i + 1 : 0, message));
                if (!isSecured() || !isRestore(frame)) {
                    awaited += message instanceof Request ? 1 : 0;
                    raw.send(frame);
                }
            }
            raw.send(types.size() + 1, new GetTicket());
            try {
                while (awaited > 0) {
                    Envelope reply = raw.next();
                    requests.learnFrom(reply.message());
                    awaited -= reply.call() < 0 ? 1 : 0;
                    if (reply.call() < 0 && reply.call() >= -types.size() && !(reply.message() instanceof Failure)) {
                        served.add(types.get((int) -reply.call() - 1));
                    }
                }
            } catch (IOException closedOrWaiting) {
                // Both are answers to such input.
            }
        }
    }

    /** Damage to its tag can turn another request into an announcement. */
    private static boolean isRestore(byte[] frame) {
        try {
            return Vocabulary.read(Bytes.of(frame).slice(4, frame.length - 4).reader())
                            .message()
                    instanceof RecordRestore;
        } catch (RuntimeException unreadable) {
            return false;
        }
    }

    /** Returns whether the node answered. */
    private boolean askKafka(int node, KafkaRequests requests, byte[] request, byte[] frame, boolean first)
            throws IOException {
        RawSocket connected;
        try {
            connected = kafka(node);
        } catch (EOFException sentAway) {
            assertAllUp(); // A node that was paused does that during a login.
            return false;
        }
        try (RawSocket raw = connected) {
            boolean joins = ByteBuffer.wrap(request).getShort() == ApiKeys.JOIN_GROUP.id;
            raw.socket.setSoTimeout(first ? FIRST_PATIENCE_MILLIS : joins ? 4 * PATIENCE_MILLIS : PATIENCE_MILLIS);
            raw.send(frame);
            byte[] reply;
            try {
                reply = raw.readFrame();
            } catch (IOException closedOrWaiting) {
                return false;
            }
            if (joins && Arrays.equals(frame, RawSocket.framed(request))) {
                RequestHeader header = RequestHeader.parse(ByteBuffer.wrap(request));
                requests.learnFrom(
                        (JoinGroupResponseData) AbstractResponse.parseResponse(ByteBuffer.wrap(reply), header)
                                .data());
            }
            return true;
        }
    }

    /** A connection logs in once, so SASL's requests are answered only before that. */
    private boolean isAnsweredBeforeALogin(int node, byte[] frame) {
        try (RawSocket raw = connect(cluster.kafkaAddress(node))) {
            raw.callKafka(new ApiVersionsRequestData(), 0);
            raw.socket.setSoTimeout(FIRST_PATIENCE_MILLIS);
            raw.send(frame);
            raw.readFrame();
            return true;
        } catch (IOException closedOrWaiting) {
            return false;
        }
    }

    private Located latest() {
        return client.await(client.call(new Locate(table.id(), List.of(), Edge.LATEST)));
    }

    private void inParallel(Fuzzer fuzzer) throws Exception {
        List<Callable<Integer>> runs = IntStream.range(0, FUZZERS)
                .<Callable<Integer>>mapToObj(number -> () -> {
                    fuzzer.run(new Mutator(SEED * FUZZERS + number), number % cluster.size());
                    return number;
                })
                .toList();
        ExecutorService threads = Executors.newFixedThreadPool(FUZZERS);
        try {
            for (Future<Integer> run : threads.invokeAll(runs)) {
                run.get();
            }
        } finally {
            threads.shutdownNow();
        }
    }
}
