package io.livemirror.core.error;

/** A stored file is corrupt, is missing or has an unknown format version, so reading it again does not help. */
public final class UnreadableFileException extends LivemirrorException {
    private final String fileName;

    public UnreadableFileException(SqlState sqlState, String fileName, String message) {
        super(sqlState, message);
        this.fileName = fileName;
    }

    public static UnreadableFileException createMissing(String fileName) {
        return new UnreadableFileException(
                SqlState.DATA_CORRUPTED, fileName, fileName + " is missing from the object store");
    }

    /** Returns the key of the object, or the description of a local file. */
    public String getFileName() {
        return fileName;
    }
}
