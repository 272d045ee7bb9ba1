package io.sagaledger.checker.check;

import java.util.List;

/** The result of one check; {@code messages} describes the first few violations. */
public record CheckResult(String name, int assertionCount, int violationCount, List<String> messages) {
    public boolean hasPassed() {
        return violationCount == 0;
    }
}
