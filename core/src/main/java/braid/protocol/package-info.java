/**
 * The messages between clients and nodes. A client may send any of them to any node. Depends on {@code braid.link},
 * {@code braid.model} and {@code braid.wire}.
 */
@NullMarked
package braid.protocol;

import org.jspecify.annotations.NullMarked;
