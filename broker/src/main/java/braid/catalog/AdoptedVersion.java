package braid.catalog;

import braid.link.Versions;

/**
 * Says that a log has adopted a cluster version. In the catalog's log it is the cluster's decision. Each version has a register of its
 * own, so no later entry can lower it, and one format serves every release.
 */
public record AdoptedVersion(int version) {
    public static final Kind<AdoptedVersion> KIND = new Kind<>("version/", AdoptedVersion.class);

    /** Returns the cluster's version by a copy of the catalog. */
    public static int in(Catalog catalog) {
        return catalog.all(KIND, "").stream().mapToInt(AdoptedVersion::version).reduce(Versions.FIRST, Math::max);
    }
}
