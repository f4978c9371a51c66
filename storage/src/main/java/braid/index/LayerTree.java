package braid.index;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A replica's layers. One layer leads to each version, so they form a tree whose root is the empty version, and old and new
 * versions share their large layers. The loop changes it, and workers ask for {@link #layersOf}.
 */
final class LayerTree {
    private final NavigableMap<IndexVersion, LayerFile> byVersion = new TreeMap<>();

    /** For each version, the layers that start from it and the other holds on it. */
    private final Map<IndexVersion, Integer> holds = new HashMap<>();

    /** Adds a layer, and returns the one that it takes the place of. */
    synchronized @Nullable LayerFile put(LayerFile file) {
        hold(file.layer.from());
        LayerFile replaced = remove(file.layer.to());
        byVersion.put(file.layer.to(), file);
        return replaced;
    }

    synchronized @Nullable LayerFile remove(IndexVersion version) {
        LayerFile removed = byVersion.remove(version);
        if (removed != null) {
            release(removed.layer.from());
        }
        return removed;
    }

    /**
     * Has the files of a folder added. Of several that lead to one version it takes that with the shortest way, and returns the others.
     * A file also replaces a layer that a checkpoint carries, if those below that have since been merged away.
     */
    List<IndexLayer> addFound(List<IndexLayer> found, Consumer<IndexLayer> add) {
        Map<IndexVersion, List<IndexLayer>> byStart = Stream.concat(
                        all().stream().map(file -> file.layer), found.stream())
                .collect(Collectors.groupingBy(IndexLayer::from));
        List<IndexLayer> nearestFirst = new ArrayList<>(byStart.getOrDefault(IndexVersion.EMPTY, List.of()));
        for (int i = 0; i < nearestFirst.size(); i++) {
            nearestFirst.addAll(Objects.requireNonNullElse(
                    byStart.remove(nearestFirst.get(i).to()), List.of()));
        }
        nearestFirst.addAll(found);
        Set<IndexLayer> onDisk = new HashSet<>(found);
        for (IndexLayer layer : nearestFirst) {
            if (get(layer.to()) == null || (!isSound(layer.to()) && isSound(layer.from()) && onDisk.contains(layer))) {
                add.accept(layer);
            }
        }
        return found.stream().filter(layer -> !has(layer)).toList();
    }

    synchronized @Nullable LayerFile get(IndexVersion version) {
        return byVersion.get(version);
    }

    boolean has(IndexLayer layer) {
        LayerFile file = get(layer.to());
        return file != null && file.layer.equals(layer);
    }

    /** Returns a version's layers, the newest first. */
    synchronized List<LayerFile> layersOf(IndexVersion version) {
        List<LayerFile> layers = new ArrayList<>();
        for (IndexVersion at = version; !at.isEmpty(); ) {
            LayerFile file = byVersion.get(at);
            if (file == null) {
                throw new IndexDamageException("no index file reaches stamp " + at.stamp());
            }
            layers.add(file);
            at = file.layer.from();
        }
        return layers;
    }

    /** Returns whether all of a version's layers are here, and none is known to be damaged. */
    boolean isSound(IndexVersion version) {
        IndexVersion at = version;
        for (LayerFile file = get(at); file != null && !file.damaged; file = get(at)) {
            at = file.layer.from();
        }
        return at.isEmpty();
    }

    /** Returns the versions from one stamp through another. */
    synchronized List<IndexVersion> between(long from, long through) {
        return from > through
                ? List.of()
                : List.copyOf(byVersion
                        .subMap(
                                new IndexVersion(from, Long.MIN_VALUE),
                                true,
                                new IndexVersion(through, Long.MAX_VALUE),
                                true)
                        .keySet());
    }

    synchronized List<LayerFile> all() {
        return List.copyOf(byVersion.values());
    }

    void hold(IndexVersion version) {
        holds.merge(version, 1, Integer::sum);
    }

    void release(IndexVersion version) {
        holds.computeIfPresent(version, (key, count) -> count == 1 ? null : count - 1);
    }

    boolean isHeld(IndexVersion version) {
        return holds.containsKey(version);
    }
}
