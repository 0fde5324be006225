package io.rangeview.architecture;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.lang.ArchRule;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;

/** Each rule must hold for the product, and must reject the classes in the package {@code violating}. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ArchitectureTest {
    private static final String PRODUCT_PACKAGE = "io.rangeview";
    private static final String VIOLATING_PACKAGE = "io.rangeview.architecture.violating";

    private final JavaClasses productClasses = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages(PRODUCT_PACKAGE);
    private final JavaClasses violatingClasses = new ClassFileImporter().importPackages(VIOLATING_PACKAGE);

    @Test
    void dependenciesFollowLayerOrder() {
        checkRule(ArchitectureRules::getLayerOrderRule, "ViolatingReplica.client");
    }

    @Test
    void packagesHaveNoCycle() {
        checkRule(ArchitectureRules::getNoCycleRule, "Cycle detected");
    }

    @Test
    void staticFieldsAreImmutable() {
        checkRule(ArchitectureRules::getNoStaticMutableStateRule, "instanceCount is mutable", "NAMES is mutable");
    }

    @Test
    void protocolLogicUsesNoClockThreadOrUnseededRandomSource() {
        checkRule(ArchitectureRules::getDeterminismRule, "nanoTime", "supplyAsync", "Random.<init>()");
    }

    @Test
    void benchIsIndependentOfServer() {
        checkRule(ArchitectureRules::getBenchIndependenceRule, "ViolatingClient.replica");
    }

    private void checkRule(Function<ArchitectureRules, ArchRule> selectRule, String... expectedViolations) {
        assertThatThrownBy(() -> selectRule
                        .apply(new ArchitectureRules(VIOLATING_PACKAGE))
                        .check(violatingClasses))
                .hasMessageContainingAll(expectedViolations);
        selectRule.apply(new ArchitectureRules(PRODUCT_PACKAGE)).check(productClasses);
    }
}
