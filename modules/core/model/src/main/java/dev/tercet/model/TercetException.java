package dev.tercet.model;

/** An expected failure. It has no stack trace, because overload must be cheap to report. */
public final class TercetException extends RuntimeException {
    private final ErrorCode code;

    public TercetException(ErrorCode code, String message) {
        super(message, null, false, false);
        this.code = code;
    }

    /** Unlike that of other exceptions, it is never null. */
    @Override
    public String getMessage() {
        return String.valueOf(super.getMessage());
    }

    public ErrorCode code() {
        return code;
    }
}
