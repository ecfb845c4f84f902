package dev.tercet.http;

import java.nio.charset.StandardCharsets;
import java.util.Random;

/** Small random changes to valid input, favouring the bytes that parsers branch on. */
final class Fuzz {
    private static final String TELLING = "0019,,\n\r\0 -+.e[]{}\":%&=/?;\\";

    private Fuzz() {}

    static byte[] damage(byte[] valid, Random random) {
        StringBuilder text = new StringBuilder(new String(valid, StandardCharsets.ISO_8859_1));
        for (int changes = 1 + random.nextInt(3); changes > 0; changes--) {
            int at = random.nextInt(text.length() + 1);
            String odd = String.valueOf(
                    random.nextBoolean()
                            ? TELLING.charAt(random.nextInt(TELLING.length()))
                            : (char) random.nextInt(256));
            switch (random.nextInt(8)) {
                case 0 -> text.setLength(at);
                case 1 -> text.delete(at, at + 1 + random.nextInt(8));
                case 2 -> text.insert(at, odd.repeat(random.nextInt(100)));
                case 3, 4 -> text.insert(at, odd);
                default -> text.replace(at, at + 1, odd);
            }
        }
        return text.toString().getBytes(StandardCharsets.ISO_8859_1);
    }
}
