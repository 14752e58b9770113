package io.bwbroker.core.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.bwbroker.core.admission.RuleSet;
import io.bwbroker.core.api.Limits;
import io.bwbroker.proto.AddLink;
import io.bwbroker.proto.Admission;
import io.bwbroker.proto.AdmissionRule;
import io.bwbroker.proto.CaCertificates;
import io.bwbroker.proto.ConfigChange;
import io.bwbroker.proto.Credential;
import io.bwbroker.proto.Directory;
import io.bwbroker.proto.DomainConfig;
import io.bwbroker.proto.DomainDescriptor;
import io.bwbroker.proto.Link;
import io.bwbroker.proto.LinkCapacity;
import io.bwbroker.proto.MaintenanceWindow;
import io.bwbroker.proto.NodeAddress;
import io.bwbroker.proto.Outage;
import io.bwbroker.proto.Terms;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class ConfigValidatorTest {
    private static final DomainConfig CONFIG = DomainConfig.newBuilder()
            .setDirectory(
                    Directory.newBuilder().addDomains(createDescriptor("a")).addDomains(createDescriptor("b")))
            .build();
    private static final ConfigChange ADD_SITE = ConfigChange.newBuilder()
            .setAddSite(LinkCapacity.newBuilder().setId("site"))
            .build();

    @Property(tries = 200)
    void acceptsExactlyTheChangesWhoseWholeResultIsValid(@ForAll long seed) {
        Random random = new Random(seed);
        DomainConfig config = CONFIG;
        for (int count = 0; count < 60; count++) {
            DomainConfig previous = config;
            ConfigChange change = createChange(random);
            Throwable expected = catchThrowable(
                    () -> ConfigValidator.validate("a", ConfigEditor.applyChange("a", previous, change)));
            if (expected == null) {
                config = ConfigValidator.validateChange("a", previous, change);
            } else {
                assertThatThrownBy(() -> ConfigValidator.validateChange("a", previous, change), "%s", change)
                        .hasSameClassAs(expected);
            }
        }
    }

    @Example
    void compilesNoStoredRuleAndKeepsCompiledOnesAcrossChanges() {
        Terms terms = Terms.newBuilder()
                .setAdmission(Admission.newBuilder()
                        .addRules(AdmissionRule.newBuilder().setName("r").setExpression("true")))
                .build();
        DomainConfig stored = CONFIG.toBuilder().setTerms(terms).build();
        ConfigValidator.validate("a", stored);
        ConfigValidator.validateChange("a", stored, ADD_SITE);
        assertThat(RuleSet.isCompiled(terms.getAdmission())).isFalse();

        ConfigValidator.validateTerms(terms);
        DomainConfig changed = ConfigEditor.applyChange(
                "a", CONFIG, ConfigChange.newBuilder().setSetTerms(terms).build());
        assertThat(RuleSet.isCompiled(ConfigEditor.applyChange("a", changed, ADD_SITE)
                        .getTerms()
                        .getAdmission()))
                .isTrue();
    }

    @Example
    void raisesTheSerialWhateverTheClockShows() {
        DomainConfig config = ConfigEditor.applyChange("a", CONFIG, ADD_SITE);
        assertThat(config.getDirectory().getDomains(0).hasSerial()).isFalse();
        assertThat(DescriptorSerials.exportDescriptor("a", config.getDirectory())
                        .getSerial())
                .isEqualTo(1);
        config = ConfigEditor.applyChange("a", config, DescriptorSerials.assignSerial(ADD_SITE, 5000));
        config = ConfigEditor.applyChange("a", config, DescriptorSerials.assignSerial(ADD_SITE, 10));
        assertThat(DescriptorSerials.exportDescriptor("a", config.getDirectory())
                        .getSerial())
                .isEqualTo(5001);
    }

    @Example
    void replaysAnImportThatItWouldRejectAsNew() {
        DomainDescriptor otherAuthority =
                createDescriptor("b").setCaCertificates(0, "retired").build();
        ConfigChange change =
                ConfigChange.newBuilder().setPutDescriptor(otherAuthority).build();
        assertThatThrownBy(() -> ConfigValidator.validateChange("a", CONFIG, change))
                .hasMessageContaining("adds a CA");
        assertThat(ConfigEditor.applyChange("a", CONFIG, change).getDirectory().getDomains(1))
                .isEqualTo(otherAuthority);
    }

    @Example
    void withdrawalOfAnAcceptedOutageFitsTheSizeLimit() {
        DomainConfig config = ConfigEditor.applyChange("a", CONFIG, ADD_SITE);
        Outage outage = Outage.newBuilder()
                .setId("cut")
                .setLink("site")
                .setSerial(1)
                .setEndS(Limits.MAX_TIME_S)
                .build();
        ConfigChange declaration =
                ConfigChange.newBuilder().setPutOutage(outage).build();
        ConfigChange withdrawal = ConfigChange.newBuilder()
                .setPutOutage(outage.toBuilder().setWithdrawnAtS(Limits.MAX_TIME_S))
                .build();
        int rejectedCount = 0;
        int caseCount = 64;
        for (int freeBytes = 0; freeBytes < caseCount; freeBytes++) {
            String padding = "x".repeat(Limits.MAX_CONFIG_BYTES - config.getSerializedSize() - freeBytes);
            DomainConfig padded = config.toBuilder()
                    .addCredentials(Credential.newBuilder().setId(padding))
                    .build();
            if (catchThrowable(() -> ConfigValidator.validateChange("a", padded, declaration)) != null) {
                rejectedCount++;
            } else {
                ConfigValidator.validateChange("a", ConfigEditor.applyChange("a", padded, declaration), withdrawal);
            }
        }
        assertThat(rejectedCount).isStrictlyBetween(0, caseCount);
    }

    private static ConfigChange createChange(Random random) {
        String id = List.of("p", "q", "r", "s", "t", "not a name").get(random.nextInt(6));
        String domainId = List.of("a", "b", "c", "").get(random.nextInt(4));
        int number = random.nextInt(-1, 6);
        LinkCapacity.Builder capacity = LinkCapacity.newBuilder().setId(id).setCapacityMbps(number);
        ConfigChange.Builder change = ConfigChange.newBuilder();
        switch (random.nextInt(8)) {
            case 0 -> change.setSetCapacity(capacity);
            case 1 -> change.setAddSite(capacity);
            case 2 ->
                change.setAddLink(AddLink.newBuilder()
                        .setLink(Link.newBuilder().setId(id).setA("a").setB(domainId))
                        .setCapacityMbps(number));
            case 3 ->
                change.setPutMaintenanceWindow(MaintenanceWindow.newBuilder()
                        .setId(domainId)
                        .setLink(id)
                        .setStartS(number)
                        .setEndS(4)
                        .setCapacityMbps(random.nextInt(-1, 6)));
            case 4 ->
                change.setAddCredential(Credential.newBuilder()
                        .setId(id)
                        .setTokenSha256(Integer.toString(number).repeat(64)));
            case 5 ->
                change.setPutDescriptor(createDescriptor(domainId).addSites(id).setCurrency(number < 0 ? "EUR" : ""));
            case 6 ->
                change.setSetNodeAddress(
                        createDescriptor("a").getNodesBuilder(0).setHost(id).setApiPort(number));
            default ->
                change.setSetCaCertificates(
                        CaCertificates.newBuilder().addAllCertificates(Collections.nCopies(number + 1, "ca")));
        }
        return change.build();
    }

    private static DomainDescriptor.Builder createDescriptor(String id) {
        return DomainDescriptor.newBuilder()
                .setFormatVersion(ConfigValidator.DESCRIPTOR_FORMAT_VERSION)
                .setId(id)
                .addCaCertificates("ca")
                .addNodes(NodeAddress.newBuilder()
                        .setId("n1")
                        .setHost("host")
                        .setApiPort(1)
                        .setPeerPort(2));
    }
}
