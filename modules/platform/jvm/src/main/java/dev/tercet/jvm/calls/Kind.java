package dev.tercet.jvm.calls;

import org.jspecify.annotations.Nullable;

/**
 * The kinds of frame. A frame is its kind (1 byte), the number of its call (4), a value (4), and perhaps a body.
 *
 * <p>Bodies are cut from <i>pieces</i>, so that a large piece holds up no other call. The value is then what is left of
 * the piece, and the body is as much of that as fits in {@link #MAX_BODY_BYTES}.
 *
 * <pre>
 * caller:  GREETING, and once it is greeted too, for each call   OPEN message CREDIT* CANCEL?
 * callee:  GREETING, and for each call                           message* END
 * message = PAYLOAD* MESSAGE
 * </pre>
 */
enum Kind {
    /** A {@link Greeting}. */
    GREETING('T', true),
    /** An {@link Opening}. */
    OPEN('O', true),
    /** A large array, to which the next message refers. */
    PAYLOAD('P', true),
    MESSAGE('M', true),
    /** An {@link Ending}, or nothing if the handler has returned. */
    END('E', true),
    /** The reader of a stream has taken pieces that cost this much. */
    CREDIT('C', false),
    CANCEL('X', false),
    PING('?', false),
    PONG('!', false);

    static final int HEAD_BYTES = 9;
    static final int MAX_BODY_BYTES = 16 << 10;

    /** The number in the frames that belong to no call. */
    static final int NO_CALL = 0;

    private static final @Nullable Kind[] BY_LETTER = new Kind[256];

    static {
        for (Kind kind : values()) {
            BY_LETTER[kind.letter] = kind;
        }
    }

    final char letter;
    final boolean hasBody;

    Kind(char letter, boolean hasBody) {
        this.letter = letter;
        this.hasBody = hasBody;
    }

    static @Nullable Kind of(byte letter) {
        return BY_LETTER[letter & 0xff];
    }
}
