package io.bwbroker.core.config;

import com.google.common.collect.Iterables;
import io.bwbroker.core.api.InvalidInputException;
import io.bwbroker.core.api.Reply;
import io.bwbroker.proto.AddLink;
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
import io.bwbroker.proto.Outage;
import io.bwbroker.proto.SiteCustomers;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Applies a change to a configuration. Replay depends on it, so the result for a given change must never differ. */
public final class ConfigEditor {
    private ConfigEditor() {}

    /**
     * Throws {@link InvalidInputException} if the change does not apply. The result is not validated. It shares the terms
     * and the directory with {@code config} unless they are edited, so what is derived from them can be kept.
     */
    public static DomainConfig applyChange(String domainId, DomainConfig config, ConfigChange change) {
        DomainConfig.Builder result = config.toBuilder();
        Directory.Builder directory = config.getDirectory().toBuilder();
        int ownIndex = findOwnDescriptorIndex(domainId, config.getDirectory());
        DomainDescriptor.Builder own = directory.getDomains(ownIndex).toBuilder();
        switch (change.getChangeCase()) {
            case SET_TERMS -> result.setTerms(change.getSetTerms());
            case SET_CAPACITY ->
                result.setCapacities(
                        getIndex(
                                "link",
                                config.getCapacitiesList(),
                                LinkCapacity::getId,
                                change.getSetCapacity().getId()),
                        change.getSetCapacity());
            case PUT_MAINTENANCE_WINDOW ->
                result.clearMaintenanceWindows()
                        .addAllMaintenanceWindows(putElement(
                                config.getMaintenanceWindowsList(),
                                MaintenanceWindow::getId,
                                change.getPutMaintenanceWindow()));
            case REMOVE_MAINTENANCE_WINDOW ->
                result.removeMaintenanceWindows(getIndex(
                        "maintenance window",
                        config.getMaintenanceWindowsList(),
                        MaintenanceWindow::getId,
                        change.getRemoveMaintenanceWindow()));
            case ADD_CREDENTIAL -> {
                checkAbsent(
                        "token",
                        config.getCredentialsList(),
                        Credential::getId,
                        change.getAddCredential().getId());
                result.addCredentials(change.getAddCredential());
            }
            case REVOKE_CREDENTIAL -> {
                result.removeCredentials(getIndex(
                        "token", config.getCredentialsList(), Credential::getId, change.getRevokeCredential()));
                if (result.getCredentialsList().stream().noneMatch(Credentials::isPermanentOperatorToken)) {
                    throw new InvalidInputException(
                            Reply.Kind.CONFLICT,
                            "id",
                            "the last operator token with the role full and no expiry cannot be revoked");
                }
            }
            case PUT_DESCRIPTOR -> {
                if (change.getPutDescriptor().getId().equals(domainId)) {
                    throw new InvalidInputException("id", "a domain cannot import a descriptor of itself");
                }
                result.setDirectory(directory
                        .clearDomains()
                        .addAllDomains(putElement(
                                config.getDirectory().getDomainsList(),
                                DomainDescriptor::getId,
                                change.getPutDescriptor())));
            }
            case ADD_LINK -> {
                AddLink addition = change.getAddLink();
                LinkCapacity capacity = LinkCapacity.newBuilder()
                        .setId(addition.getLink().getId())
                        .setCapacityMbps(addition.getCapacityMbps())
                        .build();
                if (addCapacity(result, capacity, own.getLinksList().contains(addition.getLink()))) {
                    own.addLinks(addition.getLink());
                }
            }
            case UPDATE_LINK -> updateLink(result, own, change.getUpdateLink());
            case ADD_SITE -> {
                if (addCapacity(
                        result,
                        change.getAddSite(),
                        own.getSitesList().contains(change.getAddSite().getId()))) {
                    own.addSites(change.getAddSite().getId());
                }
                if (change.hasAddedSiteCustomers()) {
                    setSiteCustomers(
                            result,
                            change.getAddSite().getId(),
                            change.getAddedSiteCustomers().getNamesList());
                }
            }
            case SET_SITE_CUSTOMERS -> {
                SiteCustomers access = change.getSetSiteCustomers();
                int _ = getIndex("site", own.getSitesList(), Function.identity(), access.getSite());
                setSiteCustomers(result, access.getSite(), access.getCustomersList());
            }
            case SET_NODE_ADDRESS ->
                own.setNodes(
                        getIndex(
                                "node",
                                own.getNodesList(),
                                NodeAddress::getId,
                                change.getSetNodeAddress().getId()),
                        change.getSetNodeAddress());
            case ADD_NODE -> {
                if (!own.getNodesList().contains(change.getAddNode())) {
                    checkAbsent(
                            "node",
                            own.getNodesList(),
                            NodeAddress::getId,
                            change.getAddNode().getId());
                    own.addNodes(change.getAddNode());
                }
            }
            case REMOVE_NODE -> {
                own.removeNodes(getIndex("node", own.getNodesList(), NodeAddress::getId, change.getRemoveNode()));
                if (config.hasPreferredLeaders()) {
                    result.getPreferredLeadersBuilder()
                            .clearNodes()
                            .addAllNodes(Iterables.filter(
                                    config.getPreferredLeaders().getNodesList(),
                                    nodeId -> !nodeId.equals(change.getRemoveNode())));
                }
            }
            case SET_CA_CERTIFICATES ->
                own.clearCaCertificates()
                        .addAllCaCertificates(change.getSetCaCertificates().getCertificatesList());
            case ADD_SECRETS -> {}
            case SET_PREFERRED_LEADERS -> result.setPreferredLeaders(change.getSetPreferredLeaders());
            case PUT_OUTAGE ->
                result.clearOutages()
                        .addAllOutages(putElement(
                                config.getOutagesList(),
                                outage -> Long.toString(outage.getSerial()),
                                change.getPutOutage()));
            case REMOVE_OUTAGE ->
                result.clearOutages()
                        .addAllOutages(Iterables.filter(
                                config.getOutagesList(), outage -> outage.getSerial() != change.getRemoveOutage()));
            case REMOVE_LINK -> {
                own.removeLinks(getIndex("link", own.getLinksList(), Link::getId, change.getRemoveLink()));
                removeCapacity(result, config, change.getRemoveLink());
            }
            case REMOVE_SITE -> {
                List<String> sites = new ArrayList<>(own.getSitesList());
                sites.remove(getIndex("site", sites, Function.identity(), change.getRemoveSite()));
                own.clearSites().addAllSites(sites);
                removeCapacity(result, config, change.getRemoveSite());
                setSiteCustomers(result, change.getRemoveSite(), List.of());
            }
            case REMOVE_DESCRIPTOR -> {
                if (change.getRemoveDescriptor().equals(domainId)) {
                    throw new InvalidInputException("id", "a domain cannot remove its own descriptor");
                }
                result.setDirectory(directory.removeDomains(getIndex(
                        "descriptor of",
                        config.getDirectory().getDomainsList(),
                        DomainDescriptor::getId,
                        change.getRemoveDescriptor())));
            }
            case CHANGE_NOT_SET -> throw new InvalidInputException("change", "is missing");
        }
        if (editsOwnDescriptor(change)) {
            if (change.hasDescriptorSerial()) {
                own.setSerial(Math.max(own.getSerial() + 1, change.getDescriptorSerial()));
            }
            result.setDirectory(directory.setDomains(ownIndex, own));
        }
        return result.build();
    }

