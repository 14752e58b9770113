package io.bwbroker.cli.carrier;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.bwbroker.cli.support.CommandException;
import io.bwbroker.cli.support.nodes.DocumentFile;
import io.bwbroker.cli.support.nodes.LocalCluster;
import io.bwbroker.client.OperatorClient;
import io.bwbroker.client.OutcomeUnknownException;
import io.bwbroker.core.config.ConfigValidator;
import io.bwbroker.node.json.ProtoJson;
import io.bwbroker.proto.DomainDescriptor;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "carrier",
        description = "Creates and operates one carrier's own broker.",
        subcommands = {
            TermsCommand.class,
            MaintenanceCommand.class,
            OutageCommand.class,
            CarrierStatementCommand.class,
            TokenCommand.class,
            SiteCustomersCommand.class,
            CertificateCommand.class,
            RotateSecretCommand.class,
            PreferLeaderCommand.class,
            RestartCommand.class,
            AddNodeCommand.class,
            RemoveNodeCommand.class,
            ReplaceNodeCommand.class,
            BackupCommand.class,
            VerifyBackupCommand.class,
            RestoreCommand.class,
            ResumeCommand.class,
            WitnessesCommand.class
        })
public final class CarrierCommand {
    static final String DESCRIPTOR_REMINDER =
            "The descriptor spreads by itself; send it only to new neighbours, and to carriers of the previous release.";

    static final class Capacity {
        @Option(names = "--mbps", required = true, paramLabel = "N", description = "The capacity in Mbps.")
        long mbps;
    }

    @Command(
            name = "init",
            description = "Creates the domain's CA, keys, tokens, node configurations and initial state.")
    void initializeCarrier(
            @Mixin Carrier carrier,
            @Parameters(paramLabel = "FILE", description = "A carrier file in JSON or YAML.") Path file)
            throws IOException {
        CarrierFile content = CarrierFile.read(file);
        LocalCluster.createCarrier(carrier.getDirectory().path(), content.federation(), content.members());
        carrier.writeCustomerDirectories();
        System.out.println("Created domain " + carrier.readDomain().id() + " in "
                + carrier.getDirectory().path() + ". Keep this directory secret.");
    }

    @Command(name = "descriptor", description = "Prints the public descriptor, which has no secret, capacity or price.")
    void printDescriptor(
            @Mixin Carrier carrier,
            @Option(
                            names = "--previous-release",
                            description =
                                    "Omits the links' delays and risk groups, which the previous release rejects.")
                    boolean forPreviousRelease) {
        JsonNode descriptor = carrier.call("GET", "descriptor", null);
        if (forPreviousRelease) {
            descriptor.path("links").forEach(link -> ((ObjectNode) link).remove(List.of("delay_us", "risk_groups")));
        }
        System.out.println(descriptor.toPrettyString());
    }

    @Command(name = "descriptors", description = "Lists the other carriers' descriptors, and what is ignored of them.")
    void listDescriptors(@Mixin Carrier carrier) {
        carrier.printListing("descriptors", "domain", "serial", "trust", "conflicting_ids", "unaccepted_links");
    }

    @Command(name = "import", description = "Adds or replaces the descriptors of other carriers.")
    void importDescriptors(
            @Mixin Carrier carrier,
            @Parameters(paramLabel = "FILE", arity = "1..*", description = "The output of `carrier descriptor`.")
                    List<Path> files)
            throws IOException {
        for (DomainDescriptor descriptor :
                files.stream().map(CarrierCommand::readDescriptor).toList()) {
            carrier.call("PUT", "descriptors", descriptor.getId(), Carrier.toJson(descriptor));
            System.out.printf(
                    "Imported %s: nodes %d, CAs %d, links %d, sites %d.%n",
                    descriptor.getId(),
                    descriptor.getNodesCount(),
                    descriptor.getCaCertificatesCount(),
                    descriptor.getLinksCount(),
                    descriptor.getSitesCount());
        }
    }

    @Command(name = "add-link", description = "Adds an inter-domain link that this domain owns.")
    void addLink(
            @Mixin Carrier carrier,
            @Parameters(paramLabel = "ID", description = "Unique in the federation.") String id,
            @Parameters(paramLabel = "A", description = "A domain. A or B is this one.") String a,
            @Parameters(paramLabel = "B", description = "The domain at the other end.") String b,
            @Mixin Capacity capacity,
            @Option(names = "--one-way", description = "Carries traffic only from A to B.") boolean oneWay,
            @Mixin LinkOptions options) {
        Map<String, Object> fields = options.createFields(/* isChange= */ false);
        fields.putAll(Map.of("a", a, "b", b, "one_way", oneWay, "capacity_mbps", capacity.mbps));
        carrier.call("PUT", "links", id, fields);
        System.out.println("Added link " + id + ". " + DESCRIPTOR_REMINDER);
    }

    @Command(name = "set-link", description = "Changes a link's delay or risk groups.")
    void changeLink(
            @Mixin Carrier carrier,
            @Parameters(paramLabel = "ID", description = "The link.") String id,
            @Mixin LinkOptions options) {
        Map<String, Object> fields = options.createFields(/* isChange= */ true);
        if (fields.isEmpty()) {
            throw new CommandException("--delay or --risk-group is required");
        }
        carrier.call("PATCH", "links", id, fields);
        System.out.println("Changed link " + id + ". " + DESCRIPTOR_REMINDER);
    }

