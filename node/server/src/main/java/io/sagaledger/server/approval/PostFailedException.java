package io.sagaledger.server.approval;

import io.sagaledger.relay.Post;

/** The result of a post without a valid response. It has no stack trace, because thousands can fail per second. */
class PostFailedException extends Exception {
    private static final long serialVersionUID = 1;

    private final Post.Status status;

    PostFailedException(Post.Status status, String reason) {
        super(reason, null, false, false);
        this.status = status;
    }

    Post.Status getStatus() {
        return status;
    }
}
