package io.bwbroker.core.config;

import static io.bwbroker.core.InvalidInputException.checkRange;
import static io.bwbroker.core.config.Identifiers.checkName;

import io.bwbroker.core.InvalidInputException;
import io.bwbroker.core.Limits;
import io.bwbroker.core.Reply;
import io.bwbroker.core.admission.CelRule;
import io.bwbroker.core.admission.Tariff;
import io.bwbroker.proto.Admission;
import io.bwbroker.proto.AdmissionRule;
import io.bwbroker.proto.Credential;
import io.bwbroker.proto.Directory;
import io.bwbroker.proto.DomainConfig;
import io.bwbroker.proto.DomainDescriptor;
import io.bwbroker.proto.Link;
import io.bwbroker.proto.LinkCapacity;
import io.bwbroker.proto.MaintenanceWindow;
import io.bwbroker.proto.NodeAddress;
import io.bwbroker.proto.Pricing;
import io.bwbroker.proto.Rate;
import io.bwbroker.proto.RefundTier;
import io.bwbroker.proto.Terms;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/** Checks configuration. Each method throws {@link InvalidInputException} for the first problem that it finds. */
public final class ConfigValidator {
    public static final int DESCRIPTOR_FORMAT_VERSION = 1;

    private static final int MAX_NODES = 7;
    private static final int MAX_RATES = 64;
    private static final int MAX_RULES = 32;
    private static final Pattern HOST = Pattern.compile("[A-Za-z0-9._:-]{1,253}");
    private static final Pattern SHA_256 = Pattern.compile("[0-9a-f]{64}");

    private ConfigValidator() {}

    public static void validate(String domainId, DomainConfig config) {
        checkRange("configuration size in bytes", config.getSerializedSize(), 0, Limits.MAX_CONFIG_BYTES);
        validateTerms(config.getTerms());
        Set<String> ownLinkIds = listLinkIds(validateDirectory(domainId, config.getDirectory()));
        validateCapacities(config, ownLinkIds);
        validateCredentials(config.getCredentialsList());
    }

    /** Also compiles the admission rules and caches the result. The first compilation in a process is slow. */
    public static void validateTerms(Terms terms) {
        validatePricing(terms.getPricing());
        validateAdmission(terms.getAdmission());
        validateRefundTiers(terms.getRefundTiersList());
    }

    public static void validateRefundTiers(List<RefundTier> tiers) {
        checkRange("number of refund_tiers", tiers.size(), 0, Limits.MAX_REFUND_TIERS);
        Set<Long> notices = new HashSet<>();
        for (RefundTier tier : tiers) {
            checkRange("refund_tiers.min_notice_s", tier.getMinNoticeS(), 0, Limits.MAX_DURATION_S);
            checkRange("refund_tiers.refund_percent", tier.getRefundPercent(), 0, 100);
            checkUnique("refund_tiers.min_notice_s", tier.getMinNoticeS(), notices);
        }
    }

    public static void validateDescriptor(DomainDescriptor descriptor) {
        if (descriptor.getFormatVersion() != DESCRIPTOR_FORMAT_VERSION) {
            throw new InvalidInputException(
                    "format_version",
                    "must be " + DESCRIPTOR_FORMAT_VERSION + ", but is " + descriptor.getFormatVersion());
        }
        checkName("id", descriptor.getId());
        checkRange("number of ca_certificates", descriptor.getCaCertificatesCount(), 1, 4);
        checkRange("number of nodes", descriptor.getNodesCount(), 1, MAX_NODES);
        Set<String> nodeIds = new HashSet<>();
        for (NodeAddress node : descriptor.getNodesList()) {
            checkName("nodes.id", node.getId());
            checkUnique("nodes.id", node.getId(), nodeIds);
            if (!HOST.matcher(node.getHost()).matches()) {
                throw new InvalidInputException("nodes.host", "of " + node.getId() + " is no host name or IP address");
            }
            checkRange("nodes.api_port", node.getApiPort(), 1, 65_535);
            checkRange("nodes.peer_port", node.getPeerPort(), 1, 65_535);
        }
        for (Link link : descriptor.getLinksList()) {
            checkName("links.id", link.getId());
            checkName("links.a", link.getA());
            checkName("links.b", link.getB());
            if (link.getA().equals(descriptor.getId()) == link.getB().equals(descriptor.getId())) {
                throw new InvalidInputException(
                        "links", "exactly one end of " + link.getId() + " must be its owner " + descriptor.getId());
            }
        }
        descriptor.getSitesList().forEach(site -> checkName("sites", site));
        listLinkIds(descriptor);
    }

