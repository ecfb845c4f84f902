package dev.tercet.jvm.calls;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.platform.Wire;
import java.util.stream.Stream;

/** A handler's failure, on its way to the caller. */
record Ending(String code, String detail) {
    static byte[] encode(TercetException failure) {
        return Wire.encode(new Ending(failure.code().name(), failure.getMessage()));
    }

    /** A code of a later release says nothing about what became of the request. */
    static TercetException decode(byte[] bytes) {
        Ending ending = Wire.decode(bytes, Ending.class);
        ErrorCode known = Stream.of(ErrorCode.values())
                .filter(each -> each.name().equals(ending.code))
                .findFirst()
                .orElse(ErrorCode.NO_REPLY);
        return new TercetException(known, ending.detail);
    }
}
