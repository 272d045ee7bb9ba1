package io.sagaledger.cli.compatibility;

import java.util.List;

class Level3UpgradeTest extends UpgradeChecks implements Level3Checks {
    Level3UpgradeTest() {
        super(3, List.of());
    }
}
