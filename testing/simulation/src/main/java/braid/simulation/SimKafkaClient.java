package braid.simulation;

import static braid.model.Invariants.check;
import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.host.Loop;
import braid.model.BraidException;
import braid.model.ErrorCode;
import braid.testing.SimHost;
import braid.wire.ByteWriter;
import braid.wire.Bytes;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;

/**
 * The connections of one simulated Kafka client, which carry the bytes that Kafka's own classes make and parse. A lost
 * connection or a late answer is the refusal {@code UNAVAILABLE}.
 */
public final class SimKafkaClient {
    static final long BACKOFF_MICROS = 100_000;

    private static final long REQUEST_TIMEOUT_MICROS = 5_000_000;
    private static final long SHUN_MICROS = 30_000_000;

    private static final String HUNG_UP = "closed by the other side";
    private static final String LEFT_IN_LONG_PAUSE = "no answer from a paused node";

    private record Call(RequestHeader header, CompletableFuture<ApiMessage> answer, Loop.Timer timeout) {}

    public final SimHost host;

    private final SimCluster cluster;
    private final Map<String, Wire> wires = new LinkedHashMap<>();
    private final List<String> silent = new ArrayList<>();
    private int correlation;
    private long timeoutMicros = REQUEST_TIMEOUT_MICROS;
    private String software = "";
    private String clientId;
    private boolean avoidsDeadNodes;

    public SimKafkaClient(SimCluster cluster, SimHost host) {
        this.cluster = cluster;
        this.host = host;
        this.clientId = host.name();
    }

    public void nameItself(String id) {
        clientId = id;
    }

    /** Has each new connection begin with the name of the client's software. */
    public void introduceAs(String name) {
        software = name;
    }

    /** Has it wait for answers as long as real clients do. */
    public SimKafkaClient patiently() {
        timeoutMicros = 30_000_000;
        return this;
    }

    /** Has it know at once which machines are off, as metadata would tell it. */
    void avoidDeadNodes() {
        avoidsDeadNodes = true;
    }

    /** Returns whether the node has hung up on a request, or was left with it in a pause too long to serve it after. */
    static boolean hasLapsed(BraidException refusal) {
        return refusal.getMessage().equals(HUNG_UP) || refusal.getMessage().equals(LEFT_IN_LONG_PAUSE);
    }

    /** Throws a refusal for an error on which clients try again, and returns any other. */
    static Errors unlessRetriable(short code) {
        Errors error = Errors.forCode(code);
        if (error.exception() instanceof RetriableException) {
            throw new BraidException(ErrorCode.UNAVAILABLE, error.name());
        }
        return error;
    }

    /** Returns any node but those that have lately failed to answer in time, while there is another. */
    public String anyNode() {
        boolean areAllDown = cluster.nodes.stream().noneMatch(node -> node.host.isUp());
        List<String> all = cluster.nodes.stream()
                .filter(node -> !avoidsDeadNodes || areAllDown || node.host.isUp())
                .map(node -> SimNode.kafkaAddressOf(node.id()))
                .toList();
        List<String> hopeful =
                all.stream().filter(address -> !silent.contains(address)).toList();
        return cluster.pick(hopeful.isEmpty() ? all : hopeful);
    }

    /** Returns the node that metadata names for a partition, or now and then any other, which must do as well. */
    CompletableFuture<String> leaderOf(String topic, int partition) {
        return cluster.random().nextInt(4) == 0 ? completedFuture(anyNode()) : askForLeader(topic, partition);
    }

    public CompletableFuture<String> askForLeader(String topic, int partition) {
        var request = new MetadataRequestData().setTopics(List.of(new MetadataRequestTopic().setName(topic)));
        return call(anyNode(), request, 9, MetadataResponseData.class).thenApply(reply -> {
            var described = reply.topics().find(topic);
            check(unlessRetriable(described.errorCode()) == Errors.NONE, "A topic was not described", described);
            var leader =
                    reply.brokers().find(described.partitions().get(partition).leaderId());
            check(leader != null, "A leader is not among the brokers", reply);
            return leader.host() + ":" + leader.port();
        });
    }

    /** Sends node 0 one batch without a producer's id, with a record for each key. */
    public CompletableFuture<PartitionProduceResponse> producePlainly(String topic, List<String> keys) {
        return producePlainly(SimNode.kafkaAddressOf(0), topic, 0, keys);
    }

