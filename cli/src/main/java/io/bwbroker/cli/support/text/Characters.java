package io.bwbroker.cli.support.text;

/** Normalizes typed text without changing its meaning. NFKC would: it turns a superscript after 6 into 62. */
public final class Characters {
    private static final char FIRST_FULL_WIDTH = '\uFF01';
    private static final char LAST_FULL_WIDTH = '\uFF5E';

    private Characters() {}

    /** Replaces every kind of space and the full-width forms with ASCII, and strips surrounding whitespace. */
    public static String normalizeText(String text) {
        char[] characters = text.toCharArray();
        for (int index = 0; index < characters.length; index++) {
            char character = characters[index];
            if (character >= FIRST_FULL_WIDTH && character <= LAST_FULL_WIDTH) {
                characters[index] = (char) (character - FIRST_FULL_WIDTH + '!');
            } else if (Character.getType(character) == Character.SPACE_SEPARATOR) {
                characters[index] = ' ';
            }
        }
        return new String(characters).strip();
    }
}
