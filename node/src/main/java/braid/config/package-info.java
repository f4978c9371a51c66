/** What a node is told when it starts. Depends on nothing else in Braid. */
@NullMarked
package braid.config;

import org.jspecify.annotations.NullMarked;
