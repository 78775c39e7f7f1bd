package gossip

import (
	"crypto/sha256"
	"time"

	pubsub "github.com/libp2p/go-libp2p-pubsub"
	pb "github.com/libp2p/go-libp2p-pubsub/pb"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/protocol"
)

// queueLength is go-waku's bound, in messages, on what waits for one peer and on what waits for the app.
// Past it messages are dropped silently.
const queueLength = 1024

// routerOptions gives gossipsub the values that go-waku's relay gives it, where those are not the
// library's defaults.
func routerOptions() []pubsub.Option {
	mesh := pubsub.DefaultGossipSubParams()
	mesh.Dlo, mesh.D, mesh.Dhi, mesh.Dlazy = 4, 4, 8, 4
	mesh.Dout = 1 // go-waku asks for 3, but the library now refuses more than 1 at this degree
	mesh.HistoryLength = 6

	return []pubsub.Option{
		pubsub.WithGossipSubParams(mesh),
		// The relay has the features of version 1.1, so no IDONTWANT.
		pubsub.WithGossipSubProtocols([]protocol.ID{pubsub.GossipSubID_v11}, pubsub.GossipSubDefaultFeatures),
		pubsub.WithFloodPublish(true),
		pubsub.WithPeerOutboundQueueSize(queueLength),
		pubsub.WithMessageSignaturePolicy(pubsub.StrictNoSign),
		pubsub.WithNoAuthor(),
		pubsub.WithMessageIdFn(contentHash),
		pubsub.WithPeerScore(peerScore(), &pubsub.PeerScoreThresholds{
			GossipThreshold: -100, PublishThreshold: -1000, GraylistThreshold: -10_000,
		}),
	}
}

func contentHash(m *pb.Message) string {
	sum := sha256.Sum256(m.GetData())
	return string(sum[:])
}

// peerScore leaves out the relay's penalty for sharing an address, which no two phones do.
func peerScore() *pubsub.PeerScoreParams {
	return &pubsub.PeerScoreParams{
		Topics:                 map[string]*pubsub.TopicScoreParams{},
		AppSpecificScore:       func(peer.ID) float64 { return 0 },
		BehaviourPenaltyWeight: -10, BehaviourPenaltyDecay: 0.986,
		DecayInterval: 12 * time.Second, DecayToZero: 0.01,
		RetainScore: 10 * time.Minute,
	}
}

// topicScore rewards time in the mesh and being first with a message.
func topicScore() *pubsub.TopicScoreParams {
	return &pubsub.TopicScoreParams{
		TopicWeight:      1,
		TimeInMeshWeight: 0.01, TimeInMeshQuantum: time.Second, TimeInMeshCap: 10,
		FirstMessageDeliveriesWeight: 1, FirstMessageDeliveriesDecay: 0.5, FirstMessageDeliveriesCap: 10,
		InvalidMessageDeliveriesWeight: -100, InvalidMessageDeliveriesDecay: 0.5,
	}
}
