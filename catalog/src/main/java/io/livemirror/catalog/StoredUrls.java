package io.livemirror.catalog;

import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The form {@code aes-gcm-1:SALT_ID:CIPHERTEXT} of a {@link SourceOrigin#connectionUrl}, which is readable while its salt exists. */
public final class StoredUrls {
    public static final String FORMAT_PREFIX = "aes-gcm-1:";
    public static final String SALT_KEY_PREFIX = "secrets/";

    private StoredUrls() {}

    /** Returns the key of the salt of {@code storedUrl}, which starts with {@link #FORMAT_PREFIX}. */
    public static String getSaltKey(String storedUrl) {
        return SALT_KEY_PREFIX + storedUrl.substring(FORMAT_PREFIX.length(), storedUrl.lastIndexOf(':'));
    }

    public static Set<String> listSaltKeys(Catalog catalog) {
        return catalog.sources().values().stream()
                .flatMap(source -> Stream.ofNullable(source.origin()))
                .map(SourceOrigin::connectionUrl)
                .filter(url -> url.startsWith(FORMAT_PREFIX))
                .map(StoredUrls::getSaltKey)
                .collect(Collectors.toSet());
    }
}
