package io.sagaledger.cli.compatibility;

class Level5RestoreTest extends RestoreChecks implements Level5Checks {
    Level5RestoreTest() {
        super(5);
    }
}