    @Command(name = "add-site", description = "Adds a site and its access link.")
    void addSite(
            @Mixin Carrier carrier,
            @Parameters(paramLabel = "ID", description = "Unique in the federation.") String id,
            @Mixin Capacity capacity,
            @Option(
                            names = "--customer",
                            paramLabel = "ID",
                            split = ",",
                            description = "Only these may book to or from it. Default: all.")
                    @Nullable
                    List<String> customers)
            throws IOException {
        carrier.call(
                "PUT",
                "sites",
                id,
                customers == null
                        ? Map.of("capacity_mbps", capacity.mbps)
                        : Map.of("capacity_mbps", capacity.mbps, "customers", customers));
        carrier.editSites(sites -> sites.add(id));
        System.out.println("Added site " + id + ". " + DESCRIPTOR_REMINDER);
    }

    @Command(name = "remove-link", description = "Removes a link on which nothing is booked.")
    void removeLink(@Mixin Carrier carrier, @Parameters(paramLabel = "ID", description = "The link.") String id) {
        carrier.call("DELETE", "links", id, null);
        System.out.println("Removed link " + id + ". " + DESCRIPTOR_REMINDER);
    }

    @Command(name = "remove-site", description = "Removes a site at which nothing is booked.")
    void removeSite(@Mixin Carrier carrier, @Parameters(paramLabel = "ID", description = "The site.") String id)
            throws IOException {
        carrier.removeElement("sites", id, () -> carrier.editSites(sites -> sites.remove(id)));
        System.out.println("Removed site " + id + ". " + DESCRIPTOR_REMINDER);
    }

    @Command(
            name = "remove-carrier",
            description = "Removes another carrier's descriptor, unless reservations cross its border.")
    void removeCarrier(@Mixin Carrier carrier, @Parameters(paramLabel = "ID", description = "The carrier.") String id) {
        carrier.call("DELETE", "descriptors", id, null);
        System.out.println("Removed carrier " + id + ".");
    }

    @Command(
            name = "terminate",
            description = "Ends a reservation in every domain, and credits the rest. It can be repeated.")
    void terminateReservation(
            @Mixin Carrier carrier,
            @Parameters(paramLabel = "RESERVATION_ID", description = "ORIGIN/CUSTOMER/REQUEST_ID.") String id,
            @Option(
                            names = "--reason",
                            required = true,
                            paramLabel = "TEXT",
                            description = "Recorded, and shown to the customer.")
                    String reason) {
        try (OperatorClient operator = carrier.openOperator()) {
            operator.terminateReservation(id, reason);
        } catch (OutcomeUnknownException failure) {
            throw new CommandException(
                    "not every domain has ended the reservation yet; repeat this command. Cause: "
                            + failure.getMessage(),
                    failure);
        }
        System.out.println("Terminated " + id + " in every domain.");
    }

    @Command(
            name = "write-off",
            description = "Frees the holds and allocations of a neighbour that will not return. It cannot be undone.")
    void writeOffNeighbour(
            @Mixin Carrier carrier,
            @Parameters(paramLabel = "NEIGHBOUR", description = "A carrier that is not connected.") String neighbour,
            @Option(names = "--reason", required = true, paramLabel = "TEXT", description = "Recorded.")
                    String reason) {
        try (OperatorClient operator = carrier.openOperator()) {
            OperatorClient.WriteOff result = operator.writeOffNeighbour(neighbour, reason);
            System.out.printf(
                    "Wrote off %s: holds %d, allocations %d.%n",
                    neighbour, result.holdCount(), result.allocationCount());
        } catch (OutcomeUnknownException failure) {
            throw new CommandException(
                    "the write-off has not finished yet; repeat this command. Cause: " + failure.getMessage(), failure);
        }
    }

    @Command(
            name = "set-capacity",
            description = "Changes a link's or site's capacity, but never to less than is booked or held.")
    void setCapacity(
            @Mixin Carrier carrier,
            @Parameters(paramLabel = "ID", description = "A link or site.") String id,
            @Mixin Capacity capacity) {
        carrier.call("PATCH", "links", id, Map.of("capacity_mbps", capacity.mbps));
        System.out.println("The capacity of " + id + " is " + capacity.mbps + " Mbps.");
    }

    @Command(name = "links", description = "Lists the capacity and the peak future load of each link and site.")
    void listLinks(@Mixin Carrier carrier) {
        carrier.printListing("links", "id", "capacity_mbps", "peak_committed_mbps", "peak_total_mbps");
    }

    @Command(name = "neighbours", description = "Lists the neighbours, and whether the leader has a session with each.")
    void listNeighbours(@Mixin Carrier carrier) {
        carrier.printListing("neighbours", "domain", "connected");
    }

    @Command(
            name = "changes",
            description = "Lists the configuration changes, each with the ID of the token that made it.")
    void listChanges(
            @Mixin Carrier carrier,
            @Option(names = "--after", paramLabel = "SEQ", description = "Skips the changes up to this one.")
                    long afterSeq) {
        carrier.printListing("changes?after=" + afterSeq, "seq", "time", "actor", "change");
    }

    private static DomainDescriptor readDescriptor(Path file) {
        return DocumentFile.read(file, root -> {
            DomainDescriptor.Builder descriptor = DomainDescriptor.newBuilder();
            ProtoJson.mergeMessage(root, descriptor);
            ConfigValidator.validateDescriptor(descriptor.build());
            return descriptor.build();
        });
    }
}
