/** Groups: who reads which stream, how far they have come, and who must wait at a hand-off. */
@NullMarked
package braid.group;

import org.jspecify.annotations.NullMarked;
