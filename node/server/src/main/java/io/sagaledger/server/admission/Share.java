package io.sagaledger.server.admission;

/**
 * The most that one participant may use of the whole cluster.
 *
 * @param rate in cost per second
 * @param refusing whether further work is refused instead of delayed
 */
record Share(double rate, boolean refusing) {
    static final Share UNLIMITED = new Share(Double.POSITIVE_INFINITY, false);

    boolean isLimited() {
        return Double.isFinite(rate);
    }
}
