package io.sagaledger.client;

/** The work of a stage such as that of {@code thenApply}. Once its function can start, that function may have any effect. */
record DependentWork(CancellableWork previousWork) implements CancellableWork {
    @Override
    public StopResult stopAttempts() {
        return previousWork.stopAttempts() == StopResult.CANCELLED ? StopResult.CANCELLED : StopResult.MAY_HAVE_EFFECT;
    }

    @Override
    public void cancelFutures() {
        previousWork.cancelFutures();
    }
}
