package io.sagaledger.cli.compatibility;

class Level4RestoreTest extends RestoreChecks implements Level3Checks {
    Level4RestoreTest() {
        super(4);
    }
}
