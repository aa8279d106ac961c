/** VACUUM FULL: the removal of deleted rows from the object store and from the disks of all nodes. */
@NullMarked
package io.livemirror.cluster.erasure;

import org.jspecify.annotations.NullMarked;
