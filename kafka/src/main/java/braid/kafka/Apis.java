package braid.kafka;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.nio.ByteBuffer;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.ApiVersionsResponseData.ApiVersion;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.Readable;
import org.apache.kafka.common.requests.RequestHeader;

/**
 * The requests that the door answers. The versions stop short of topic ids. They reach low because older clients detect
 * features by that: librdkafka compresses only if Produce 0 is listed, though it never sends one.
 */
final class Apis {
    private record Api<Q>(
            int lowest,
            int highest,
            BiFunction<Readable, Short, Q> parser,
            Function<Call<Q>, CompletableFuture<? extends ApiMessage>> handler) {
        CompletableFuture<? extends ApiMessage> answer(
                Broker broker, Connection connection, RequestHeader header, ByteBuffer body) {
            Q request = parser.apply(new ByteBufferAccessor(body), header.apiVersion());
            return handler.apply(new Call<>(broker, connection, header, request));
        }
    }

    private final Map<ApiKeys, Api<?>> byKey = new EnumMap<>(ApiKeys.class);

    Apis(boolean secured) {
        if (secured) {
            add(ApiKeys.SASL_HANDSHAKE, 0, 1, SaslHandshakeRequestData::new, Login::handshake);
            add(ApiKeys.SASL_AUTHENTICATE, 0, 2, SaslAuthenticateRequestData::new, Login::authenticate);
        }
        add(ApiKeys.API_VERSIONS, 0, 3, ApiVersionsRequestData::new, call -> completedFuture(versions()));
        add(ApiKeys.METADATA, 0, 9, MetadataRequestData::new, Topics::metadata);
        add(ApiKeys.LIST_OFFSETS, 1, 6, ListOffsetsRequestData::new, Topics::listOffsets);
        add(ApiKeys.FETCH, 4, 12, FetchRequestData::new, Fetch::start);
        add(ApiKeys.PRODUCE, 0, 9, ProduceRequestData::new, Production::start);
        add(ApiKeys.INIT_PRODUCER_ID, 0, 4, InitProducerIdRequestData::new, Production::newProducer);
        add(ApiKeys.FIND_COORDINATOR, 0, 3, FindCoordinatorRequestData::new, Membership::findCoordinator);
        add(ApiKeys.JOIN_GROUP, 0, 7, JoinGroupRequestData::new, Membership::join);
        add(ApiKeys.SYNC_GROUP, 0, 5, SyncGroupRequestData::new, Membership::sync);
        add(ApiKeys.HEARTBEAT, 0, 4, HeartbeatRequestData::new, Membership::heartbeat);
        add(ApiKeys.LEAVE_GROUP, 0, 4, LeaveGroupRequestData::new, Membership::leave);
        add(ApiKeys.OFFSET_COMMIT, 2, 8, OffsetCommitRequestData::new, Commits::commit);
        add(ApiKeys.OFFSET_FETCH, 1, 7, OffsetFetchRequestData::new, Commits::fetch);
        add(ApiKeys.OFFSET_DELETE, 0, 0, OffsetDeleteRequestData::new, Commits::delete);
        add(ApiKeys.LIST_GROUPS, 0, 4, ListGroupsRequestData::new, GroupAdmin::list);
        add(ApiKeys.DESCRIBE_GROUPS, 0, 5, DescribeGroupsRequestData::new, GroupAdmin::describe);
        add(ApiKeys.DELETE_GROUPS, 0, 2, DeleteGroupsRequestData::new, GroupAdmin::delete);
        add(ApiKeys.CREATE_TOPICS, 2, 5, CreateTopicsRequestData::new, TopicAdmin::create);
        add(ApiKeys.DESCRIBE_CONFIGS, 1, 4, DescribeConfigsRequestData::new, TopicAdmin::describeConfigs);
    }

    boolean knows(RequestHeader header) {
        Api<?> api = byKey.get(header.apiKey());
        return api != null && header.apiVersion() >= api.lowest && header.apiVersion() <= api.highest;
    }

    /** Answers a request, or throws if the connection cannot go on. */
    CompletableFuture<? extends ApiMessage> answer(
            Broker broker, Connection connection, RequestHeader header, ByteBuffer body) {
        connection.login.admit(header.apiKey());
        Api<?> api = byKey.get(header.apiKey());
        if (api != null && knows(header)) {
            return api.answer(broker, connection, header, body);
        }
        if (header.apiKey() == ApiKeys.API_VERSIONS) {
            return completedFuture(versions().setErrorCode(Errors.UNSUPPORTED_VERSION.code()));
        }
        throw new UnsupportedVersionException(
                "Braid does not answer version " + header.apiVersion() + " of " + header.apiKey());
    }

    private <Q> void add(
            ApiKeys key,
            int lowest,
            int highest,
            BiFunction<Readable, Short, Q> parser,
            Function<Call<Q>, CompletableFuture<? extends ApiMessage>> handler) {
        byKey.put(key, new Api<>(lowest, highest, parser, handler));
    }

    private ApiVersionsResponseData versions() {
        ApiVersionsResponseData versions = new ApiVersionsResponseData();
        byKey.forEach((key, api) -> versions.apiKeys()
                .add(new ApiVersion()
                        .setApiKey(key.id)
                        .setMinVersion((short) api.lowest)
                        .setMaxVersion((short) api.highest)));
        return versions;
    }
}
