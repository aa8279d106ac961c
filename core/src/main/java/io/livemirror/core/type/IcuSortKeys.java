package io.livemirror.core.type;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.ibm.icu.text.Collator;
import com.ibm.icu.util.ULocale;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** The sort keys of ICU collations. Only this class of the module needs ICU4J, so clients can omit that library. */
final class IcuSortKeys {
    private static final Set<String> LOCALES = Arrays.stream(ULocale.getAvailableLocales())
            .map(ULocale::toLanguageTag)
            .collect(Collectors.toUnmodifiableSet());

    /** A shared collator would serialize its callers on a lock. */
    private static final ThreadLocal<Map<String, Collator>> COLLATORS = ThreadLocal.withInitial(HashMap::new);

    private IcuSortKeys() {}

    static boolean hasLocale(String languageTag) {
        return languageTag.equals("und") || LOCALES.contains(languageTag);
    }

    /** Returns ICU's key, which ends with its only zero byte, followed by {@code text}, which breaks ties as in PostgreSQL. */
    static byte[] computeKey(String languageTag, String text) {
        Collator collator =
                COLLATORS.get().computeIfAbsent(languageTag, tag -> Collator.getInstance(ULocale.forLanguageTag(tag)));
        byte[] key = collator.getCollationKey(text).toByteArray();
        byte[] bytes = text.getBytes(UTF_8);
        return ByteBuffer.allocate(key.length + bytes.length)
                .put(key)
                .put(bytes)
                .array();
    }
}
