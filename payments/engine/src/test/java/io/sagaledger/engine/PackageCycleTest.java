package io.sagaledger.engine;

import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PackageCycleTest {
    @ParameterizedTest
    @ValueSource(strings = {"io.sagaledger.engine", "io.sagaledger.replica", "io.sagaledger.ledger"})
    void hasNoCycleBetweenPackages(String rootPackage) {
        var classes = new ClassFileImporter()
                .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
                .importPackages(rootPackage);

        slices().matching("io.sagaledger.(**)").should().beFreeOfCycles().check(classes);
    }
}