    public static DomainDescriptor getOwnDescriptor(String domainId, Directory directory) {
        return directory.getDomains(findOwnDescriptorIndex(domainId, directory));
    }

    public static boolean editsOwnDescriptor(ConfigChange change) {
        return change.hasAddLink()
                || change.hasUpdateLink()
                || change.hasAddSite()
                || change.hasRemoveLink()
                || change.hasRemoveSite()
                || change.hasSetNodeAddress()
                || change.hasAddNode()
                || change.hasRemoveNode()
                || change.hasSetCaCertificates();
    }

    private static void setSiteCustomers(DomainConfig.Builder config, String site, List<String> customers) {
        int index = findIndex(config.getSiteCustomersList(), SiteCustomers::getSite, site);
        if (index >= 0) {
            config.removeSiteCustomers(index);
        }
        if (!customers.isEmpty()) {
            config.addSiteCustomers(SiteCustomers.newBuilder().setSite(site).addAllCustomers(customers));
        }
    }

    private static int findOwnDescriptorIndex(String domainId, Directory directory) {
        int index = findIndex(directory.getDomainsList(), DomainDescriptor::getId, domainId);
        if (index < 0) {
            throw new InvalidInputException("directory", "has no descriptor of the domain " + domainId);
        }
        return index;
    }