    /** Returns the descriptor of {@code domainId}. */
    private static DomainDescriptor validateDirectory(String domainId, Directory directory) {
        DomainDescriptor own = directory.getDomains(ConfigEditor.findOwnDescriptorIndex(domainId, directory));
        Set<String> domainIds = new HashSet<>();
        Map<String, String> ownersByLinkId = new HashMap<>();
        for (DomainDescriptor descriptor : directory.getDomainsList()) {
            validateDescriptor(descriptor);
            checkUnique("directory.domains.id", descriptor.getId(), domainIds);
            if (!descriptor.getCurrency().equals(own.getCurrency())) {
                throw new InvalidInputException(
                        "currency", "of " + descriptor.getId() + " differs from \"" + own.getCurrency() + "\"");
            }
            for (String linkId : listLinkIds(descriptor)) {
                String otherOwner = ownersByLinkId.put(linkId, descriptor.getId());
                if (otherOwner != null) {
                    throw new InvalidInputException(
                            Reply.Kind.CONFLICT,
                            "id",
                            "both " + otherOwner + " and " + descriptor.getId() + " have a link or site " + linkId);
                }
            }
        }
        return own;
    }

    private static Set<String> listLinkIds(DomainDescriptor descriptor) {
        Set<String> linkIds = new LinkedHashSet<>();
        descriptor.getLinksList().forEach(link -> checkUnique("links.id", link.getId(), linkIds));
        descriptor.getSitesList().forEach(site -> checkUnique("sites", site, linkIds));
        return linkIds;
    }

    private static void validateCapacities(DomainConfig config, Set<String> ownLinkIds) {
        Set<String> linkIds = new LinkedHashSet<>();
        for (LinkCapacity capacity : config.getCapacitiesList()) {
            checkUnique("capacities.id", capacity.getId(), linkIds);
            checkRange("capacity_mbps", capacity.getCapacityMbps(), 0, Limits.MAX_MBPS);
        }
        if (!linkIds.equals(ownLinkIds)) {
            throw new InvalidInputException("capacities", "cover " + linkIds + ", but the domain owns " + ownLinkIds);
        }
        Set<String> windowIds = new HashSet<>();
        for (MaintenanceWindow window : config.getMaintenanceWindowsList()) {
            checkName("id", window.getId());
            checkUnique("maintenance_windows.id", window.getId(), windowIds);
            checkName("link", window.getLink());
            if (!ownLinkIds.contains(window.getLink())) {
                throw new InvalidInputException("link", "this domain owns no link " + window.getLink());
            }
            checkRange("start", window.getStartS(), 0, Limits.MAX_TIME_S);
            if (window.getEndS() <= window.getStartS() || window.getEndS() > Limits.MAX_TIME_S) {
                throw new InvalidInputException("end", "must be after start");
            }
            checkRange("capacity_mbps", window.getCapacityMbps(), 0, Limits.MAX_MBPS);
        }
    }

    private static void validateCredentials(List<Credential> credentials) {
        Set<String> ids = new HashSet<>();
        Set<String> hashes = new HashSet<>();
        for (Credential credential : credentials) {
            checkName("id", credential.getId());
            checkUnique("credentials.id", credential.getId(), ids);
            if (!credential.getCustomer().isEmpty()) {
                checkName("customer", credential.getCustomer());
            }
            if (!SHA_256.matcher(credential.getTokenSha256()).matches() || !hashes.add(credential.getTokenSha256())) {
                throw new InvalidInputException(
                        "token_sha256", "of " + credential.getId() + " is not a unique SHA-256 hash");
            }
        }
    }

    private static void validatePricing(Pricing pricing) {
        checkRange("pricing.setup_fee_micros", pricing.getSetupFeeMicros(), 0, Limits.MAX_PRICE_MICROS);
        checkRange("pricing.micros_per_gbps_hour", pricing.getMicrosPerGbpsHour(), 0, Limits.MAX_PRICE_MICROS);
        checkRange("number of pricing.rates", pricing.getRatesCount(), 0, MAX_RATES);
        for (Rate rate : pricing.getRatesList()) {
            checkRange("pricing.rates.micros_per_gbps_hour", rate.getMicrosPerGbpsHour(), 0, Limits.MAX_PRICE_MICROS);
            if (!rate.getNeighbour().isEmpty()) {
                checkName("pricing.rates.neighbour", rate.getNeighbour());
            }
        }
        Tariff.parse(pricing);
    }

    private static void validateAdmission(Admission admission) {
        checkRange("admission.max_request_mbps", admission.getMaxRequestMbps(), 0, Long.MAX_VALUE);
        checkRange("admission.max_duration_s", admission.getMaxDurationS(), 0, Long.MAX_VALUE);
        checkRange("admission.max_holds_per_neighbour", admission.getMaxHoldsPerNeighbour(), 0, 100_000);
        checkRange("admission.max_held_mbps_per_neighbour", admission.getMaxHeldMbpsPerNeighbour(), 0, Long.MAX_VALUE);
        admission.getDeniedCustomersList().forEach(name -> checkName("admission.denied_customers", name));
        admission.getDeniedOriginsList().forEach(name -> checkName("admission.denied_origins", name));
        checkRange("number of admission.rules", admission.getRulesCount(), 0, MAX_RULES);
        Set<String> names = new HashSet<>();
        for (AdmissionRule rule : admission.getRulesList()) {
            checkName("admission.rules.name", rule.getName());
            checkUnique("admission.rules.name", rule.getName(), names);
            CelRule.compile(rule);
        }
    }

    private static <T> void checkUnique(String field, T value, Set<T> earlierValues) {
        if (!earlierValues.add(value)) {
            throw new InvalidInputException(field, value + " occurs twice");
        }
    }
}
