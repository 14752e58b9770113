package io.bwbroker.core.config;

import io.bwbroker.core.api.InvalidInputException;
import io.bwbroker.core.api.Reply;
import io.bwbroker.proto.ConfigChange;
import io.bwbroker.proto.Directory;
import io.bwbroker.proto.DomainDescriptor;

/** Orders the versions of a descriptor, so that importing an old one cannot bring back a retired CA. */
public final class DescriptorSerials {
    private DescriptorSerials() {}

    /** Serials follow {@code timeMs}, so they keep growing after a restore from a backup has lost the latest one. */
    public static ConfigChange assignSerial(ConfigChange change, long timeMs) {
        return ConfigEditor.editsOwnDescriptor(change)
                ? change.toBuilder().setDescriptorSerial(timeMs).build()
                : change;
    }

    /** The result outranks every file without a serial, even if the descriptor has never been edited. */
    public static DomainDescriptor exportDescriptor(String domainId, Directory directory) {
        return normalizeSerial(ConfigEditor.getOwnDescriptor(domainId, directory));
    }

    /** Returns {@code descriptor} as its domain exports and publishes it. */
    public static DomainDescriptor normalizeSerial(DomainDescriptor descriptor) {
        return descriptor.getSerial() == 0 ? descriptor.toBuilder().setSerial(1).build() : descriptor;
    }

    /** Descriptors with equal serials, or without any, have no order, so neither may add a CA to the other. */
    static void checkNotOutdated(DomainDescriptor descriptor, Directory directory) {
        for (DomainDescriptor imported : directory.getDomainsList()) {
            if (!imported.getId().equals(descriptor.getId())
                    || descriptor.getSerial() > imported.getSerial()
                    || normalizeSerial(descriptor).equals(imported)) {
                continue;
            }
            if (descriptor.getSerial() < imported.getSerial()) {
                throw createConflict(descriptor, "is below the imported serial " + imported.getSerial());
            }
            if (!imported.getCaCertificatesList().containsAll(descriptor.getCaCertificatesList())) {
                throw createConflict(descriptor, "equals the imported serial, but the descriptor adds a CA");
            }
        }
    }

    private static InvalidInputException createConflict(DomainDescriptor descriptor, String problem) {
        return new InvalidInputException(
                Reply.Kind.CONFLICT,
                "serial",
                descriptor.getSerial() + " " + problem + "; ask " + descriptor.getId() + " for its current descriptor");
    }
}
