package braid.topic.producer;

import static java.util.Objects.requireNonNull;

import braid.catalog.Catalog;
import braid.link.Futures;
import braid.model.ErrorCode;
import braid.peer.NodeContext;
import braid.protocol.KafkaProtocol.Producer;
import braid.shard.Registers.Put;
import braid.shard.Registers.Register;
import braid.shard.ShardProtocol.ReadRegisters;
import braid.shard.ShardProtocol.UpdateRegisters;
import braid.shard.loss.LossJudge;
import braid.wire.Records;
import braid.wire.Since;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/**
 * The ids of Kafka producers. An id is all that a producer keeps for Braid, so it says in which history the producer began: it has
 * the {@linkplain LossJudge#tagOf tag} of the last restore or recovery. The rest is random, because anything counted is counted again
 * after a restore. Only an exclusive producer has a count there, its turn, which the tag keeps apart from those of other histories.
 */
final class ProducerIds {
    /** Keeps ids apart from the stamps that release 0.3.0 used as ids. */
    private static final long RANDOM = 1L << 62;

    /** Is lacking if the cluster had had no recovery, and in the ids of earlier releases. */
    private static final long TAGGED = 1L << 61;

    private static final int BITS_BELOW_TAG = Producer.OWN_BITS;

    /** A founding shard keeps its registers through any move. */
    private static final int COUNTING_SHARD = 0;

    private static final String LAST_TURN = "kafka/last-turn";

    @Since(9)
    private record Turn(long number) {}

    private ProducerIds() {}

    static long next(RandomGenerator random, Catalog catalog) {
        return inHistory(random.nextLong(catalog.recoveries().isEmpty() ? TAGGED : 1L << BITS_BELOW_TAG), catalog);
    }

    /** Returns an id that {@link #isLater} than all that this has returned. */
    static CompletableFuture<Long> nextInTurn(NodeContext context) {
        return context.leaders()
                .call(new ReadRegisters(COUNTING_SHARD, LAST_TURN))
                .thenCompose(read -> {
                    Optional<Register> last = read.registers().stream().findAny();
                    long turn = 1
                            + last.map(stored -> Records.decode(Turn.class, requireNonNull(stored.value())).number)
                                    .orElse(0L);
                    Put put = new Put(
                            LAST_TURN,
                            last.map(Register::stamp).orElse(Put.ABSENT),
                            Records.encode(Turn.class, new Turn(turn)));
                    return context.leaders()
                            .call(new UpdateRegisters(COUNTING_SHARD, List.of(put)))
                            .thenApply(stored -> inHistory(turn, context.catalog()))
                            .exceptionallyCompose(failure -> Futures.isRefusal(failure, ErrorCode.CONFLICT)
                                    ? nextInTurn(context)
                                    : CompletableFuture.failedFuture(failure));
                });
    }

    /** Compares two ids that have turns. */
    static boolean isLater(long id, long other, Catalog catalog) {
        int byHistory = Integer.compare(recoveriesBefore(id, catalog), recoveriesBefore(other, catalog));
        return byHistory != 0 ? byHistory > 0 : Producer.turnOf(id) > Producer.turnOf(other);
    }

    private static long inHistory(long own, Catalog catalog) {
        return catalog.recoveries().isEmpty()
                ? RANDOM | own
                : RANDOM | TAGGED | ((long) LossJudge.tagOf(catalog) << BITS_BELOW_TAG) | own;
    }

    /** Returns how many of the catalog's recoveries came before a producer for certain. */
    static int recoveriesBefore(long id, Catalog catalog) {
        return id < (RANDOM | TAGGED) ? 0 : LossJudge.recoveriesThroughTag((char) (id >>> BITS_BELOW_TAG), catalog);
    }
}
