@NullMarked
package braid.replication;

import org.jspecify.annotations.NullMarked;
