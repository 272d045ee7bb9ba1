package io.sagaledger.model.operation.settings;

import io.sagaledger.model.api.Field;
import io.sagaledger.model.api.RequestFields;
import java.util.regex.Pattern;

/** The syntax of {@code archive_url}. It has no part for credentials, because viewers and the audit log show the URL. */
final class ArchiveUrls {
    private static final int MAX_LENGTH = 512;
    private static final String DIRECTORY = "file:///([\\w.~+=@,/-]|%\\p{XDigit}{2})+";
    private static final String PARAMETER = "(endpoint=https?://[\\w.:\\[\\]-]+/?|region=[\\w-]+)";
    private static final String BUCKET =
            "s3://[a-z0-9][a-z0-9.-]+(/[\\w-][\\w.-]*)*/?(\\?%s(&%s)?)?".formatted(PARAMETER, PARAMETER);
    private static final Pattern URL = Pattern.compile(DIRECTORY + "|" + BUCKET);

    private ArchiveUrls() {}

    static String parseUrl(RequestFields fields) {
        String url = fields.getText(Field.ARCHIVE_URL, 1, MAX_LENGTH);
        if (!URL.matcher(url).matches()) {
            throw fields.createInvalidField(
                    Field.ARCHIVE_URL,
                    "must be file:///DIRECTORY or s3://BUCKET[/PREFIX][?endpoint=URL&region=REGION], without credentials");
        }
        return url;
    }
}
