package io.bwbroker.core.config;

import static io.bwbroker.core.api.InvalidInputException.checkRange;
import static io.bwbroker.core.model.names.Identifiers.checkName;

import io.bwbroker.core.admission.RuleSet;
import io.bwbroker.core.api.InvalidInputException;
import io.bwbroker.core.api.Limits;
import io.bwbroker.core.api.Reply;
import io.bwbroker.core.model.tariff.Tariff;
import io.bwbroker.proto.Admission;
import io.bwbroker.proto.AdmissionRule;
import io.bwbroker.proto.ConfigChange;
import io.bwbroker.proto.Credential;
import io.bwbroker.proto.Directory;
import io.bwbroker.proto.DomainConfig;
import io.bwbroker.proto.DomainDescriptor;
import io.bwbroker.proto.Link;
import io.bwbroker.proto.LinkCapacity;
import io.bwbroker.proto.LinkUpdate;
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
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Checks configuration. Each method throws {@link InvalidInputException} for the first problem that it finds. */
public final class ConfigValidator {
    public static final int DESCRIPTOR_FORMAT_VERSION = 1;

    private static final int MAX_NODES = 7;
    private static final int MAX_RATES = 64;
    private static final int MAX_RULES = 32;
    /** What {@code Outage.withdrawn_at_s} adds at most, with a longer length prefix. */
    private static final int WITHDRAWAL_BYTES = 8;

    private static final Pattern HOST = Pattern.compile("[A-Za-z0-9._:-]{1,253}");
    private static final Pattern SHA_256 = Pattern.compile("[0-9a-f]{64}");

    private ConfigValidator() {}

    /** Checks a whole configuration, which may be stored already. It compiles no rule: an invalid one only refuses. */
    public static void validate(String domainId, DomainConfig config) {
        checkSize(domainId, config);
        validateTermFields(config.getTerms());
        Set<String> ownLinkIds = listLinkIds(validateDirectory(domainId, config.getDirectory()));
        validateCapacities(config, ownLinkIds);
        validateCredentials(config.getCredentialsList());
        config.getSiteCustomersList().forEach(site -> validateCustomers(site.getCustomersList()));
    }

    /** Returns the result of a new {@code change} of the valid {@code config}. It checks only what has changed. */
    public static DomainConfig validateChange(String domainId, DomainConfig config, ConfigChange change) {
        DomainConfig changed = ConfigEditor.applyChange(domainId, config, change);
        checkSize(domainId, changed);
        int requiredBytes = computeRequiredBytes(domainId, changed);
        if (requiredBytes > Limits.MAX_CONFIG_BYTES && requiredBytes > computeRequiredBytes(domainId, config)) {
            checkRange("configuration size in bytes", requiredBytes, 0, Limits.MAX_CONFIG_BYTES);
        }
        DomainDescriptor own = ConfigEditor.getOwnDescriptor(domainId, changed.getDirectory());
        Predicate<String> isOwnLink = linkId -> config.getCapacitiesList().stream()
                .anyMatch(capacity -> capacity.getId().equals(linkId));
        switch (change.getChangeCase()) {
            case SET_TERMS -> validateTerms(change.getSetTerms());
            case SET_SITE_CUSTOMERS ->
                validateCustomers(change.getSetSiteCustomers().getCustomersList());
            case SET_CAPACITY -> checkCapacity(change.getSetCapacity().getCapacityMbps());
            case PUT_MAINTENANCE_WINDOW -> validateWindow(change.getPutMaintenanceWindow(), isOwnLink);
            case ADD_CREDENTIAL -> {
                String hash = change.getAddCredential().getTokenSha256();
                validateCredential(
                        change.getAddCredential(),
                        config.getCredentialsList().stream()
                                .noneMatch(other -> other.getTokenSha256().equals(hash)));
            }
            case PUT_DESCRIPTOR -> {
                DomainDescriptor descriptor = change.getPutDescriptor();
                validateDescriptor(descriptor);
                checkRange(
                        "directory size in bytes",
                        changed.getDirectory().getSerializedSize(),
                        0,
                        Limits.MAX_DIRECTORY_BYTES);
                checkCurrency(descriptor, own);
                checkLinkIdsUnused(descriptor.getId(), listLinkIds(descriptor), config.getDirectory());
                DescriptorSerials.checkNotOutdated(descriptor, config.getDirectory());
            }
            case ADD_LINK -> {
                validateLink(domainId, change.getAddLink().getLink());
                checkCapacity(change.getAddLink().getCapacityMbps());
                checkLinkIdsUnused(
                        domainId, Set.of(change.getAddLink().getLink().getId()), config.getDirectory());
            }
            case UPDATE_LINK -> {
                LinkUpdate update = change.getUpdateLink();
                validateDelayAndRiskGroups(
                        update.getDelayUs(), update.getRiskGroups().getNamesList());
                checkCapacity(update.getCapacityMbps());
            }
            case ADD_SITE -> {
                validateCustomers(change.getAddedSiteCustomers().getNamesList());
                checkName("sites", change.getAddSite().getId());
                checkCapacity(change.getAddSite().getCapacityMbps());
                checkLinkIdsUnused(domainId, Set.of(change.getAddSite().getId()), config.getDirectory());
            }
            case SET_NODE_ADDRESS, ADD_NODE, REMOVE_NODE, SET_CA_CERTIFICATES -> validateNodesAndAuthorities(own);
            case SET_PREFERRED_LEADERS ->
                validatePreferredLeaders(change.getSetPreferredLeaders().getNodesList(), own);
            case PUT_OUTAGE -> {
                if (!change.getPutOutage().hasWithdrawnAtS()) {
                    validateWindow(ConfigEditor.createWindow(change.getPutOutage()), isOwnLink);
                }
            }
            case REMOVE_MAINTENANCE_WINDOW,
                    REVOKE_CREDENTIAL,
                    REMOVE_OUTAGE,
                    REMOVE_LINK,
                    REMOVE_SITE,
                    REMOVE_DESCRIPTOR,
                    ADD_SECRETS,
                    CHANGE_NOT_SET -> {}
        }
        return changed;
    }

