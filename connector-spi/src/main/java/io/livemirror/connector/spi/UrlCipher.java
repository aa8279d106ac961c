package io.livemirror.connector.spi;

import static io.livemirror.catalog.StoredUrls.FORMAT_PREFIX;
import static io.livemirror.catalog.StoredUrls.getSaltKey;

import io.livemirror.catalog.Catalog;
import io.livemirror.catalog.CatalogService;
import io.livemirror.catalog.SourceDefinition;
import io.livemirror.catalog.SourceOrigin;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
import io.livemirror.objectstore.ObjectStore;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.charset.StandardCharsets;
import java.nio.file.NoSuchFileException;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.List;
import java.util.UUID;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.KDF;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.HKDFParameterSpec;
import org.slf4j.LoggerFactory;

/**
 * Encrypts connection URLs for the catalog, as {@code aes-gcm-1:SALT_ID:CIPHERTEXT}. A URL's key is derived from a secret of
 * the nodes and from a random salt, the object {@code secrets/SALT_ID}. Deleting the salt makes every copy of the
 * ciphertext unreadable, also those in logs and checkpoints.
 */
public final class UrlCipher {
    private static final int KEY_BYTES = 32;
    /** A key encrypts only one text, so the nonce can be constant. */
    private static final GCMParameterSpec PARAMETERS = new GCMParameterSpec(128, new byte[12]);

    private static final SecureRandom RANDOM = new SecureRandom();

    /** Reads the nodes' secrets. The first encrypts, and each is tried to decrypt. */
    public interface SecretReader {
        List<byte[]> readSecrets() throws IOException;
    }

    private final ObjectStore objectStore;
    private final SecretReader secrets;

    public UrlCipher(ObjectStore objectStore, SecretReader secrets) {
        this.objectStore = objectStore;
        this.secrets = secrets;
    }

    /** Encrypts with the first secret each URL that the catalog has in plain text, or under another secret. */
    public void encryptStoredUrls(CatalogService catalogs) {
        catalogs.update(editor -> {
            Catalog catalog = editor.getCatalog();
            for (SourceDefinition source : catalog.sources().values()) {
                SourceOrigin origin = source.origin();
                try {
                    if (origin != null) {
                        editor.putSource(
                                source.withOrigin(origin.withConnectionUrl(reencryptUrl(origin.connectionUrl()))));
                    }
                } catch (LivemirrorException exception) {
                    LoggerFactory.getLogger(UrlCipher.class)
                            .warn("Source {}: {}", source.name(), exception.getMessage());
                }
            }
        });
    }

    public String encryptUrl(String url) {
        byte[] salt = new byte[KEY_BYTES];
        RANDOM.nextBytes(salt);
        String header = FORMAT_PREFIX + UUID.randomUUID() + ":";
        try {
            // Unlike put, this leaves no copy in the node's cache.
            objectStore.putIfAbsent(getSaltKey(header), MemorySegment.ofArray(salt));
            return header + encryptText(url, salt);
        } catch (IOException | GeneralSecurityException exception) {
            throw convertFailure(exception);
        }
    }

    public String decryptUrl(String storedUrl) {
        if (!storedUrl.startsWith(FORMAT_PREFIX)) {
            return storedUrl;
        }
        try {
            byte[] salt = objectStore.get(getSaltKey(storedUrl));
            byte[] ciphertext = Base64.getDecoder()
                    .decode(storedUrl.substring(getHeader(storedUrl).length()));
            for (byte[] secret : secrets.readSecrets()) {
                try {
                    return new String(
                            applyCipher(Cipher.DECRYPT_MODE, secret, salt, ciphertext), StandardCharsets.UTF_8);
                } catch (AEADBadTagException _) {
                    // The next secret may match.
                }
            }
            throw createUnreadable("object " + getSaltKey(storedUrl) + " is damaged"
                    + (salt.length == KEY_BYTES
                            ? ", or security_directory lacks the secret.key that encrypted it"
                            : ""));
        } catch (NoSuchFileException exception) {
            throw createUnreadable(exception.getFile() + " is missing");
        } catch (IOException | GeneralSecurityException exception) {
            throw convertFailure(exception);
        }
    }

    /** Makes every copy of {@code storedUrl} unreadable. */
    public void eraseUrl(String storedUrl) {
        try {
            if (storedUrl.startsWith(FORMAT_PREFIX)) {
                objectStore.delete(getSaltKey(storedUrl));
            }
        } catch (IOException exception) {
            throw convertFailure(exception);
        }
    }

    /** Returns whether two stored URLs come from one statement. A change of the nodes' secret keeps the salt. */
    static boolean isSameUrl(String storedUrl, String otherStoredUrl) {
        return storedUrl.startsWith(FORMAT_PREFIX)
                ? otherStoredUrl.startsWith(getHeader(storedUrl))
                : storedUrl.equals(otherStoredUrl);
    }

    private String reencryptUrl(String storedUrl) {
        if (!storedUrl.startsWith(FORMAT_PREFIX)) {
            return encryptUrl(storedUrl);
        }
        try {
            return getHeader(storedUrl) + encryptText(decryptUrl(storedUrl), objectStore.get(getSaltKey(storedUrl)));
        } catch (IOException | GeneralSecurityException exception) {
            throw convertFailure(exception);
        }
    }

    private String encryptText(String text, byte[] salt) throws IOException, GeneralSecurityException {
        return Base64.getEncoder()
                .encodeToString(applyCipher(
                        Cipher.ENCRYPT_MODE,
                        secrets.readSecrets().getFirst(),
                        salt,
                        text.getBytes(StandardCharsets.UTF_8)));
    }

    private static byte[] applyCipher(int mode, byte[] secret, byte[] salt, byte[] input)
            throws GeneralSecurityException {
        HKDFParameterSpec derivation =
                HKDFParameterSpec.ofExtract().addIKM(secret).addSalt(salt).thenExpand(null, KEY_BYTES);
        Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
        cipher.init(mode, KDF.getInstance("HKDF-SHA256").deriveKey("AES", derivation), PARAMETERS);
        return cipher.doFinal(input);
    }

    private static String getHeader(String storedUrl) {
        return storedUrl.substring(0, storedUrl.lastIndexOf(':') + 1);
    }

    private static LivemirrorException createUnreadable(String cause) {
        return new LivemirrorException(
                SqlState.CONFIG_FILE_ERROR,
                "the source's URL cannot be decrypted, because " + cause
                        + "; restore that, or run ALTER SOURCE ... CONNECTION");
    }

    private static LivemirrorException convertFailure(Exception cause) {
        return new LivemirrorException(
                SqlState.IO_ERROR, "the key of the source's URL is unavailable: " + cause, cause);
    }
}
