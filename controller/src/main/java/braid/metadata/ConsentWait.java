package braid.metadata;

import braid.catalog.Catalog;
import braid.catalog.Kind;
import braid.model.Words;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A node has changes of these shards that the cluster lacks, and has stopped until an operator gives them up. */
public record ConsentWait(int node, List<Integer> shards) {
    /** By node. */
    public static final Kind<ConsentWait> KIND = new Kind<>("consent/", ConsentWait.class);

    /** The file by which an operator consents. */
    public static final String FILE = "accept-recovery";

    public static @Nullable ConsentWait of(Catalog catalog, int node) {
        return catalog.get(KIND, node);
    }

    public String cause() {
        return "Node %d has stopped to keep changes of %s that the cluster lacks since a forced recovery."
                .formatted(node, Words.shards(shards));
    }

    public String remedy() {
        return "Run 'braid node salvage FOLDER' there. Then create an empty file named %s in that folder, and start the node."
                .formatted(FILE);
    }
}
