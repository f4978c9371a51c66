package braid.audit.drive;

import braid.client.BraidClient;
import braid.model.BraidException;
import braid.model.ErrorCode;
import java.util.List;
import java.util.Random;

/** Splits and merges shards at random, beside the moves that the cluster makes by itself. */
final class ShardMoves {
    private static final int MOST_AT_ONCE = 3;

    private final Scene scene;
    private int done;

    ShardMoves(Scene scene) {
        this.scene = scene;
    }

    void keepMoving(Random random) {
        try (BraidClient client = scene.connect()) {
            for (Scene.sleep(2_000); scene.writing; Scene.sleep(2_000 + random.nextInt(8_000))) {
                moveSome(client, random);
            }
        }
        if (done == 0) {
            scene.trouble("moves", "no shard could be moved");
        }
    }

    /** For a loss, whose scenario must know which shards it strikes. */
    void move(int times, Random random) {
        try (BraidClient client = scene.connect()) {
            for (; done < times; Scene.sleep(1_000)) {
                moveSome(client, random);
            }
        }
    }

    private void moveSome(BraidClient client, Random random) {
        try {
            List<Integer> open = client.await(client.admin().openShards()).now().shards();
            int first = random.nextInt(open.size());
            List<Integer> ending = open.subList(first, Math.min(open.size(), first + 1 + random.nextInt(MOST_AT_ONCE)));
            int parts = 1 + random.nextInt(MOST_AT_ONCE);
            client.await(client.admin().moveShards(ending, parts, List.of()));
            scene.step("shards %s became %d".formatted(ending, parts));
            done++;
        } catch (BraidException refusal) {
            // The cluster may just have moved one of them.
            if (refusal.code() != ErrorCode.CONFLICT
                    && refusal.code() != ErrorCode.NOT_FOUND
                    && refusal.code() != ErrorCode.INVALID_ARGUMENT) {
                scene.refused("a move of shards", refusal);
            }
        }
    }
}
