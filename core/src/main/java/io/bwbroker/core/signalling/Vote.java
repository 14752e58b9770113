package io.bwbroker.core.signalling;

import com.google.protobuf.ByteString;
import io.bwbroker.core.admission.LocalAttempt;
import io.bwbroker.core.api.PeerSignal;
import io.bwbroker.core.model.codec.AttemptSignal;
import io.bwbroker.core.model.codec.LoggedHold;
import io.bwbroker.core.model.codec.OfferList;
import io.bwbroker.core.model.codec.ReceiptList;
import io.bwbroker.proto.Signal;
import org.jspecify.annotations.Nullable;

/**
 * This domain's {@code HELD} for a hold and its downstream offers, and the receipt of the commit that may follow. Both are computed on
 * first use, which is usually on the thread that encodes the signal. Any thread may call it: a race computes equal values twice.
 */
final class Vote implements PeerSignal {
    private final Keyring keyring;
    private final CommitReceipts receipts;
    private final LocalAttempt local;
    private final LoggedHold hold;
    private final OfferList downstreamOffers;
    private final long upstreamNumber;
    private volatile @Nullable OfferList offers;
    private volatile @Nullable ByteString receipt;

    Vote(Keyring keyring, CommitReceipts receipts, LocalAttempt local, LoggedHold hold, OfferList downstreamOffers) {
        this.keyring = keyring;
        this.receipts = receipts;
        this.local = local;
        this.hold = hold;
        this.downstreamOffers = downstreamOffers;
        this.upstreamNumber = local.getUpstreamNumber();
    }

    /** Returns this domain's offer with its MAC, followed by the downstream offers. */
    OfferList getOffers() {
        OfferList result = offers;
        if (result == null) {
            // The origin's vote never leaves the domain.
            result = local.isOrigin()
                    ? hold.getOffer().createVote(0, downstreamOffers)
                    : keyring.getKeys(hold)
                            .signer()
                            .signOffers(hold.getAttemptKey(), hold.getOffer(), downstreamOffers);
            offers = result;
        }
        return result;
    }

    OfferList getDownstreamOffers() {
        return downstreamOffers;
    }

    /** This domain is a transit domain. */
    ByteString getReceipt() {
        ByteString result = receipt;
        if (result == null) {
            result = receipts.createReceipt(local, hold, downstreamOffers, null);
            receipt = result;
        }
        return result;
    }

    @Override
    public AttemptSignal evaluate() {
        if (!local.isOrigin() && !local.isLast()) {
            getReceipt();
        }
        return new AttemptSignal(
                Signal.Type.HELD, local.getAttemptKey(), getOffers(), ReceiptList.EMPTY, upstreamNumber);
    }

    @Override
    public Signal toMessage() {
        return evaluate().toMessage();
    }

    @Override
    public int getMaxBytes() {
        return AttemptSignal.getMaxPlainBytes(
                local.getAttemptKey(), hold.getOffer().getByteCount() + downstreamOffers.getByteCount());
    }
}
