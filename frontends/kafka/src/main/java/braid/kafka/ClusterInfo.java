package braid.kafka;

import static java.util.concurrent.CompletableFuture.completedFuture;

import braid.host.real.Address;
import braid.protocol.KafkaProtocol;
import braid.protocol.KafkaProtocol.Brokers;
import braid.protocol.KafkaProtocol.FindBrokers;
import braid.server.FrontendContext;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.admin.EndpointType;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.DescribeClusterRequestData;
import org.apache.kafka.common.message.DescribeClusterResponseData;
import org.apache.kafka.common.message.DescribeClusterResponseData.DescribeClusterBroker;
import org.apache.kafka.common.protocol.Errors;

/** Says which cluster this is, and which nodes it has. */
final class ClusterInfo {
    private ClusterInfo() {}

    static String idOf(long cluster) {
        return Long.toHexString(cluster);
    }

    static Set<KafkaProtocol.Broker> servingIn(Brokers brokers) {
        Set<KafkaProtocol.Broker> serving = new LinkedHashSet<>(brokers.bySection());
        serving.add(brokers.leader());
        serving.addAll(brokers.serving());
        return serving;
    }

    /** Tells a client that expects another node at this address to start again from its bootstrap servers. */
    static Errors checkAddressee(Call<ApiVersionsRequestData> call) {
        FrontendContext node = call.broker().context;
        String cluster = call.request().clusterId();
        if ((cluster == null) != (call.request().nodeId() == -1)) {
            return Errors.INVALID_REQUEST;
        }
        return cluster == null
                        || (cluster.equals(idOf(node.cluster()))
                                && call.request().nodeId() == node.nodeId())
                ? Errors.NONE
                : Errors.REBOOTSTRAP_REQUIRED;
    }

    static CompletableFuture<DescribeClusterResponseData> describe(Call<DescribeClusterRequestData> call) {
        DescribeClusterResponseData reply = new DescribeClusterResponseData();
        if (call.request().endpointType() != EndpointType.BROKER.id()) {
            return completedFuture(reply.setErrorCode(Errors.MISMATCHED_ENDPOINT_TYPE.code())
                    .setErrorMessage("Braid has only brokers' endpoints."));
        }
        boolean withOperations = call.request().includeClusterAuthorizedOperations();
        return call.caller()
                .client
                .call(new FindBrokers(call.client()))
                .thenCombine(AuthorizedOperations.of(call, withOperations), (brokers, allowed) -> {
                    for (KafkaProtocol.Broker broker : servingIn(brokers)) {
                        Address address = Address.parse(broker.address());
                        reply.brokers()
                                .add(new DescribeClusterBroker()
                                        .setBrokerId(broker.node())
                                        .setHost(address.host())
                                        .setPort(address.port()));
                    }
                    reply.setClusterId(idOf(brokers.cluster()))
                            .setControllerId(brokers.bySection().get(0).node());
                    return withOperations ? reply.setClusterAuthorizedOperations(allowed.onCluster()) : reply;
                });
    }
}
