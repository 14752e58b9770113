package io.bwbroker.raft.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.message.BeginQuorumEpochRequestData;
import org.apache.kafka.common.message.VoteRequestData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.raft.RaftRequest;
import org.junit.jupiter.api.Test;

class RequestChannelTest {
    private final RequestChannel channel = new RequestChannel();

    @Test
    void sortsOnlyTheAnnouncementsOfALeaderByMember() {
        List.of(4, 2).forEach(memberIndex -> sendRequest(memberIndex, new VoteRequestData()));
        List.of(3, 4, 1, 2).forEach(memberIndex -> sendRequest(memberIndex, new BeginQuorumEpochRequestData()));

        assertThat(Stream.generate(channel::pollUnsentRequest).takeWhile(Objects::nonNull))
                .extracting(request -> request.destination().id())
                .containsExactly(4, 2, 1, 2, 3, 4);
    }

    private void sendRequest(int memberIndex, ApiMessage data) {
        Node destination = new Node(memberIndex, "member", memberIndex + 1);
        var _ = channel.send(new RaftRequest.Outbound(channel.newCorrelationId(), data, destination, 0));
    }
}
