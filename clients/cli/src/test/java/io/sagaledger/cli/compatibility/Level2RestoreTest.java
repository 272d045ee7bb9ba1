package io.sagaledger.cli.compatibility;

class Level2RestoreTest extends RestoreChecks implements Level2Checks {
    Level2RestoreTest() {
        super(2);
    }
}