    private static void validatePreferredLeaders(List<String> nodeIds, DomainDescriptor own) {
        List<String> memberIds =
                own.getNodesList().stream().map(NodeAddress::getId).toList();
        for (int index = 0; index < nodeIds.size(); index++) {
            String nodeId = nodeIds.get(index);
            if (!memberIds.contains(nodeId)) {
                throw new InvalidInputException(
                        "nodes[" + index + "]", "must be one of " + String.join(", ", memberIds));
            }
            if (nodeIds.indexOf(nodeId) < index) {
                throw new InvalidInputException("nodes[" + index + "]", "repeats " + nodeId);
            }
        }
    }

    /** Checks new terms. It compiles their rules, which is slow the first time for each {@code terms} object. */
    public static void validateTerms(Terms terms) {
        validateTermFields(terms);
        RuleSet.compile(terms.getAdmission()).checkValid();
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
        checkRange("descriptor size in bytes", descriptor.getSerializedSize(), 0, Limits.MAX_CONFIG_BYTES);
        validateNodesAndAuthorities(descriptor);
        descriptor.getLinksList().forEach(link -> validateLink(descriptor.getId(), link));
        descriptor.getSitesList().forEach(site -> checkName("sites", site));
        listLinkIds(descriptor);
    }

    private static void checkSize(String domainId, DomainConfig config) {
        checkRange("configuration size in bytes", computeRowBytes(domainId, config), 0, Limits.MAX_CONFIG_BYTES);
    }

    private static int computeRowBytes(String domainId, DomainConfig config) {
        return Directories.removeOtherDescriptors(domainId, config).getSerializedSize();
    }

    /** Returns the size of {@code config} after the withdrawal of all its outages, which must never be rejected. */
    private static int computeRequiredBytes(String domainId, DomainConfig config) {
        return computeRowBytes(domainId, config)
                + WITHDRAWAL_BYTES
                        * config.getOutagesList().stream()
                                .mapToInt(outage -> outage.hasWithdrawnAtS() ? 0 : 1)
                                .sum();
    }

    private static void validateTermFields(Terms terms) {
        validatePricing(terms.getPricing());
        validateAdmission(terms.getAdmission());
        validateRefundTiers(terms.getRefundTiersList());
    }

    private static void validateNodesAndAuthorities(DomainDescriptor descriptor) {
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
    }

    private static void validateLink(String owner, Link link) {
        checkName("links.id", link.getId());
        checkName("links.a", link.getA());
        checkName("links.b", link.getB());
        if (link.getA().equals(owner) == link.getB().equals(owner)) {
            throw new InvalidInputException(
                    "links", "exactly one end of " + link.getId() + " must be its owner " + owner);
        }
        validateDelayAndRiskGroups(link.getDelayUs(), link.getRiskGroupsList());
    }

    public static void validateDelayAndRiskGroups(long delayUs, List<String> riskGroups) {
        checkRange("delay_us", delayUs, 0, Limits.MAX_LINK_DELAY_US);
        checkRange("number of risk_groups", riskGroups.size(), 0, Limits.MAX_RISK_GROUPS);
        Set<String> names = new HashSet<>();
        for (String name : riskGroups) {
            checkName("risk_groups", name);
            checkUnique("risk_groups", name, names);
        }
    }

