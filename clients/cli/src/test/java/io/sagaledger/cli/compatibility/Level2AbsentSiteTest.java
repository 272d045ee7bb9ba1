package io.sagaledger.cli.compatibility;

import java.util.List;

class Level2AbsentSiteTest extends UpgradeChecks implements Level2Checks {
    Level2AbsentSiteTest() {
        super(2, List.of("s2"));
    }
}
