package io.bwbroker.node.documents;

import com.fasterxml.jackson.core.JsonGenerator;
import io.bwbroker.core.config.Credentials;
import io.bwbroker.core.recovery.SecretRotation;
import io.bwbroker.node.config.NodeConfig.Member;
import io.bwbroker.node.json.Json;
import io.bwbroker.node.json.ProtoJson;
import io.bwbroker.proto.ConfigChange;
import io.bwbroker.proto.ConfigChangeEntry;
import io.bwbroker.proto.Credential;
import io.bwbroker.proto.DescriptorRow;
import io.bwbroker.proto.Directory;
import io.bwbroker.proto.DomainDescriptor;
import io.bwbroker.proto.Link;
import io.bwbroker.proto.LinkUpdate;
import io.bwbroker.proto.MaintenanceWindow;
import io.bwbroker.proto.NodeAddress;
import io.bwbroker.proto.SiteCustomers;
import java.io.IOException;
import java.util.Locale;

/** Writes the fields of the directory and of the parts of a domain's configuration. None includes a token hash. */
public final class ConfigDocuments {
    private ConfigDocuments() {}

    public static Member toMember(NodeAddress address) {
        return new Member(address.getId(), address.getHost(), address.getApiPort(), address.getPeerPort());
    }

    /** All domains of a directory have the same currency. */
    public static void writeDirectory(JsonGenerator json, Directory directory) throws IOException {
        json.writeStringField("currency", directory.getDomains(0).getCurrency());
        Json.writeObjects(json, "domains", directory.getDomainsList(), ConfigDocuments::writeDomain);
        json.writeArrayFieldStart("links");
        for (DomainDescriptor domain : directory.getDomainsList()) {
            for (Link link : domain.getLinksList()) {
                json.writeStartObject();
                json.writeStringField("id", link.getId());
                json.writeStringField("a", link.getA());
                json.writeStringField("b", link.getB());
                json.writeStringField("owner", domain.getId());
                json.writeBooleanField("one_way", link.getOneWay());
                if (link.hasDelayUs()) {
                    json.writeNumberField("delay_us", link.getDelayUs());
                }
                if (link.getRiskGroupsCount() > 0) {
                    Json.writeStrings(json, "risk_groups", link.getRiskGroupsList());
                }
                json.writeEndObject();
            }
        }
        json.writeEndArray();
        json.writeArrayFieldStart("sites");
        for (DomainDescriptor domain : directory.getDomainsList()) {
            for (String site : domain.getSitesList()) {
                json.writeStartObject();
                json.writeStringField("id", site);
                json.writeStringField("domain", domain.getId());
                json.writeEndObject();
            }
        }
        json.writeEndArray();
    }

    public static void writeLinkUpdate(JsonGenerator json, LinkUpdate update) throws IOException {
        json.writeStringField("id", update.getId());
        if (update.hasCapacityMbps()) {
            json.writeNumberField("capacity_mbps", update.getCapacityMbps());
        }
        if (update.hasDelayUs()) {
            json.writeNumberField("delay_us", update.getDelayUs());
        }
        if (update.hasRiskGroups()) {
            Json.writeStrings(json, "risk_groups", update.getRiskGroups().getNamesList());
        }
    }

    public static void writeDescriptorRow(JsonGenerator json, DescriptorRow row) throws IOException {
        json.writeStringField("domain", row.getPublication().getDomain().getId());
        json.writeNumberField("serial", row.getPublication().getDomain().getSerial());
        json.writeStringField("trust", row.getTrust().name().toLowerCase(Locale.ROOT));
        json.writeBooleanField("signed", row.hasSigned());
        Json.writeStrings(json, "conflicting_ids", row.getConflictingIdsList());
        Json.writeStrings(json, "unaccepted_links", row.getUnacceptedLinkIdsList());
    }

    public static void writeWindow(JsonGenerator json, MaintenanceWindow window) throws IOException {
        json.writeStringField("id", window.getId());
        json.writeStringField("link", window.getLink());
        Json.writeTime(json, "start", window.getStartS());
        Json.writeTime(json, "end", window.getEndS());
        json.writeNumberField("capacity_mbps", window.getCapacityMbps());
    }

    public static void writeCredential(JsonGenerator json, Credential credential) throws IOException {
        json.writeStringField("id", credential.getId());
        Json.writeNullable(json, "customer", credential.getCustomer());
        json.writeStringField("role", Credentials.formatRole(credential.getRole()));
        if (credential.hasExpiryS()) {
            Json.writeTime(json, "expires_at", credential.getExpiryS());
        }
    }

    public static void writeSiteCustomers(JsonGenerator json, SiteCustomers site) throws IOException {
        json.writeStringField("id", site.getSite());
        Json.writeStrings(json, "customers", site.getCustomersList());
    }

    public static void writeChange(JsonGenerator json, ConfigChangeEntry entry) throws IOException {
        json.writeNumberField("seq", entry.getSeq());
        json.writeStringField("actor", entry.getActor());
        Json.writeTimeMs(json, "time", entry.getTimeMs());
        ConfigChange change = entry.getChange();
        json.writeFieldName("change");
        if (change.hasAddCredential()) {
            json.writeStartObject();
            json.writeFieldName("add_credential");
            Json.writeObject(json, change.getAddCredential(), ConfigDocuments::writeCredential);
            json.writeEndObject();
        } else if (change.hasAddSecrets()) {
            json.writeStartObject();
            json.writeObjectFieldStart("add_secrets");
            Json.writeStrings(
                    json, "ids", SecretRotation.formatIds(change.getAddSecrets().getIdsList()));
            Json.writeStrings(
                    json,
                    "abandoned_ids",
                    SecretRotation.formatIds(change.getAddSecrets().getAbandonedIdsList()));
            json.writeEndObject();
            json.writeEndObject();
        } else {
            json.writeRawValue(ProtoJson.print(change));
        }
    }

    private static void writeDomain(JsonGenerator json, DomainDescriptor domain) throws IOException {
        json.writeStringField("id", domain.getId());
        Json.writeObjects(json, "nodes", domain.getNodesList(), (_, address) -> {
            json.writeStringField("id", address.getId());
            json.writeStringField("url", toMember(address).getUrl());
        });
        Json.writeStrings(json, "ca_certificates", domain.getCaCertificatesList());
    }
}
