package dev.tercet.reading;

import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;

/** Something that is read, and that an error must name. */
public interface Input {
    String label();

    default TercetException badRequest(String what) {
        return new TercetException(ErrorCode.BAD_REQUEST, label() + " " + what);
    }

    default TercetException badLine(long line, String why) {
        return badRecord("line " + line + ": " + why);
    }

    default TercetException badRecord(String whereAndWhy) {
        return new TercetException(ErrorCode.BAD_RECORD, label() + ", " + whereAndWhy);
    }
}
