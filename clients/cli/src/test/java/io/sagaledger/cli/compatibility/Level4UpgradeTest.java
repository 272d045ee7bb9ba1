package io.sagaledger.cli.compatibility;

import java.util.List;

class Level4UpgradeTest extends UpgradeChecks implements Level3Checks {
    Level4UpgradeTest() {
        super(4, List.of());
    }
}
