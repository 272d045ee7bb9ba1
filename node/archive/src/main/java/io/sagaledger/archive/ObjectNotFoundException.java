package io.sagaledger.archive;

import java.io.IOException;

/** The store answered, and does not have the object. */
public final class ObjectNotFoundException extends IOException {
    private static final long serialVersionUID = 1;

    public ObjectNotFoundException(String objectUrl) {
        super("archive object " + objectUrl + " is missing");
    }
}
