package io.sagaledger.checker.check;

/** Fails if a node exited by itself, diverged or did not recover, or if the run was aborted. */
final class NodeHealthCheck implements Check {
    @Override
    public String getName() {
        return "Nodes stay healthy";
    }

    @Override
    public void checkHistory(History history, Violations violations) {
        violations.requireThat(history.failures.isEmpty(), "the run had failures", history.failures);
    }
}