    /** Returns false if the change repeats an earlier one, which a retry does. */
    private static boolean addCapacity(DomainConfig.Builder config, LinkCapacity capacity, boolean published) {
        if (published && config.getCapacitiesList().contains(capacity)) {
            return false;
        }
        checkAbsent("link or site", config.getCapacitiesList(), LinkCapacity::getId, capacity.getId());
        config.addCapacities(capacity);
        return true;
    }

    private static void updateLink(DomainConfig.Builder config, DomainDescriptor.Builder own, LinkUpdate update) {
        Link.Builder link =
                own.getLinksBuilder(getIndex("inter-domain link", own.getLinksList(), Link::getId, update.getId()));
        if (update.hasDelayUs()) {
            link.setDelayUs(update.getDelayUs());
        } else if (update.getClearsDelay()) {
            link.clearDelayUs();
        }
        if (update.hasRiskGroups()) {
            link.clearRiskGroups().addAllRiskGroups(update.getRiskGroups().getNamesList());
        }
        if (update.hasCapacityMbps()) {
            config.getCapacitiesBuilder(
                            getIndex("link", config.getCapacitiesList(), LinkCapacity::getId, update.getId()))
                    .setCapacityMbps(update.getCapacityMbps());
        }
    }

    /** An outage of the link stays until the origins know of its withdrawal. */
    private static void removeCapacity(DomainConfig.Builder result, DomainConfig config, String linkId) {
        result.removeCapacities(getIndex("link", config.getCapacitiesList(), LinkCapacity::getId, linkId))
                .clearMaintenanceWindows()
                .addAllMaintenanceWindows(Iterables.filter(
                        config.getMaintenanceWindowsList(),
                        window -> !window.getLink().equals(linkId)));
    }

    /** Returns the window that keeps the link of {@code outage} from being sold. */
    public static MaintenanceWindow createWindow(Outage outage) {
        return MaintenanceWindow.newBuilder()
                .setId(outage.getId())
                .setLink(outage.getLink())
                .setStartS(outage.getStartS())
                .setEndS(outage.getEndS())
                .build();
    }

    private static <T> List<T> putElement(List<T> elements, Function<T, String> getId, T element) {
        List<T> result = new ArrayList<>(elements);
        int index = findIndex(elements, getId, getId.apply(element));
        if (index < 0) {
            result.add(element);
        } else {
            result.set(index, element);
        }
        return result;
    }

    private static <T> void checkAbsent(String noun, List<T> elements, Function<T, String> getId, String id) {
        if (findIndex(elements, getId, id) >= 0) {
            throw new InvalidInputException(Reply.Kind.CONFLICT, "id", "this domain already has a " + noun + " " + id);
        }
    }

    private static <T> int getIndex(String noun, List<T> elements, Function<T, String> getId, String id) {
        int index = findIndex(elements, getId, id);
        if (index < 0) {
            throw new InvalidInputException(Reply.Kind.NOT_FOUND, "id", "this domain has no " + noun + " " + id);
        }
        return index;
    }

    private static <T> int findIndex(List<T> elements, Function<T, String> getId, String id) {
        return Iterables.indexOf(elements, element -> getId.apply(element).equals(id));
    }
}
