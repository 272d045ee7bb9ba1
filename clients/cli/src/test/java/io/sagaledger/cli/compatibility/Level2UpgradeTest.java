package io.sagaledger.cli.compatibility;

import java.util.List;

class Level2UpgradeTest extends UpgradeChecks implements Level2Checks {
    Level2UpgradeTest() {
        super(2, List.of());
    }
}