    /** Returns the descriptor of {@code domainId}. */
    private static DomainDescriptor validateDirectory(String domainId, Directory directory) {
        DomainDescriptor own = ConfigEditor.getOwnDescriptor(domainId, directory);
        Set<String> domainIds = new HashSet<>();
        Map<String, String> ownersByLinkId = new HashMap<>();
        for (DomainDescriptor descriptor : directory.getDomainsList()) {
            validateDescriptor(descriptor);
            checkUnique("directory.domains.id", descriptor.getId(), domainIds);
            checkCurrency(descriptor, own);
            for (String linkId : listLinkIds(descriptor)) {
                String otherOwner = ownersByLinkId.put(linkId, descriptor.getId());
                if (otherOwner != null) {
                    throw createOwnerConflict(otherOwner, descriptor.getId(), linkId);
                }
            }
        }
        return own;
    }

    public static void checkCurrency(DomainDescriptor descriptor, DomainDescriptor own) {
        if (!descriptor.getCurrency().equals(own.getCurrency())) {
            throw new InvalidInputException(
                    "currency", "of " + descriptor.getId() + " differs from \"" + own.getCurrency() + "\"");
        }
    }

    private static void checkLinkIdsUnused(String owner, Set<String> linkIds, Directory directory) {
        for (DomainDescriptor other : directory.getDomainsList()) {
            if (!other.getId().equals(owner)) {
                Stream.concat(other.getLinksList().stream().map(Link::getId), other.getSitesList().stream())
                        .filter(linkIds::contains)
                        .findFirst()
                        .ifPresent(linkId -> {
                            throw createOwnerConflict(other.getId(), owner, linkId);
                        });
            }
        }
    }

    private static InvalidInputException createOwnerConflict(String firstOwner, String secondOwner, String linkId) {
        return new InvalidInputException(
                Reply.Kind.CONFLICT,
                "id",
                "both " + firstOwner + " and " + secondOwner + " have a link or site " + linkId);
    }

    /** Returns the IDs of the links and sites of {@code descriptor}. */
    public static Set<String> listLinkIds(DomainDescriptor descriptor) {
        Set<String> linkIds = new LinkedHashSet<>();
        descriptor.getLinksList().forEach(link -> checkUnique("links.id", link.getId(), linkIds));
        descriptor.getSitesList().forEach(site -> checkUnique("sites", site, linkIds));
        return linkIds;
    }

    private static void validateCapacities(DomainConfig config, Set<String> ownLinkIds) {
        Set<String> linkIds = new LinkedHashSet<>();
        for (LinkCapacity capacity : config.getCapacitiesList()) {
            checkUnique("capacities.id", capacity.getId(), linkIds);
            checkCapacity(capacity.getCapacityMbps());
        }
        if (!linkIds.equals(ownLinkIds)) {
            throw new InvalidInputException("capacities", "cover " + linkIds + ", but the domain owns " + ownLinkIds);
        }
        Set<String> windowIds = new HashSet<>();
        for (MaintenanceWindow window : config.getMaintenanceWindowsList()) {
            validateWindow(window, ownLinkIds::contains);
            checkUnique("maintenance_windows.id", window.getId(), windowIds);
        }
    }

    private static void validateWindow(MaintenanceWindow window, Predicate<String> isOwnLink) {
        checkName("id", window.getId());
        checkName("link", window.getLink());
        if (!isOwnLink.test(window.getLink())) {
            throw new InvalidInputException("link", "this domain owns no link " + window.getLink());
        }
        checkRange("start", window.getStartS(), 0, Limits.MAX_TIME_S);
        if (window.getEndS() <= window.getStartS() || window.getEndS() > Limits.MAX_TIME_S) {
            throw new InvalidInputException("end", "must be after start");
        }
        checkCapacity(window.getCapacityMbps());
    }

    private static void checkCapacity(long capacityMbps) {
        checkRange("capacity_mbps", capacityMbps, 0, Limits.MAX_MBPS);
    }

    private static void validateCustomers(List<String> customers) {
        customers.forEach(name -> checkName("customers", name));
    }

    private static void validateCredentials(List<Credential> credentials) {
        Set<String> ids = new HashSet<>();
        Set<String> hashes = new HashSet<>();
        for (Credential credential : credentials) {
            checkUnique("credentials.id", credential.getId(), ids);
            validateCredential(credential, hashes.add(credential.getTokenSha256()));
        }
    }

    private static void validateCredential(Credential credential, boolean isHashUnique) {
        checkName("id", credential.getId());
        if (!credential.getCustomer().isEmpty()) {
            checkName("customer", credential.getCustomer());
            if (credential.getRole() == Credential.Role.BACKUP) {
                throw new InvalidInputException("role", "backup is only for an operator token, without a customer");
            }
        }
        if (!SHA_256.matcher(credential.getTokenSha256()).matches() || !isHashUnique) {
            throw new InvalidInputException(
                    "token_sha256", "of " + credential.getId() + " is not a unique SHA-256 hash");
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
        }
    }

    private static <T> void checkUnique(String field, T value, Set<T> earlierValues) {
        if (!earlierValues.add(value)) {
            throw new InvalidInputException(field, value + " occurs twice");
        }
    }
}
