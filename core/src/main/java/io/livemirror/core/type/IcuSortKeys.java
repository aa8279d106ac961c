package io.livemirror.core.type;

import com.ibm.icu.text.Collator;
import com.ibm.icu.text.RuleBasedCollator;
import com.ibm.icu.util.ULocale;
import io.livemirror.core.error.LivemirrorException;
import io.livemirror.core.error.SqlState;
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
    private static final ThreadLocal<Map<Collation, Collators>> COLLATORS = ThreadLocal.withInitial(HashMap::new);

    /** @param primary ignores accents and letter case */
    private record Collators(Collator complete, Collator primary) {}

    private IcuSortKeys() {}

    static boolean hasLocale(String languageTag) {
        return languageTag.equals("und") || LOCALES.contains(languageTag);
    }

    static String toLanguageTag(String locale) {
        return locale.isEmpty() || locale.contains("_") || locale.contains("@")
                ? new ULocale(locale).toLanguageTag()
                : locale;
    }

    /** Returns a key that ends with its only zero byte. */
    static byte[] computeKey(Collation collation, String text) {
        return getCollators(collation).complete.getCollationKey(text).toByteArray();
    }

    /** Keys break ties, because ICU4J 77's compare misorders accents before an expansion such as the sharp s. */
    static int compareTexts(Collation collation, String left, String right) {
        Collators collators = getCollators(collation);
        int order = collators.primary.compare(left, right);
        return order != 0
                ? order
                : collators.complete.getCollationKey(left).compareTo(collators.complete.getCollationKey(right));
    }

    private static Collators getCollators(Collation collation) {
        return COLLATORS.get().computeIfAbsent(collation, IcuSortKeys::createCollators);
    }

    private static Collators createCollators(Collation collation) {
        Collator complete = createCollator(collation);
        RuleBasedCollator primary = (RuleBasedCollator) complete.cloneAsThawed();
        primary.setStrength(Collator.PRIMARY);
        primary.setCaseLevel(false);
        return new Collators(complete, primary);
    }

    private static Collator createCollator(Collation collation) {
        try {
            Collator standard = Collator.getInstance(ULocale.forLanguageTag(collation.icuLocale()));
            return collation.icuRules() == null
                    ? standard
                    : new RuleBasedCollator(((RuleBasedCollator) standard).getRules() + collation.icuRules());
        } catch (Exception e) {
            throw new LivemirrorException(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "ICU does not support collation \"%s\": %s".formatted(collation.name(), e.getMessage()),
                    e);
        }
    }
}
