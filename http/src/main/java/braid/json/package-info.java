/**
 * Changes and errors as JSON, the same on the command line and over HTTP. Depends on the client library and Jackson.
 */
@NullMarked
package braid.json;

import org.jspecify.annotations.NullMarked;
