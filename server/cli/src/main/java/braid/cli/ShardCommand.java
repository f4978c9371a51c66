package braid.cli;

import braid.client.BraidClient;
import braid.model.ShardMap;
import braid.model.ShardRange;
import braid.model.Words;
import braid.protocol.AdminProtocol.MoveStatus;
import braid.protocol.AdminProtocol.ShardStatus;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "shard",
        description = "List the shards, or split, merge or move them.",
        footer = {"  braid shard list", "  braid shard split 4", "  braid shard merge 12 13"},
        subcommands = {
            ShardCommand.ListAll.class,
            ShardCommand.Split.class,
            ShardCommand.Merge.class,
            ShardCommand.Move.class
        })
final class ShardCommand {
    private ShardCommand() {}

    static String describe(MoveStatus move) {
        return "%s %s to %s: %s."
                .formatted(
                        move.doneAtMs() == 0
                                ? "Moving"
                                : "At " + Instant.ofEpochSecond(move.doneAtMs() / 1000) + " moved",
                        Words.shards(move.from()),
                        Words.shards(move.to()),
                        move.reason());
    }

    @Command(
            name = "list",
            description = "List the shards that take writes, with neighbours next to each other, and then the others.",
            footer = "  braid shard list")
    static final class ListAll extends ClientCommand {
        /** An open shard has its share of every table, from 0 to 1. */
        private record Row(
                int shard, String state, @Nullable Double share, int leader, List<Integer> replicas) {}

        private record Listing(List<Row> shards) {}

        @Override
        void run(BraidClient client) {
            List<ShardStatus> all = client.await(client.admin().status()).shards();
            ShardMap open = client.await(client.admin().openShards());
            List<Row> rows = all.stream()
                    .filter(shard -> shard.shard() >= 0)
                    .sorted(Comparator.comparingLong(shard -> placeOf(open.range(shard.shard()))))
                    .map(shard -> rowOf(shard, open))
                    .toList();
            output().print(
                            new Listing(rows),
                            Output.table(
                                    List.of("SHARD", "STATE", "SHARE", "LEADER", "REPLICAS"),
                                    rows.stream()
                                            .map(row -> List.of(
                                                    row.shard,
                                                    row.state,
                                                    row.share == null
                                                            ? "-"
                                                            : String.format(Locale.ROOT, "%.1f%%", 100 * row.share),
                                                    row.leader < 0 ? "-" : row.leader,
                                                    Words.ranges(row.replicas.stream()
                                                            .sorted()
                                                            .toList())))
                                            .toList()));
        }

        private static long placeOf(@Nullable ShardRange range) {
            return range == null ? Long.MAX_VALUE : range.from();
        }

        private static Row rowOf(ShardStatus shard, ShardMap open) {
            ShardRange range = open.range(shard.shard());
            if (range == null) {
                boolean hasEnded = open.now().shards().stream().anyMatch(other -> other > shard.shard());
                return new Row(shard.shard(), hasEnded ? "ended" : "beginning", null, shard.leader(), shard.replicas());
            }
            double slots =
                    open.ranges().stream().mapToLong(ShardRange::to).max().orElseThrow();
            return new Row(
                    shard.shard(), "open", (range.to() - range.from()) / slots, shard.leader(), shard.replicas());
        }
    }

    private abstract static class Change extends ClientCommand {
        @Option(
                names = "--nodes",
                split = ",",
                paramLabel = "NODE",
                description =
                        "The three nodes for the new shards, the leader first. Default: those that have the least.")
        List<Integer> nodes = List.of();

        final void move(BraidClient client, List<Integer> shards, int parts) {
            MoveStatus move = client.await(client.admin().moveShards(shards, parts, nodes));
            output().print(
                            move,
                            "The partitions of %s are now in %s."
                                    .formatted(Words.shards(move.from()), Words.shards(move.to())));
        }
    }

    @Command(
            name = "split",
            description = "End a shard, and give equal parts of its partitions to new ones. No history is copied.",
            footer = {"  braid shard split 4", "  braid shard split 4 --parts 3 --nodes 6,7,8"})
    static final class Split extends Change {
        @Parameters(paramLabel = "SHARD", description = "The shard's number.")
        int shard;

        @Option(names = "--parts", paramLabel = "N", description = "How many shards follow it. Default: 2.")
        int parts = 2;

        @Override
        void run(BraidClient client) {
            move(client, List.of(shard), parts);
        }
    }

    @Command(
            name = "merge",
            description = "End neighbouring shards, and give their partitions to a new one. No history is copied.",
            footer = {"  braid shard merge 12 13", "  braid shard merge 0 1 2 3 4 5 --parts 2"})
    static final class Merge extends Change {
        @Parameters(
                paramLabel = "SHARD",
                arity = "2..*",
                description = "Shards that follow each other in 'braid shard list'.")
        List<Integer> shards = List.of();

        @Option(names = "--parts", paramLabel = "N", description = "How many shards follow them. Default: 1.")
        int parts = 1;

        @Override
        void run(BraidClient client) {
            move(client, shards, parts);
        }
    }

    @Command(
            name = "move",
            description = "End a shard, and give its partitions to a new one on other nodes. No history is copied.",
            footer = "  braid shard move 4 --nodes 6,7,8")
    static final class Move extends Change {
        @Parameters(paramLabel = "SHARD", description = "The shard's number.")
        int shard;

        @Override
        void run(BraidClient client) {
            move(client, List.of(shard), 1);
        }
    }
}
