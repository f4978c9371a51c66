package braid.catalog;

import braid.catalog.Schema.Holding;
import braid.wire.Since;
import java.util.List;
import java.util.stream.Stream;

/** Says that a follower leads a shard in place of its preferred leader, whose machine was full. */
@Since(9)
public record Loan(int shard, int borrower) {
    /** By shard. */
    @Since(9)
    public static final Kind<Loan> KIND = new Kind<>("loan/", Loan.class);

    /** Returns whether it has an effect on a shard that is held so. */
    public boolean standsIn(Holding holding) {
        return !holding.isMoving() && holding.replicas().indexOf(borrower) > 0;
    }

    /** Returns the replicas with the borrower first. */
    List<Integer> reorder(Holding holding) {
        return Stream.concat(Stream.of(borrower), holding.replicas().stream())
                .distinct()
                .toList();
    }
}