    public CompletableFuture<PartitionProduceResponse> producePlainly(
            String address, String topic, int partition, List<String> keys) {
        SimpleRecord[] records = keys.stream()
                .map(key -> new SimpleRecord(0, Bytes.utf8(key).copy(), new byte[1]))
                .toArray(SimpleRecord[]::new);
        return producePlainly(address, topic, partition, records);
    }

    /** Sends node 0 a record without a key, as Debezium does for a TRUNCATE. */
    public CompletableFuture<PartitionProduceResponse> produceWithoutKey(String topic) {
        return producePlainly(SimNode.kafkaAddressOf(0), topic, 0, new SimpleRecord(0, new byte[1]));
    }

    public CompletableFuture<PartitionProduceResponse> producePlainly(
            String address, String topic, int partition, SimpleRecord... records) {
        var data = new PartitionProduceData()
                .setIndex(partition)
                .setRecords(MemoryRecords.withRecords(Compression.NONE, records));
        var request = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(6_000);
        request.topicData().add(new TopicProduceData().setName(topic).setPartitionData(List.of(data)));
        return call(address, request, 9, ProduceResponseData.class)
                .thenApply(reply ->
                        reply.responses().iterator().next().partitionResponses().get(0));
    }

    public <R extends ApiMessage> CompletableFuture<R> call(
            String address, ApiMessage request, int version, Class<R> reply) {
        if (!software.isEmpty() && !wires.containsKey(address)) {
            var hello =
                    new ApiVersionsRequestData().setClientSoftwareName(software).setClientSoftwareVersion("1");
            var unused = send(address, hello, 3);
        }
        return send(address, request, version).thenApply(reply::cast);
    }

    private CompletableFuture<ApiMessage> send(String address, ApiMessage request, int version) {
        RequestHeader header =
                new RequestHeader(ApiKeys.forId(request.apiKey()), (short) version, clientId, ++correlation);
        return wires.computeIfAbsent(address, Wire::new).send(header, request);
    }

    public void close() {
        List.copyOf(wires.values()).forEach(wire -> wire.close("closed"));
    }

    private final class Wire {
        private final String address;
        private final SimSocket socket;
        private final ArrayDeque<Call> unanswered = new ArrayDeque<>();
        private final ByteWriter input = new ByteWriter();

        Wire(String address) {
            this.address = address;
            this.socket = SimSocket.dial(host, address, this::onBytes, this::close);
        }

        CompletableFuture<ApiMessage> send(RequestHeader header, ApiMessage request) {
            ByteBuffer body =
                    RequestUtils.serialize(header.data(), header.headerVersion(), request, header.apiVersion());
            ByteBuffer frame = ByteBuffer.allocate(Integer.BYTES + body.remaining());
            socket.send(Bytes.of(frame.putInt(body.remaining()).put(body).array()));
            Loop.Timer timeout = host.loop().schedule(timeoutMicros, this::onTimeout);
            unanswered.add(new Call(header, new CompletableFuture<>(), timeout));
            return unanswered.getLast().answer;
        }

        private void onBytes(Bytes bytes) {
            input.writeRaw(bytes);
            while (input.size() >= Integer.BYTES) {
                int length = ByteBuffer.wrap(input.view().array()).getInt();
                int rest = input.size() - Integer.BYTES - length;
                if (rest < 0) {
                    return;
                }
                Bytes all = Bytes.of(input.toArray());
                input.clear();
                input.writeRaw(all.slice(all.length() - rest, rest));

                Call call = unanswered.remove();
                call.timeout.cancel();
                ByteBuffer frame = ByteBuffer.wrap(all.array(), Integer.BYTES, length);
                call.answer.complete(
                        AbstractResponse.parseResponse(frame, call.header).data());
            }
        }

        private void onTimeout() {
            silent.add(address);
            host.loop().schedule(SHUN_MICROS, () -> silent.remove(address));
            boolean paused = cluster.nodes.stream()
                    .anyMatch(node -> SimNode.kafkaAddressOf(node.id()).equals(address)
                            && node.host.holdsAllSentBy(host, SimHttp.LONG_PAUSE_MICROS));
            close(paused ? LEFT_IN_LONG_PAUSE : "no answer in time");
        }

        private void close(String why) {
            socket.close();
            wires.remove(address);
            for (Call call = unanswered.poll(); call != null; call = unanswered.poll()) {
                call.timeout.cancel();
                call.answer.completeExceptionally(new BraidException(ErrorCode.UNAVAILABLE, why));
            }
        }
    }
}
