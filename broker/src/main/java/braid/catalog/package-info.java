/**
 * What the cluster consists of, as this node last heard it. Reading it never waits, so it is safe on the data path.
 *
 * <p>To keep another kind of record, declare a {@link braid.catalog.Kind} anywhere:
 *
 * <pre>{@code
 * static final Kind<Quota> QUOTA = new Kind<>("quota/", Quota.class);
 *
 * editor.serve(SetQuota.class, set -> editor.edit(draft -> draft.put(QUOTA, set.team(), set.quota())));
 * Quota quota = catalog.get(QUOTA, "search"); // On any node, without waiting.
 * }</pre>
 *
 * <p>May use: protocol, config.
 */
@NullMarked
package braid.catalog;

import org.jspecify.annotations.NullMarked;
