package io.livemirror.storage;

/**
 * A checkpoint that was found in the object store, without the help of a log.
 *
 * @param logPosition what {@link StoreListener#describeLogPosition} returned at its cut
 * @param highestUploadTerm the highest term in the name of any of the source's objects
 */
public record StoredCheckpoint(String name, byte[] logPosition, long highestUploadTerm) {}
