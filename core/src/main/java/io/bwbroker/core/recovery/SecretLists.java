package io.bwbroker.core.recovery;

import com.google.common.hash.Hasher;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.bwbroker.core.signalling.Keyring;
import io.bwbroker.core.signalling.Keyring.Keys;
import io.bwbroker.proto.LogCounters;
import io.bwbroker.proto.Secrets;
import java.util.List;

/** The list of secrets in a position. Every secret authenticates it, so a state from before a rotation can tell what it lacks. */
final class SecretLists {
    private SecretLists() {}

    /** Adds nothing before the first rotation. */
    static void addSecretIds(LogCounters.Builder position, Keyring keyring) {
        List<Keys> oldestFirst = keyring.listKeys().reversed();
        List<Long> ids = oldestFirst.stream().skip(1).map(Keys::id).toList();
        if (!ids.isEmpty()) {
            position.addAllSecretIds(ids);
            oldestFirst.forEach(keys -> position.addSecretIdsMacs(computeMac(ids, keys)));
        }
    }

    /** Returns the authentic IDs in {@code signedPosition} that {@code secrets} neither has nor lists as abandoned. */
    static List<Long> listMissingIds(ByteString signedPosition, Keyring keyring, Secrets secrets) {
        LogCounters position;
        try {
            position = LogCounters.parseFrom(signedPosition.substring(Math.min(Long.BYTES, signedPosition.size())));
        } catch (InvalidProtocolBufferException _) {
            // A neighbour can return any bytes.
            return List.of();
        }
        List<Long> ids = position.getSecretIdsList();
        if (keyring.listAcceptedKeys().stream()
                .noneMatch(keys -> position.getSecretIdsMacsList().contains(computeMac(ids, keys)))) {
            return List.of();
        }
        return ids.stream()
                .filter(id -> !SecretRotation.containsId(secrets, id)
                        && !secrets.getAbandonedIdsList().contains(id))
                .toList();
    }

    private static long computeMac(List<Long> ids, Keys keys) {
        Hasher hasher = keys.secretListMac().newHasher();
        ids.forEach(hasher::putLong);
        return hasher.hash().asLong();
    }
}
