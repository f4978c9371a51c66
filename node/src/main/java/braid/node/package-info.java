/** Puts the parts of a node together. Start reading at {@link braid.node.Node}. May use every package of a node. */
@NullMarked
package braid.node;

import org.jspecify.annotations.NullMarked;
