package braid.kafka;

import braid.kafka.connection.Call;
import braid.link.Futures;
import braid.model.BraidException;
import braid.model.ErrorCode;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.apache.kafka.common.protocol.Errors;

/**
 * Braid's errors in Kafka's words. Each is chosen for what clients then do, and some never appear:
 *
 * <ul>
 *   <li>{@code OFFSET_OUT_OF_RANGE}, for a fetch, makes a default consumer jump to the end without a word.
 *   <li>{@code OUT_OF_ORDER_SEQUENCE_NUMBER} and {@code UNKNOWN_PRODUCER_ID} make a producer renumber batches that may
 *       be saved already.
 * </ul>
 *
 * <p>A revoked token is told to try again: its connection is about to be closed, and its next login names the cause.
 */
public final class KafkaErrors {
    private KafkaErrors() {}

    /** Turns a refusal into an answer. Anything else stays a failure. */
    public static <T> CompletableFuture<T> orElse(CompletableFuture<T> future, Function<BraidException, T> answer) {
        return future.exceptionally(failure -> {
            if (Futures.cause(failure) instanceof BraidException refusal) {
                return answer.apply(refusal);
            }
            throw new CompletionException(Futures.cause(failure));
        });
    }

    public static Errors ofTopic(BraidException why) {
        return switch (why.code()) {
            case NOT_FOUND -> Errors.UNKNOWN_TOPIC_OR_PARTITION;
            case INVALID_ARGUMENT -> Errors.INVALID_TOPIC_EXCEPTION;
            case ALREADY_EXISTS -> Errors.TOPIC_ALREADY_EXISTS;
            case FORBIDDEN -> Errors.TOPIC_AUTHORIZATION_FAILED;
            case CLOSED, UNAUTHENTICATED -> Errors.LEADER_NOT_AVAILABLE;
            default -> why.isRetryable() ? Errors.LEADER_NOT_AVAILABLE : Errors.UNKNOWN_SERVER_ERROR;
        };
    }

    /** Returns the error for a topic that was asked for by its id. */
    public static Errors byId(Errors error) {
        return error == Errors.UNKNOWN_TOPIC_OR_PARTITION ? Errors.UNKNOWN_TOPIC_ID : error;
    }

    /**
     * MirrorMaker only logs an error that its consumer knows, and polls again for ever. An unknown one fails its task. The consumers
     * with which Kafka Streams fills its stores never reset by themselves: Streams empties the store, and begins anew.
     */
    public static Errors ofFetching(BraidException why, Call<?> call) {
        if (why.code() == ErrorCode.CURSOR_EXPIRED
                && call.isFromJava()
                && (call.restoresAStore() || call.readsAGlobalStore())) {
            return Errors.OFFSET_OUT_OF_RANGE;
        }
        Errors error = ofReading(why);
        return error == Errors.TOPIC_AUTHORIZATION_FAILED
                        && why.code() != ErrorCode.FORBIDDEN
                        && call.isFromMirrorMaker()
                ? Errors.POSITION_OUT_OF_RANGE
                : error;
    }

    /** The name of the last one misleads, but it is the error that every client reports and none resets on. */
    public static Errors ofReading(BraidException why) {
        return switch (why.code()) {
            case NOT_FOUND -> Errors.UNKNOWN_TOPIC_OR_PARTITION;
            case CLOSED, UNAUTHENTICATED -> Errors.NOT_LEADER_OR_FOLLOWER;
            default -> why.isRetryable() ? Errors.NOT_LEADER_OR_FOLLOWER : Errors.TOPIC_AUTHORIZATION_FAILED;
        };
    }

    /**
     * Only clients that are known to report {@code INVALID_PRODUCER_EPOCH} get it. franz-go would tell its program nothing, and send
     * the batch again in a new epoch, for ever.
     *
     * <p>A producer from before a loss must be replaced. The name of Java's error for that misleads, but it ends the producer, and
     * Kafka Streams stops on it. After {@code PRODUCER_FENCED}, Streams would rebalance for ever with the same producer.
     */
    public static Errors ofWriting(BraidException why, Call<?> call) {
        Errors error = ofWriting(why);
        if (why.code() == ErrorCode.FENCED && call.isFromJava()) {
            return Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED;
        }
        return error == Errors.INVALID_PRODUCER_EPOCH && !call.isFromJava() && !call.isFromLibrdkafka()
                ? Errors.UNKNOWN_SERVER_ERROR
                : error;
    }

    static Errors ofWriting(BraidException why) {
        return switch (why.code()) {
            case NOT_FOUND -> Errors.UNKNOWN_TOPIC_OR_PARTITION;
            case INVALID_ARGUMENT, CONFLICT -> Errors.INVALID_RECORD;
            case ALREADY_EXISTS -> Errors.DUPLICATE_SEQUENCE_NUMBER; // Saved long ago; the Java client reports success.
            case WRITER_FORGOTTEN, FENCED -> Errors.INVALID_PRODUCER_EPOCH; // Perhaps saved, and final.
            case TOO_LARGE -> Errors.MESSAGE_TOO_LARGE;
            case FORBIDDEN -> Errors.TOPIC_AUTHORIZATION_FAILED;
            case DISK_FULL -> Errors.KAFKA_STORAGE_ERROR;
            case OUT_OF_ORDER -> Errors.NOT_ENOUGH_REPLICAS; // Not saved; send it again, unchanged.
            default -> Errors.REQUEST_TIMED_OUT; // Perhaps saved; send it again, unchanged.
        };
    }

    public static Errors ofGroup(BraidException why) {
        return switch (why.code()) {
            case INVALID_ARGUMENT, CONFLICT -> Errors.INVALID_GROUP_ID;
            case NOT_FOUND -> Errors.GROUP_ID_NOT_FOUND;
            case TOO_LARGE -> Errors.GROUP_MAX_SIZE_REACHED;
            case CURSOR_UNSAFE -> Errors.TOPIC_AUTHORIZATION_FAILED;
            case FORBIDDEN -> Errors.GROUP_AUTHORIZATION_FAILED;
            default -> Errors.NOT_COORDINATOR;
        };
    }
}
