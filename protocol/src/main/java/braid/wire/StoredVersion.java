package braid.wire;

/**
 * The version of the records in a data folder. The journal's segments and the copy of the catalog carry it, and a node that
 * finds a later one stops. Every earlier version is read, with zeros for the fields that it lacks.
 *
 * <p>It does not rise any more, since a node writes it as soon as it starts, and could then not go back to the previous release.
 * A change of format is marked with {@link Since} instead, and waits for the cluster's upgrade.
 */
public final class StoredVersion {
    public static final int CURRENT = 5;

    private StoredVersion() {}
}
