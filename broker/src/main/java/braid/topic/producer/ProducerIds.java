package braid.topic.producer;

import braid.catalog.Catalog;
import braid.shard.loss.LossJudge;
import java.util.random.RandomGenerator;

/**
 * The ids of Kafka producers. An id is all that a producer keeps for Braid, so it says in which history the producer began: it has
 * the {@linkplain LossJudge#tagOf tag} of the last restore or recovery. The rest is random, because anything counted is counted again
 * after a restore.
 */
final class ProducerIds {
    /** Keeps ids apart from the stamps that release 0.3.0 used as ids. */
    private static final long RANDOM = 1L << 62;

    /** Is lacking if the cluster had had no recovery, and in the ids of earlier releases. */
    private static final long TAGGED = 1L << 61;

    private static final int BITS_BELOW_TAG = 61 - Character.SIZE;

    private ProducerIds() {}

    static long next(RandomGenerator random, Catalog catalog) {
        return catalog.recoveries().isEmpty()
                ? RANDOM | random.nextLong(TAGGED)
                : RANDOM
                        | TAGGED
                        | ((long) LossJudge.tagOf(catalog) << BITS_BELOW_TAG)
                        | random.nextLong(1L << BITS_BELOW_TAG);
    }

    /** Returns how many of the catalog's recoveries came before a producer for certain. */
    static int recoveriesBefore(long id, Catalog catalog) {
        return id < (RANDOM | TAGGED) ? 0 : LossJudge.recoveriesThroughTag((char) (id >>> BITS_BELOW_TAG), catalog);
    }
}
