package io.sagaledger.cli.compatibility;

class Level3RestoreTest extends RestoreChecks implements Level3Checks {
    Level3RestoreTest() {
        super(3);
    }
}
