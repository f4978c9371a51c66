package braid.index;

import braid.host.Disk;
import braid.model.PartitionSet;
import braid.model.Position;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The layers of one version, open for reading. It blocks, and whatever goes wrong is an {@link IndexDamageException}. */
public final class IndexReader implements AutoCloseable {
    /** Opens the versions of one shard's index. Safe on any thread. */
    public interface Source {
        IndexReader open(IndexVersion version);
    }

    /** The newest first. */
    private final List<LayerReader> layers = new ArrayList<>();

    IndexReader(Disk disk, List<LayerFile> files, BranchCache branches) {
        try {
            files.forEach(file -> layers.add(new LayerReader(disk, file, branches)));
        } catch (IndexDamageException damage) {
            close();
            throw damage;
        }
    }

    /** Returns the index in the folder of a stopped node. */
    public static Source stored(Disk disk, int shard, List<UnsavedLayer> unsaved) throws IOException {
        LayerTree tree = new LayerTree();
        unsaved.forEach(each -> tree.put(new LayerFile(shard, each.layer(), each::content)));
        tree.addFound(IndexLayer.allOn(disk, shard), layer -> tree.put(new LayerFile(shard, layer, null)));
        BranchCache branches = new BranchCache(1 << 20);
        return version -> new IndexReader(disk, tree.layersOf(version), branches);
    }

    /** Returns where some partitions end, at sequence number 0 if they have had no change. Rising ids share the most reads. */
    public List<Position> find(long[] partitions) {
        List<Position> ends = new ArrayList<>(partitions.length);
        for (long partition : partitions) {
            PartitionEnd end = null;
            for (int i = 0; end == null && i < layers.size(); i++) {
                end = layers.get(i).find(partition);
            }
            ends.add(end == null ? new Position(0, partition, 0) : end.position());
        }
        return ends;
    }

    /**
     * Hands over a few ends that stand for some partitions. Between any two cuts their changes add up to those of the
     * partitions, and the latest is the partitions' latest. The work depends on the ranges and cuts, not on the partitions.
     */
    public void totals(PartitionSet wanted, long[] cuts, Consumer<PartitionEnd> use) {
        for (LayerReader layer : layers) {
            LayerReader.Scan scan = layer.totals(wanted, cuts);
            for (PartitionEnd end = scan.next(); end != null; end = scan.next()) {
                use.accept(end);
            }
        }
    }

    /** Returns the ends of those of some partitions that changed after a stamp, by rising id. They are read as they are taken. */
    public Stream<PartitionEnd> changedAfter(long stamp, PartitionSet wanted) {
        List<LayerReader.Scan> scans =
                layers.stream().map(layer -> layer.each(wanted, stamp)).toList();
        List<@Nullable PartitionEnd> heads = new ArrayList<>();
        scans.forEach(scan -> heads.add(scan.next()));
        return Stream.generate(() -> takeLowest(scans, heads))
                .takeWhile(Optional::isPresent)
                .map(Optional::orElseThrow);
    }

    @Override
    public void close() {
        layers.forEach(LayerReader::close);
    }

    private static Optional<PartitionEnd> takeLowest(List<LayerReader.Scan> scans, List<@Nullable PartitionEnd> heads) {
        long lowest = Long.MAX_VALUE;
        for (int i = 0; i < heads.size(); i++) {
            PartitionEnd head = heads.get(i);
            lowest = head == null ? lowest : Math.min(lowest, head.partition());
        }
        PartitionEnd total = null;
        for (int i = 0; i < heads.size(); i++) {
            PartitionEnd head = heads.get(i);
            if (head != null && head.partition() == lowest) {
                total = total == null ? head : total.plus(head);
                heads.set(i, scans.get(i).next());
            }
        }
        return Optional.ofNullable(total);
    }
}
