package braid.cli;

import static org.assertj.core.api.Assertions.assertThat;

import braid.link.LinkProtocol.Failure;
import braid.link.Request;
import braid.model.Stamps;
import braid.protocol.AdminProtocol.GetTicket;
import braid.protocol.ReadProtocol.Edge;
import braid.protocol.ReadProtocol.Locate;
import braid.protocol.ReadProtocol.Located;
import braid.wire.Envelope;
import braid.wire.Message;
import java.io.IOException;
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
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.junit.jupiter.api.Test;

/**
 * Sends odd and damaged requests of every type and version to real nodes, which must all go on serving. For a longer run
 * set {@code -Dfuzz.rounds=100 -Dfuzz.threads=64}, and {@code -Dfuzz.seed} for another.
 */
final class FuzzTest extends SmallHeapFixture {
    private static final int ROUNDS = Integer.getInteger("fuzz.rounds", 2);
    private static final long SEED = Long.getLong("fuzz.seed", 1);
    private static final int FUZZERS = Integer.getInteger("fuzz.threads", 8);

    /** Some requests rightly wait, as for the rest of their frame. Their connections are given up. */
    private static final int PATIENCE_MILLIS = 100;

    /** Used until enough was answered, so that a busy machine tests no less. */
    private static final int FIRST_PATIENCE_MILLIS = 3_000;

    private static final int TYPES_SERVED = 16;

    private interface Fuzzer {
        void run(Mutator mutator, int node) throws Exception;
    }

    @Test
    void noNativeMessageStopsANode() throws Exception {
        Set<Class<?>> served = ConcurrentHashMap.newKeySet();
        Located start = latest();
        inParallel((mutator, node) -> {
            NativeRequests requests = new NativeRequests(mutator, table, start.stamp());
            requests.learnFrom(start);
            List<Class<?>> ofClients = NativeRequests.TYPES.stream()
                    .filter(type -> type.getPackageName().equals("braid.protocol"))
                    .filter(type -> Request.class.isAssignableFrom(type)
                            || Set.of("Write", "Subscribe", "Credit", "Await").contains(type.getSimpleName()))
                    .toList();
            for (int round = 0; round < ROUNDS; round++) {
                for (Class<?> type : NativeRequests.TYPES) {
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
        try (RawSocket raw = new RawSocket(cluster.kafkaAddress(0))) {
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
                        }
                    }
                }
            }
        });
        assertThat(answered).hasSameSizeAs(apis);
    }

    private void converse(
            Mutator mutator, int node, NativeRequests requests, List<Class<?>> types, Set<Class<?>> served)
            throws IOException, ReflectiveOperationException {
        try (RawSocket raw = RawSocket.greeting(cluster.address(node))) {
            raw.socket.setSoTimeout(served.size() < TYPES_SERVED ? FIRST_PATIENCE_MILLIS : PATIENCE_MILLIS);
            int awaited = 1;
            for (int i = 0; i < types.size(); i++) {
                Message message = requests.make(types.get(i));
                if (message != null) {
                    awaited += message instanceof Request ? 1 : 0;
                    raw.send(mutator.frameOf(RawSocket.encode(message instanceof Request ? i + 1 : 0, message)));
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

    /** Returns whether the node answered. */
    private boolean askKafka(int node, KafkaRequests requests, byte[] request, byte[] frame, boolean first)
            throws IOException {
        try (RawSocket raw = new RawSocket(cluster.kafkaAddress(node))) {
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
