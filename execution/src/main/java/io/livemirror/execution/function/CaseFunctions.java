package io.livemirror.execution.function;

import com.ibm.icu.lang.UCharacter;
import com.ibm.icu.util.ULocale;
import io.livemirror.core.memory.ByteArrays;
import io.livemirror.core.thread.ThreadBudget;
import io.livemirror.core.type.Collation;
import io.livemirror.core.type.DataType;
import io.livemirror.core.type.Utf8;
import io.livemirror.execution.function.regex.CharacterRules;
import java.nio.charset.StandardCharsets;
import java.util.Set;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** The functions that change letter case, by the rules of their argument's collation. */
final class CaseFunctions {
    private CaseFunctions() {}

    static void register(FunctionRegistry registry) {
        addMapping(registry, "lower", 'A', CaseFunctions::toLowerCase);
        addMapping(registry, "casefold", 'A', CaseFunctions::foldCase);
        addMapping(registry, "upper", 'a', CaseFunctions::toUpperCase);
        registry.addFunction("initcap(text) text", row -> capitalizeWords(row.getType(0), row.getString(0)));
    }

    /** In ASCII text, {@code mapping} changes the 26 letters from {@code firstLetter}. */
    private static void addMapping(
            FunctionRegistry registry, String name, char firstLetter, BiFunction<DataType, String, String> mapping) {
        registry.addKernel(name + "(text) text", (call, context) -> {
            DataType type = call.arguments().getFirst().type();
            Kernel general = RowKernels.fromRowFunction(row -> mapping.apply(type, row.getString(0)), true)
                    .createKernel(call, context);
            // In Turkish even ASCII letters have other mappings.
            return hasDotlessI(type)
                    ? general
                    : SliceKernels.fromWriter((data, start, end, output) -> {
                        if (!tryAppendAscii(data, start, end, firstLetter, output)) {
                            ThreadBudget.reserveForVector(end - start, 4);
                            output.appendBytes(
                                    mapping.apply(type, new String(data, start, end - start, StandardCharsets.UTF_8))
                                            .getBytes(StandardCharsets.UTF_8));
                        }
                    });
        });
    }

    /** Appends the text in the other case, eight bytes at a time, unless it has a character outside ASCII. */
    private static boolean tryAppendAscii(byte[] data, int start, int end, char firstLetter, ValueBytes output) {
        byte[] target = output.reserveBytes(end - start);
        int shift = output.getLength() - start;
        long union = 0;
        for (int index = start; index < end; index += Long.BYTES) {
            long word = ByteArrays.getPartialLong(data, index, end - index);
            union |= word;
            // Each sum sets a byte's high bit from one letter on, so they differ for the 26 letters.
            long letters = (word + (0x80 - firstLetter) * ByteArrays.LOW_BITS)
                    ^ (word + (0x80 - firstLetter - 26) * ByteArrays.LOW_BITS);
            ByteArrays.putLong(target, index + shift, word ^ ((letters & ByteArrays.HIGH_BITS) >>> 2));
        }
        boolean isAscii = (union & ByteArrays.HIGH_BITS) == 0;
        output.setLength((isAscii ? end : start) + shift);
        return isAscii;
    }

    static boolean hasDotlessI(DataType type) {
        return type.details() instanceof Collation collation && collation.hasDotlessI();
    }

    static @Nullable ULocale findIcuLocale(DataType type) {
        return type.details() instanceof Collation collation && collation.icuLocale() != null
                ? ULocale.forLanguageTag(collation.icuLocale())
                : null;
    }

    static String toLowerCase(DataType type, String text) {
        ULocale locale = findIcuLocale(type);
        return locale != null
                ? UCharacter.toLowerCase(locale, text)
                : Utf8.mapCodePoints(text, CharacterRules.fromType(type)::toLowerCase);
    }

    private static String toUpperCase(DataType type, String text) {
        ULocale locale = findIcuLocale(type);
        return locale != null
                ? UCharacter.toUpperCase(locale, text)
                : Utf8.mapCodePoints(text, CharacterRules.fromType(type)::toUpperCase);
    }

    private static String foldCase(DataType type, String text) {
        ULocale locale = findIcuLocale(type);
        if (locale != null) {
            return UCharacter.foldCase(text, !Set.of("tr", "az").contains(locale.getLanguage()));
        }
        return CharacterRules.fromType(type) == CharacterRules.ASCII
                ? toLowerCase(type, text)
                : Utf8.mapCodePoints(text, character -> UCharacter.foldCase(character, true));
    }

    private static String capitalizeWords(DataType type, String text) {
        ULocale locale = findIcuLocale(type);
        if (locale != null) {
            return UCharacter.toTitleCase(locale, text, null);
        }
        CharacterRules rules = CharacterRules.fromType(type);
        StringBuilder result = new StringBuilder(text.length());
        boolean isInWord = false;
        for (int index = 0; index < text.length(); index = text.offsetByCodePoints(index, 1)) {
            int character = text.codePointAt(index);
            result.appendCodePoint(isInWord ? rules.toLowerCase(character) : rules.toUpperCase(character));
            isInWord = rules.isAlphanumeric(character);
        }
        return result.toString();
    }
}
