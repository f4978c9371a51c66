package braid.kafka;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.ShareGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ShareGroupHeartbeatResponseData;
import org.apache.kafka.common.protocol.Errors;

/** Refuses what Braid lacks, in the way that makes each client stop at once and say why. */
final class MissingFeatures {
    static final String NO_TRANSACTIONS = "Braid has no transactions.";

    private MissingFeatures() {}

    /** librdkafka would retry after any truer error, and shows the message with this one. */
    static Errors refuseTransactions(Call<?> call) {
        call.complain("has a transactional.id, and " + NO_TRANSACTIONS);
        return call.isFromLibrdkafka() ? Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED : Errors.UNSUPPORTED_VERSION;
    }

    /** Answers as a Kafka broker does that has share groups turned off. */
    static CompletableFuture<ShareGroupHeartbeatResponseData> refuseShareGroup(
            Call<ShareGroupHeartbeatRequestData> call) {
        String why = "Braid has no share groups. Use a consumer group.";
        call.complain("cannot join its group: " + why);
        return completedFuture(new ShareGroupHeartbeatResponseData()
                .setErrorCode(Errors.UNSUPPORTED_VERSION.code())
                .setErrorMessage(why));
    }
}
