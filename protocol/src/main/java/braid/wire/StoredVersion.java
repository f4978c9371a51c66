package braid.wire;

/**
 * The version of the records in a data folder. The journal's segments and the copy of the catalog carry it, and a node that
 * finds a later one stops. A reader skips the fields that it does not know, so the first change of any stored record after
 * a release must raise it. Every earlier version is read, with zeros for the fields that it lacks.
 */
public final class StoredVersion {
    public static final int CURRENT = 5;

    private StoredVersion() {}
}
