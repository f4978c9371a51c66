@NullMarked
package braid.raft;

import org.jspecify.annotations.NullMarked;
