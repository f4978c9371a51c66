package braid.protocol;

import braid.link.Request;
import braid.wire.Message;
import braid.wire.Tag;
import braid.wire.Vocabulary;

/** How a cluster takes a newer version. Tags 1780 and 1781. */
public final class UpgradeProtocol implements Vocabulary.Protocol {
    /** Raises the cluster to a version, if all nodes speak it. A {@code preview} only checks, for the newest that any of them speaks. */
    @Tag(1780)
    public record UpgradeCluster(int version, boolean preview) implements Request<Upgraded> {}

    /** The cluster's version before and after. */
    @Tag(1781)
    public record Upgraded(int from, int to) implements Message {}
}
